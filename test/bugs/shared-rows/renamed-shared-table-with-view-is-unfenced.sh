#!/bin/bash
# After a move with `--no-reverse`, `cellshift migrate` renames the shared table users to accounts, and leaves a view under the old name.
# The tenancy file has had rules for both names since before the move.
# Expected: the old cell still refuses writes to the departed tenant's user. CONTROL=1 omits the view.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id bigint PRIMARY KEY, email text); ALTER TABLE proj ADD creator bigint REFERENCES users"
run_on_source "INSERT INTO users VALUES (7, 'old@example.com'); UPDATE proj SET creator = 7 WHERE id = 1" || exit
register_cells 'public.users: shared' 'public.accounts: shared'
start_ready_move --no-reverse
run_cutover
wait_until_audit_passed
sleep 3

view="CREATE VIEW users AS SELECT * FROM accounts"
[ "${CONTROL:-0}" = 1 ] && view=
run_migration "ALTER TABLE users RENAME TO accounts; $view" || exit
sleep 5
if run_on_source "UPDATE accounts SET email = 'new@example.com' WHERE id = 7" 2>/dev/null; then
  record_failure "the old cell has accepted a write; the owner has $(run_on_router "SELECT email FROM accounts WHERE id = 7")"
fi
finish_case
