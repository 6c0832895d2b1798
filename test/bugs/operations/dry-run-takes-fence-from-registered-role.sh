#!/usr/bin/env bash
# A cell works with a prepared role. `cell add` names its database with a superuser's DSN: under a new name, with and without --dry-run,
# and in a dry run after a loss of the controllers' data. Expected: none changes the fence's owner or creates a role, and the audit log lists the dry run.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster; create_fixture
# The role of docs/privileges.md.
run_as_admin_on_cells "CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'secret'" "GRANT app, pg_read_all_stats, pg_signal_backend TO cellshift" \
  "GRANT CREATE ON DATABASE app TO cellshift" "GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO cellshift" \
  "GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
    pg_replication_origin_session_setup, pg_replication_origin_session_reset, pg_replication_origin_session_is_setup TO cellshift"
CELL_1_DSN=postgres://cellshift:secret@${CELL_1_DSN#*@} CELL_2_DSN=postgres://cellshift:secret@${CELL_2_DSN#*@} register_cells 2>/dev/null
expect_unchanged_roles() {
  expect_equal "owner of the fence and number of Cellshift's roles after $1" "cellshift|1" "$(run_sql "$2" \
    "SELECT nspowner::regrole, (SELECT count(*) FROM pg_roles WHERE starts_with(rolname, 'cellshift')) FROM pg_namespace WHERE nspname = 'cellshift'")"
}
cellshift cell add cell-3 --dsn "$CELL_1_DSN" --dry-run && record_failure "the dry run has accepted a registered database"
expect_unchanged_roles "a refused dry run" "$CELL_1_DSN"
expect_equal "audit events of the dry run" 1 "$(cellshift audit | grep -c cell-3)"
cellshift cell add cell-3 --dsn "$CELL_1_DSN" && record_failure "cell add has accepted a registered database"
expect_unchanged_roles "a refused cell add" "$CELL_1_DSN"

erase_authority
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
expect_equal "warnings of a dry run for an unregistered fence" 1 "$(cellshift cell add cell-2 --dsn "$CELL_2_DSN" --dry-run | grep -c 'were not checked')"
expect_unchanged_roles "a dry run for an unregistered fence" "$CELL_2_DSN"
finish_case
