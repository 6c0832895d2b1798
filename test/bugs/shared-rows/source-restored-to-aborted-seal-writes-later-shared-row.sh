#!/usr/bin/env bash
# As restored-source-writes-shared-row-referenced-after-backup.sh, but the backup is taken between the seal and the unseal of an aborted attempt.
copies_during_move=true copies_during_seal=true
. "$(dirname "$0")/restored-source-writes-shared-row-referenced-after-backup.sh"
