#!/usr/bin/env bash
# As restored-source-writes-shared-row-referenced-after-backup.sh, but the owner hangs while the source is confirmed.
pauses_owner=true
. "$(dirname "$0")/restored-source-writes-shared-row-referenced-after-backup.sh"
