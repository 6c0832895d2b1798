#!/usr/bin/env bash
# A trigger on a tenants' table keeps a counter in a global table. It works while tenant 1 is on the home.
# Expected: the tenant's inserts keep working, because the move is refused or they succeed on the target. CONTROL=1 omits the trigger.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY, note_count int NOT NULL DEFAULT 0); ALTER TABLE note ADD author int REFERENCES users ON DELETE CASCADE;
  CREATE FUNCTION count_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE users SET note_count = note_count + 1 WHERE id = NEW.author; RETURN NULL; END'"
is_control || run_on_cells "CREATE TRIGGER count_note AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION count_note()"
run_on_source "INSERT INTO users VALUES (1)" || exit
register_cells $'public.users: global\nglobal_home: cell-1'
run_on_router "INSERT INTO note VALUES (1, 1, 1)" || exit
cellshift move plan 1 --to cell-2 2>&1 | grep -iE 'count_note|trigger|warning|^Blocking'
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
echo "phase: $(get_move_field phase)"
expect_equal "error of the insert" "" "$(run_on_router "INSERT INTO note VALUES (2, 1, 1)" 2>&1 | head -1)"
finish_case
