#!/usr/bin/env bash
# A BEFORE trigger computes the key of an immutable table. Tenant 1 stores content that tenant 2 has stored, and references it after the cutover.
# Expected: the target has the row. CONTROL=1 gives the trigger a name that precedes the fence's.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
trigger_name=set_digest
[ "${CONTROL:-0}" = 1 ] && trigger_name=assign_digest
run_on_cells "CREATE TABLE blob(digest text PRIMARY KEY, body text); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, digest text REFERENCES blob);
  CREATE FUNCTION set_digest() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.digest := md5(NEW.body); RETURN NEW; END';
  CREATE TRIGGER $trigger_name BEFORE INSERT ON blob FOR EACH ROW EXECUTE FUNCTION set_digest()"
register_cells 'public.blob: {kind: shared, immutable: true}'
for tenant in 2 1; do run_sql "$(get_router_dsn $tenant)" "INSERT INTO blob(body) VALUES ('content') ON CONFLICT DO NOTHING" || exit; done
start_ready_move
run_cutover
expect_equal "error of the reference to the stored row" "" "$(run_on_router "INSERT INTO file VALUES (1, 1, md5('content'))" 2>&1 | head -1)"
finish_case
