#!/usr/bin/env bash
# A session with cellshift.standby_reads=on reads a sequence's position. The log, and so a standby, is up to 32 values ahead of the primary.
# Expected: the position that nextval has returned, which a later read on the primary also gives. CONTROL=1 omits the setting.
. "$(dirname "$0")/../lib.sh"
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE SEQUENCE invoice_number"
register_cells
setting="SET cellshift.standby_reads = $([ "${CONTROL:-}" = 1 ] && echo off || echo on)"
issued_value=$(run_on_router "SELECT nextval('invoice_number')") || exit
# A slow barrier sends a read to the primary, so the read is repeated.
positions=$(for _ in $(seq 30); do run_on_router "$setting" "SELECT last_value FROM invoice_number"; sleep 0.1; done | sort -un | xargs)
expect_equal "positions with standby reads" "$issued_value" "$positions"
expect_equal "later position on the primary" "$issued_value" "$(run_on_router "SELECT last_value FROM invoice_number")"
finish_case
