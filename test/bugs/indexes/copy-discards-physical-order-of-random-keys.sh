#!/usr/bin/env bash
# As copy-discards-physical-order.sh, with random keys. A range of such keys has rows of every time.
KEY_EXPRESSION='hashint8extended(g, 0)' exec "$(dirname "$0")/copy-discards-physical-order.sh"
