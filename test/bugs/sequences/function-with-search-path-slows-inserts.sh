#!/usr/bin/env bash
# A cell has 400 tables with sequences. An audit trigger's function has `SET search_path`, as PostgreSQL advises for SECURITY DEFINER, and inserts a row. No move runs.
# Expected: 300 inserts do not parse the shares of all tables 600 times. CONTROL=1 omits the function's SET clause.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
set_clause='SET search_path = pg_catalog, pg_temp'
is_control && set_clause=
run_on_cells "DO \$\$ BEGIN FOR table_index IN 1..400 LOOP EXECUTE format('CREATE TABLE item_%s(id bigserial PRIMARY KEY, org int NOT NULL)', table_index); END LOOP; END \$\$;
  CREATE FUNCTION write_audit_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER $set_clause AS 'BEGIN INSERT INTO public.item_2(org) VALUES (NEW.org); RETURN NULL; END';
  CREATE TRIGGER audit AFTER INSERT ON item_1 FOR EACH ROW EXECUTE FUNCTION write_audit_row()"
register_cells 2>/dev/null
# get_cpu_time PID prints the process's CPU time in milliseconds, which depends little on the machine's load.
get_cpu_time() { awk -v frequency="$(getconf CLK_TCK)" '{ print int(($14 + $15) * 1000 / frequency) }' "/proc/$1/stat"; }
open_session client "$CELL_1_APP_DSN"
backend_pid=$(run_in_session client "INSERT INTO item_1(org) VALUES (2) RETURNING pg_backend_pid()")
start_time=$(get_cpu_time "$backend_pid") || exit
for _ in {1..30}; do
  [ -z "$(run_in_session client "$(printf 'INSERT INTO item_1(org) VALUES (2); %.0s' {1..10})")" ] || exit
done
cpu_time=$(($(get_cpu_time "$backend_pid") - start_time))
echo "300 inserts took $cpu_time ms of CPU time"
((cpu_time < 1500)) || record_failure "CPU time of 300 inserts: expected less than 1500 ms, got $cpu_time ms"
finish_case
