#!/usr/bin/env bash
# open-deletion-of-local-row-breaks-foreign-key for a row without an owner.
TABLE=theme exec "$(dirname "$0")/open-deletion-of-local-row-breaks-foreign-key.sh"
