#!/usr/bin/env bash
# As session-without-tenant-with-33-shared-rows-blocks-cutover.sh, but under REPEATABLE READ.
ISOLATION_LEVEL="REPEATABLE READ" . "$(dirname "$0")/session-without-tenant-with-33-shared-rows-blocks-cutover.sh"
