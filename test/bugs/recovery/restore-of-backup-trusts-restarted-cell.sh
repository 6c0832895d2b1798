#!/usr/bin/env bash
# The control of restore-of-backup-opens-cell-older-than-owner.sh: cell-1 has only restarted, and `restore --trust-restarted-cells` succeeds.
CONTROL=1
. "$(dirname "$0")/restore-of-backup-opens-cell-older-than-owner.sh"
