#!/usr/bin/env bash
# As recovery-without-backup-opens-cell-that-names-no-owner.sh, but cell-1's files are copied before cell-2 is added, so they have no record of it.
adds_owner_after_copy=true
. "$(dirname "$0")/recovery-without-backup-opens-cell-that-names-no-owner.sh"
