#!/usr/bin/env bash
# Prints the primary's CPU time per routed write on a table whose audit trigger runs dynamic SQL, without and with the comment cellshift:no_session_locks.
# Usage: CELLSHIFT_PG_BIN=DIRECTORY dynamic_sql.sh BINARY ROUTER_COUNT POOL_SIZE CLIENTS_PER_ROUTER WRITES_PER_SECOND_AND_ROUTER
set -eu
cellshift=$1 router_count=$2 pool_size=$3 client_count=$4 rate=$5 duration=8 PATH=$CELLSHIFT_PG_BIN:$PATH
directory=$(mktemp -d); chmod 755 "$directory"; router_pids=()
trap 'kill -KILL "${router_pids[@]}"; "$cellshift" local down --dir "$directory/cluster" --delete >/dev/null; rm -rf "$directory"' EXIT
"$cellshift" local up --dir "$directory/cluster" --base-port 0 --controllers 1 --movers 1 --routers 1 --pg-setting max_connections=400 --pg-setting shared_buffers=64MB >/dev/null
. "$directory/cluster/env"
psql -q "$CELL_1_APP_DSN" <<'SQL'
CREATE TABLE org AS SELECT 1 AS id; ALTER TABLE org ADD PRIMARY KEY (id);
CREATE TABLE item AS SELECT id, 1 AS org, 0 AS version FROM generate_series(1, 10000) AS id; ALTER TABLE item ADD PRIMARY KEY (id);
CREATE TABLE item_audit (id int, org int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('INSERT INTO %I VALUES ($1, $2)', TG_TABLE_NAME || '_audit') USING NEW.id, NEW.org; RETURN NULL; END $$;
CREATE TRIGGER audit AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION audit();
SQL
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'trusted_owners: [app]' >"$directory/tenancy.yaml"
printf '%s\n' '\set id random(1, 10000)' 'UPDATE item SET version = version + 1 WHERE id = :id' >"$directory/write.sql"
{ "$cellshift" tenancy apply "$directory/tenancy.yaml" && "$cellshift" cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null
dsns=()
for _ in $(seq "$router_count"); do
  port=$(python3 -c 'import socket; listener = socket.socket(); listener.bind(("127.0.0.1", 0)); print(listener.getsockname()[1])')
  "$cellshift" router --listen "127.0.0.1:$port" --users-file "$directory/cluster/router-users" --pool-size "$pool_size" --tenant-pool-size "$pool_size" 2>/dev/null &
  router_pids+=($!) dsns+=("${ROUTER_1_DSN%%@*}@127.0.0.1:$port/app%401?sslmode=disable"); disown
done
for dsn in "${dsns[@]}"; do until psql -q "$dsn" -c 'TABLE org' >/dev/null 2>&1; do sleep 0.2; done; done
postmaster=$(head -1 "$directory/cluster/cell-1/data/postmaster.pid")
read_cpu_ticks() { for pid in "$postmaster" $(pgrep -P "$postmaster"); do cat "/proc/$pid/stat" 2>/dev/null || true; done | awk '{ sum += $14 + $15 + $16 + $17 } END { print sum }'; }
run_clients() {
  for dsn in "${dsns[@]}"; do pgbench -n -M prepared -c "$client_count" -R "$rate" -T "$1" -f "$directory/write.sql" "$dsn" & done |
    awk '/actually processed/ { sum += $NF } END { print sum }'
}
for comment in undeclared cellshift:no_session_locks; do
  psql -q "$CELL_1_APP_DSN" -c "COMMENT ON FUNCTION audit IS '$comment'"
  run_clients 4 >/dev/null
  start_ticks=$(read_cpu_ticks) write_count=$(run_clients "$duration")
  echo "$comment: $((write_count / duration)) writes/s, $((($(read_cpu_ticks) - start_ticks) * 10000 / write_count)) µs each"
done
