#!/usr/bin/env bash
# After a move, a migration adds an ENABLE ALWAYS trigger that queues the removal of a deleted project's files. The purge must not
# queue that for the tenant's live projects. CONTROL=1 adds an ordinary trigger.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE removal_job(path text);
  CREATE FUNCTION queue_removal() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.removal_job VALUES (OLD.path); RETURN NULL; END'"
register_cells 'public.removal_job: local'
start_ready_move
run_cutover
mode=ALWAYS
[ "${CONTROL:-}" != 1 ] || mode=
run_on_cells "CREATE TRIGGER queue_removal AFTER DELETE ON proj FOR EACH ROW EXECUTE FUNCTION queue_removal(); ALTER TABLE proj ENABLE $mode TRIGGER queue_removal"
cellshift move purge 1 --timeout 40s >/dev/null 2>&1 # A refusal is correct too.
expect_equal "the queued removals" "" "$(run_on_source "SELECT string_agg(path, ',' ORDER BY path) FROM removal_job")"
finish_case
