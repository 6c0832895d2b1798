#!/usr/bin/env bash
# As trigger-write-with-other-text-value-is-not-reported.sh, with a trigger that also reads the clock.
extra_assignment=", updated_at = now()"
. "$(dirname "$0")/trigger-write-with-other-text-value-is-not-reported.sh"
