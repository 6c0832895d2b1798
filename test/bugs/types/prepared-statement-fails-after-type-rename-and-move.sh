#!/usr/bin/env bash
# Prepared statements that PostgreSQL keeps valid across a migration must also survive a later move. CONTROL=1 omits the migrations.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_cells "CREATE TYPE status AS ENUM ('open', 'obsolete'); CREATE TYPE status_new AS ENUM ('open'); CREATE TYPE color AS ENUM ('red');
  ALTER TABLE proj ADD status status_new, ADD color color;
  CREATE VIEW summary AS SELECT id FROM proj; CREATE FUNCTION get_summary() RETURNS summary LANGUAGE sql AS 'SELECT id FROM proj WHERE id = 1'"
register_cells
"$PYTHON" - "$(get_router_dsn 1)" "$CELL_1_APP_DSN" "$CELL_2_APP_DSN" "${CONTROL:-0}" >"$work_directory/outcomes" <<'PYTHON' || exit
import subprocess, sys, time, psycopg
routed, source, target = (psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[1:4])
CASES = {
    "reused_name": ("SELECT status FROM proj WHERE id = %s", [1], "DROP TYPE status; ALTER TYPE status_new RENAME TO status"),
    "unused_name": ("SELECT color FROM proj WHERE id = %s", [1], "ALTER TYPE color RENAME TO colour"),
    "row_type": ("SELECT get_summary()", [], "ALTER VIEW summary RENAME TO project_summary"),
}

def print_outcomes(label, connection):
    for name, (query, arguments, _) in CASES.items():
        outcomes = []
        for _ in range(3):
            try:
                connection.execute(query, arguments, prepare=True)
                outcomes.append("ok")
            except psycopg.Error as error:
                outcomes.append(error.sqlstate)
        print(f"{label}/{name}", *outcomes)

print_outcomes("initial", routed)
print_outcomes("direct_initial", target)
if sys.argv[4] != "1":
    for cell in (source, target):
        for _, _, migration in CASES.values():
            cell.execute(migration)
time.sleep(2)
print_outcomes("migrated", routed)
print_outcomes("direct_migrated", target)
for command in ("start 1 --to cell-2 --cutover manual", "wait 1 --phase ready --timeout 60s", "cutover 1 --timeout 60s"):
    subprocess.run(["cellshift", "move", *command.split()], check=True, capture_output=True)
print_outcomes("moved", routed)
PYTHON
while read -r label outcomes; do expect_equal "$label" "ok ok ok" "$outcomes"; done <"$work_directory/outcomes"
finish_case
