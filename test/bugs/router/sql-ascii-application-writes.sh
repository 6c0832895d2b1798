#!/usr/bin/env bash
# Statements with bytes that are not UTF-8, which PostgreSQL accepts in a SQL_ASCII database.
. "$(dirname "$0")/../lib.sh"
start_cluster
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do recreate_database "$dsn" "ENCODING 'SQL_ASCII' LOCALE 'C'"; done
export PGCLIENTENCODING=SQL_ASCII
create_fixture
run_on_cells "CREATE TABLE tag(name text PRIMARY KEY, org int NOT NULL); CREATE TABLE person(name text PRIMARY KEY)"
register_cells 'public.person: shared'
expect_equal "query after a SET through the router" 4 "$(run_on_router "SET app.name = E'caf\\351'" "SELECT length(current_setting('app.name'))" 2>&1 | head -1)"
expect_equal "neighbour's shared row before the move" "" "$(run_sql "$(get_router_dsn 2)" "INSERT INTO person VALUES (E'Ren\\351')" 2>&1 | head -1)"
start_ready_move
expect_equal "neighbour's shared row during the move" "" "$(run_sql "$(get_router_dsn 2)" "INSERT INTO person VALUES (E'Zo\\351')" 2>&1 | head -1)"
run_cutover; sleep 2
expect_equal "tenant's row after the cutover" "" "$(run_on_router "INSERT INTO tag VALUES (E'th\\351', 1)" 2>&1 | head -1)"
finish_case
