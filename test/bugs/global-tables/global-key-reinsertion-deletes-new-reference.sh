#!/usr/bin/env bash
# Tenant 3 is on cell-2, a replica of the global table account. For 20 keys, a client deletes the account on the home, inserts it again, and references it as tenant 3.
# Expected: the insertions are refused, so no acknowledged reference is lost. Control: the client calls wait_for_global_tables before each reference.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, name text);
  CREATE TABLE seat(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account ON DELETE CASCADE)"
run_on_source "INSERT INTO account SELECT generate_series(1, 20), 'old'" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.account: global' $'\nglobal_home: cell-1'
wait_for_replica() { wait_until 60 has_result "$CELL_2_APP_DSN" "SELECT count(*) FROM account WHERE name = '$1'" 20 || exit; }
wait_for_replica old
acknowledged_count=$(run_python "$(get_cell_router_dsn cell-1)" "$(get_router_dsn 3)" "${CONTROL:-0}" <<'PYTHON'
import sys, psycopg
home, tenant = (psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[1:3])
acknowledged_count = 0
for key in range(1, 21):
    home.execute("DELETE FROM account WHERE id = %s", [key])
    try:
        home.execute("INSERT INTO account VALUES (%s, 'new')", [key])
        if sys.argv[3] == "1":
            tenant.execute("SELECT cellshift.wait_for_global_tables()")
        tenant.execute("INSERT INTO seat VALUES (%s, 3, %s)", [key, key])
        acknowledged_count += 1
    except (psycopg.errors.SerializationFailure, psycopg.errors.ObjectNotInPrerequisiteState):
        pass
print(acknowledged_count)
PYTHON
) || exit
expect_equal "accepted insertions of a deleted key" 0 "$acknowledged_count"
run_on_target "SELECT FROM cellshift.wait_for_global_tables()" || exit
expect_equal "acknowledged seats" "$acknowledged_count" "$(run_sql "$(get_router_dsn 3)" "SELECT count(*) FROM seat")"
finish_case
