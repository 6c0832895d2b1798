#!/bin/bash
# Overlapping transactions call nextval, work for 0.3 s, and then insert, as an ORM with a deferred flush does. A setval reaches the share's end.
# Expected: the running controller grants a share, and inserts succeed again. CONTROL=1 omits the overlapping transactions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE issue(id serial PRIMARY KEY, org int NOT NULL)"
register_cells
run_transactions() {
  until [ -e "$work_directory/stop" ]; do
    run_on_router BEGIN "SELECT nextval('issue_id_seq')" "SELECT pg_sleep(0.3)" "INSERT INTO issue VALUES (currval('issue_id_seq'), 1)" COMMIT
  done >/dev/null 2>&1
}
is_control || for _ in {1..8}; do run_transactions & sleep 0.07; done
run_on_source "SELECT setval('issue_id_seq', seqmax) FROM pg_sequence WHERE seqrelid = 'issue_id_seq'::regclass" >/dev/null || exit
insert_issue() { try_sql "$(get_router_dsn 2)" "INSERT INTO issue(org) VALUES (2)"; }
wait_until 60 insert_issue >/dev/null
expect_equal "insert of tenant 2 after 60 s" "" "$(insert_issue)"
cellshift cell list
finish_case
