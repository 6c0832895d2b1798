#!/bin/bash
# A tenant on a replica runs a locking read that joins a global table, as an ORM's select_for_update with a join does.
# The home changes that user's unique email address, and a column of the unreferenced global table quota. No row is ever deleted.
# Expected: every read returns its one row, as it does on the home. CONTROL=1 runs the same reads as a tenant on the home.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", UNIQUE (email)"
run_on_cells "CREATE TABLE quota(user_id bigint PRIMARY KEY, amount int)"
register_global_cells 'public.quota: global'
run_on_home "INSERT INTO users VALUES (1, 'a@example.com'); INSERT INTO quota VALUES (1, 0)" || exit
tenant=3; [ "${CONTROL:-0}" = 1 ] && tenant=1
run_as_tenant $tenant "INSERT INTO member VALUES (1, $tenant, 1)" || exit

# count_empty_results HOME_SQL TENANT_SQL repeats both for 8 s, and prints how often TENANT_SQL returned no row.
count_empty_results() {
  "$PYTHON" - "$(get_router_dsn cell%3Acell-1)" "$1" "$(get_router_dsn $tenant)" "$2" <<'END'
import sys, threading, time, psycopg
home_dsn, home_sql, tenant_dsn, tenant_sql = sys.argv[1:]
deadline = time.time() + 8
def write_home():
    with psycopg.connect(home_dsn, autocommit=True) as home:
        while time.time() < deadline:
            home.execute(home_sql); time.sleep(0.1)
writer = threading.Thread(target=write_home); writer.start()
read_count = empty_count = 0
with psycopg.connect(tenant_dsn, autocommit=True) as tenant:
    while time.time() < deadline:
        try:
            empty_count += not tenant.execute(tenant_sql).fetchall(); read_count += 1
        except psycopg.errors.SerializationFailure:
            pass
        time.sleep(0.002)
writer.join()
print(f"{empty_count} of {read_count} reads were empty", file=sys.stderr); print(empty_count)
END
}
expect_equal "empty results of a join with users" 0 "$(count_empty_results "UPDATE users SET email = md5(email) WHERE id = 1" \
  "SELECT * FROM member JOIN users ON users.id = user_id WHERE member.id = 1 FOR UPDATE")"
expect_equal "empty results of quota" 0 "$(count_empty_results "UPDATE quota SET amount = amount + 1" "SELECT * FROM quota WHERE user_id = 1 FOR SHARE")"
finish_case
