# Functions of the cases with three cells. Source this file after lib.sh.

start_three_cells() {
  start_cluster --cells 3
  create_fixture
  pg_dump --schema-only --no-owner "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
  register_cells
  cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
}
# move_tenant CELL [FLAG...] returns when CELL owns tenant 1.
move_tenant() { cellshift move start 1 --to "$@" --wait --timeout 90s >/dev/null || exit; }
