#!/usr/bin/env bash
# The control of purge-after-onward-move-deletes-lost-write: a purge keeps no row of an older copy if no owner has lost a commit.
CONTROL=1 exec "$(dirname "$0")/purge-after-onward-move-deletes-lost-write.sh"
