#!/bin/bash
# The global table preference has a column called element. Expected: its rows reach the replica, and so do those of users.
# CONTROL=1 calls the column widget.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
column=element; [ "${CONTROL:-0}" = 1 ] && column=widget
run_on_cells "CREATE TABLE preference(id int PRIMARY KEY, $column text)"
register_global_cells 'public.preference: global'
run_on_home "INSERT INTO preference VALUES (1, 'sidebar')" || exit
expect_working_replica
finish_case
