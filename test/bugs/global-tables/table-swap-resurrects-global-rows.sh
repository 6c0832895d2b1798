#!/bin/bash
# `cellshift migrate` replaces the global table token with a copy, as a conversion to partitions does. A token is revoked on the
# home just after the home's migration. Expected: it stays deleted. CONTROL=1 adds a column instead of replacing the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE token(id int PRIMARY KEY, secret text)"
register_global_cells 'public.token: global'
run_on_home "INSERT INTO token VALUES (1, 'valid'), (2, 'revoked')" && wait_for_replica || exit

migration="LOCK token; CREATE TABLE new_token(id int PRIMARY KEY, secret text, scope text); INSERT INTO new_token TABLE token; DROP TABLE token; ALTER TABLE new_token RENAME TO token"
[ "${CONTROL:-0}" = 1 ] && migration="ALTER TABLE token ADD scope text"
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "$migration" >/dev/null 2>&1 &
migrate_pid=$!
deadline=$((SECONDS + 20))
until run_on_home "DELETE FROM token WHERE secret = 'revoked' AND scope IS NULL" 2>/dev/null; do ((SECONDS < deadline)) || exit; done
wait "$migrate_pid" || exit
sleep 15
wait_for_replica || record_failure "the replica is not current"
expect_equal "tokens on the home" valid "$(run_on_home "SELECT string_agg(secret, ', ' ORDER BY id) FROM token")"
finish_case
