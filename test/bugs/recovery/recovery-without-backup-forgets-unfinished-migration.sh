#!/usr/bin/env bash
# As restore-forgets-unfinished-migration.sh, but the authority is recovered with `tenancy apply` and `cell add`.
WITHOUT_BACKUP=1 exec bash "$(dirname "$0")/restore-forgets-unfinished-migration.sh"
