#!/bin/bash
# As purge-deletes-unfenced-row-of-new-table.sh, but a controller fences the table before the purge.
AWAIT_FENCE=1 . "$(dirname "$0")/purge-deletes-unfenced-row-of-new-table.sh"
