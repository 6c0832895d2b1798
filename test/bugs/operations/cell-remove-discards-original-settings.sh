#!/usr/bin/env bash
# A cell is prepared, removed and added again. Expected (docs/throttle.md): `cell prepare --restore`, or the removal, restores the original settings.
# CONTROL=1 does not remove the cell.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
read_settings() { run_sql "$CELL_2_DSN" "SELECT string_agg(name || '=' || setting, ' ' ORDER BY name) FROM pg_file_settings WHERE sourcefile LIKE '%auto.conf'"; }
original_settings=$(read_settings)
cellshift cell prepare cell-2 --tenant 1 --dsn "$CELL_2_DSN" >/dev/null 2>&1 && [ "$(read_settings)" != "$original_settings" ] || exit
((${CONTROL:-0})) || cellshift cell remove cell-2
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null && cellshift cell prepare cell-2 --restore --dsn "$CELL_2_DSN" || exit
expect_equal "settings after cell prepare --restore" "$original_settings" "$(read_settings)"
finish_case
