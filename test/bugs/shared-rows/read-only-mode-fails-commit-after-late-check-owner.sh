#!/usr/bin/env bash
# As read-only-mode-fails-commit-that-records-creator.sh, but the transaction is already read-only when it names its tenant.
GUARD_SQL="SET TRANSACTION READ ONLY; SELECT FROM cellshift.check_owner('1');"; [ "${CONTROL:-0}" = 1 ] && GUARD_SQL="SELECT FROM cellshift.check_owner('1');"
. "$(dirname "$0")/../shared-rows/read-only-mode-fails-commit-of-shared-row.sh"
