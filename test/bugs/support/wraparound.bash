# Functions of the cases about a transaction counter that has wrapped around. Source this file after lib.sh.
. "$(dirname "$0")/../support/operator_functions.bash"

# wrap_transaction_counter CELL NEXT_ID leaves CELL as it is about 2^32 transactions later, when its counter has returned to NEXT_ID, which is below 2^20.
# As autovacuum would, it freezes all rows on the way. A frozen row keeps its xmin.
wrap_transaction_counter() {
  local data_directory=$cluster_directory/$1/data next_id database
  kill -INT "$(get_pid "$1")" && wait_until 60 flock -n -s "$cluster_directory/$1.pid" true || exit
  for next_id in 1500000000 3000000000 $((2 ** 32 + $2)) ""; do
    for database in template0 template1 postgres app; do
      run_as_server_user postgres --single -D "$data_directory" "$database" <<<"VACUUM FREEZE" >/dev/null 2>&1 || exit
    done
    [ -n "$next_id" ] || break
    run_as_server_user dd if=/dev/zero of="$data_directory/pg_xact/$(printf %04X $((next_id % 2 ** 32 / 2 ** 20)))" bs=256K count=1 status=none &&
      run_as_server_user pg_resetwal -e $((next_id / 2 ** 32)) -x $((next_id % 2 ** 32)) "$data_directory" >/dev/null || exit
  done
  restart_processes
}
# create_old_rows STATEMENT runs STATEMENT on the target for each resident_id of 1,001 to 6,000, under 5,000 consecutive transaction IDs, and sets first_xid.
create_old_rows() {
  first_xid=$(run_on_target "INSERT INTO org VALUES (3)" "SELECT pg_current_xact_id()") || exit
  run_on_target "DO \$\$ BEGIN FOR resident_id IN 1001 .. 6000 LOOP BEGIN $1; EXCEPTION WHEN unique_violation THEN RAISE; END; END LOOP; END \$\$" || exit
}
# wrap_target_counter makes the target reuse the IDs of create_old_rows. With CONTROL=1 the counter has just passed them.
wrap_target_counter() { wrap_transaction_counter cell-2 $((first_xid + 10 + (${CONTROL:-0} ? 10000 : 0))); }
