#!/usr/bin/env bash
# As read-only-mode-fails-commit-of-shared-row.sh, but the transaction names its tenant after the insertion.
GUARD_SQL="SELECT FROM cellshift.check_owner('1');" . "$(dirname "$0")/read-only-mode-fails-commit-of-shared-row.sh"
