#!/usr/bin/env bash
# A migration adds an ENABLE ALWAYS audit trigger during a move, and the tenant writes once. The cutover waits until the operator
# makes it an ordinary trigger. The write must then have one audit row. CONTROL=1 adds an ordinary trigger.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE audit(id bigserial PRIMARY KEY, org int NOT NULL, path text);
  CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit(org, path) VALUES (NEW.org, NEW.path); RETURN NULL; END'"
register_cells
start_ready_move

mode=ALWAYS
[ "${CONTROL:-}" != 1 ] || mode=
run_on_cells "CREATE TRIGGER record_audit AFTER INSERT ON proj FOR EACH ROW EXECUTE FUNCTION record_audit(); ALTER TABLE proj ENABLE $mode TRIGGER record_audit"
run_on_router "INSERT INTO proj(id, org, path) VALUES (10, 1, 'new')" || exit
deadline=$((SECONDS + 15)) # A mover may also spool the row.
until [ "$(run_on_target "SELECT count(*) FROM proj WHERE id = 10")" = 1 ] || ((SECONDS > deadline)); do sleep 0.1; done

request_lasting_cutover 1 10s >/dev/null 2>&1 || echo "waiting for: $(get_move_field waiting_for)"
run_on_cells "ALTER TABLE proj ENABLE TRIGGER record_audit"
require_phase moved
expect_equal "audit rows of the write" 1 "$(run_on_router "SELECT count(*) FROM audit WHERE org = 1")"
finish_case
