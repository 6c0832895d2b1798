# Functions of the cases in which a prepared statement returns the row type of a renamed view. Source this file after lib.sh.
. "$(dirname "$0")/../support/sessions_and_nodes.bash"

start_cluster_with_view() {
  start_cluster; create_fixture
  run_on_cells "CREATE TYPE color AS ENUM ('red'); CREATE VIEW summary AS SELECT id FROM proj;
    CREATE FUNCTION get_summary() RETURNS summary LANGUAGE sql AS 'SELECT id FROM proj WHERE id = 1'"
  register_cells
  open_session client "$(get_router_dsn 1)"
}
# The newline separates a command of psql from the semicolon that run_in_session appends.
execute_statement() { run_in_session client $'\\bind_named summary \\g\n'; }
prepare_statement() {
  run_in_session client $'SELECT get_summary() \\parse summary\n' && [ "$(execute_statement)" = "(1)" ] || exit
}
# cut_over_session writes in the session after the cutover, so that its next message cannot use an outdated route.
cut_over_session() { run_cutover; [ -z "$(run_in_session client "UPDATE proj SET n = n + 1 WHERE id = 1")" ] || exit; }
# rename_view makes the router read the new name on both cells.
rename_view() {
  local old_oid cell; old_oid=$(run_on_router "SELECT 'summary'::regtype::oid") || exit
  run_on_cells "ALTER VIEW summary RENAME TO project_summary"
  for cell in cell-1 cell-2; do
    expect_equal "OID on $cell" "$old_oid" "$(run_sql "$(get_cell_router_dsn "$cell")" "SELECT 'project_summary'::regtype::oid")"
  done
}
