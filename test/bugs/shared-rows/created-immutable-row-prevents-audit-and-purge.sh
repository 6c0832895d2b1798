#!/bin/bash
# Before its copy audit has ended, tenant 1 uploads a blob on its new cell. Tenant 2 has the same content on the old cell, under another ID. Nobody requests a revert.
# Expected: the audit passes, and the purge deletes the old copy. CONTROL=1 uploads other content.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(id bigint PRIMARY KEY, digest text UNIQUE); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, blob_id bigint REFERENCES blob)"
register_cells 'public.blob: {kind: shared, immutable: true}'
start_ready_move
digest=abc
! is_control || digest=def
# The neighbour's insertion follows the seal, and the tenant's the activation, within 10 ms.
run_on_source "DO \$\$ BEGIN WHILE cellshift.is_owned('1') AND clock_timestamp() < statement_timestamp() + interval '60 s' LOOP PERFORM pg_sleep(0.01); COMMIT; END LOOP; END \$\$" \
  "SELECT cellshift.check_owner('2'); INSERT INTO blob VALUES (2, 'abc'); INSERT INTO file VALUES (2, 2, 2)" >/dev/null &
neighbour_pid=$!
run_on_target "DO \$\$ BEGIN WHILE NOT cellshift.is_owned('1') AND clock_timestamp() < statement_timestamp() + interval '60 s' LOOP PERFORM pg_sleep(0.01); COMMIT; END LOOP; END \$\$" \
  "SELECT cellshift.check_owner('1'); INSERT INTO blob VALUES (1, '$digest')" >/dev/null &
upload_pid=$!
run_cutover
wait "$neighbour_pid" && wait "$upload_pid" || exit
expect_equal "error of the purge" "" "$(cellshift move purge 1 --timeout 60s 2>&1 | grep -m1 '^Error')"
finish_case
