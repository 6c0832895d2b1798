#!/usr/bin/env bash
# As restored-source-writes-shared-row-referenced-after-backup.sh, but the backup is taken during the move.
copies_during_move=true
. "$(dirname "$0")/restored-source-writes-shared-row-referenced-after-backup.sh"
