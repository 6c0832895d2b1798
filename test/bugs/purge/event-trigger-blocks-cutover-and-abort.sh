#!/usr/bin/env bash
# While a move is `ready`, an administrator adds an event trigger to both cells that logs DDL in a table. Its function names that table without a schema,
# which works for the application and the administrator.
# Expected: the cutover completes. If it does not, `move abort` does.
# CONTROL=1 qualifies the table's name.
. "$(dirname "$0")/../lib.sh"
log_table=ddl_log
[ "${CONTROL:-}" = 1 ] && log_table=public.ddl_log
start_cluster
create_fixture
run_on_cells "CREATE TABLE ddl_log(command_tag text); GRANT INSERT ON ddl_log TO PUBLIC"
register_cells 'public.ddl_log: local'
start_ready_move
run_as_admin_on_cells "CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO $log_table VALUES (tg_tag); END'" \
  "CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()"
run_on_cells "COMMENT ON TABLE proj IS 'Projects'"
request_lasting_cutover 1 30s >/dev/null 2>&1
if [ "$(get_move_field phase)" != moved ]; then
  echo "no cutover within 30s: $(get_move_field waiting_for)$(get_move_field error)"
  timeout 60 cellshift move abort 1 >/dev/null 2>&1
  phase=$(get_move_field phase)
  [[ $phase == aborted || $phase == failed ]] || record_failure "expected phase aborted within 60s, got $phase: $(get_move_field waiting_for)"
fi
finish_case
