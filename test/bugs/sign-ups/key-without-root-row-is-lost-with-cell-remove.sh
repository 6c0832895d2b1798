#!/usr/bin/env bash
# Key 50 is claimed with `tenant create` and has no root row yet, and key 51 is deleted. Their cell is removed with --delete-routes, and added again.
# Expected (docs/operations.md: "adding the cell again restores the routes"): `tenant create` accepts both keys on that cell. CONTROL=1 omits the removal.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
{ cellshift tenant create 50 --cell cell-2 && cellshift tenant create 51 --cell cell-2 && cellshift tenant delete 51; } >/dev/null || exit
[ -n "${CONTROL:-}" ] || cellshift cell remove cell-2 --delete-routes >/dev/null || exit
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit
for tenant in 50 51; do
  cellshift tenant create "$tenant" --cell cell-2 || record_failure "tenant create $tenant was refused"
done
finish_case
