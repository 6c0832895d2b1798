#!/usr/bin/env bash
# A routed transaction reads a view whose function logs the access in a `local` table while a flag is 0. Another client sets the flag, and the router has lost the controllers.
# Right after the flip, the transaction inserts a row and commits. Expected: it fails with 40001, or a cell has its log entry. Control: the router reaches the controllers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE access_log(entry text);
  CREATE FUNCTION record_access() RETURNS boolean LANGUAGE plpgsql AS \$\$ BEGIN
    IF (SELECT n FROM proj WHERE id = 1) = 0 THEN INSERT INTO access_log VALUES ('read'); END IF; RETURN true; END \$\$;
  CREATE VIEW audited_org AS SELECT id FROM org WHERE id = 1 AND record_access()"
register_cells 'public.access_log: local'
start_partitionable_router
start_ready_move
sleep 2
is_control || partition_router
result=$(run_python "$(get_router_dsn 1)" <<'PYTHON'
import sys, flip, psycopg
client, second = psycopg.connect(sys.argv[1]), psycopg.connect(sys.argv[1], autocommit=True)
second.execute("SELECT FROM proj")
client.execute("SELECT id FROM audited_org")
second.execute("UPDATE proj SET n = 1 WHERE id = 1")
flip.run_cutover_until_activation()
try:
    client.execute("INSERT INTO note VALUES (1, 1)")
    client.commit()
except psycopg.errors.SerializationFailure:
    print("40001")
PYTHON
) || exit
[ -z "$result" ] || { echo "the transaction has failed with $result"; finish_case; }
expect_equal "log entries of the committed transaction" read "$(run_on_source "TABLE access_log")$(run_on_target "TABLE access_log")"
finish_case
