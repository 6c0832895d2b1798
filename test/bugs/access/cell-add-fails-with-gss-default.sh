#!/usr/bin/env bash
# pg_hba.conf admits the cell's role with a password, in the line that `cell add` prints. Every role without a line uses GSSAPI.
# Expected (docs/privileges.md): `cell add` succeeds, and the cell's role has REPLICATION instead of the replication role.
# CONTROL=1 rejects the other roles. The case requires a server with GSSAPI, such as Debian's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
default_method=gss
is_control && default_method=reject
printf '%s\n' 'host all postgres,app,cellshift_cell_app all scram-sha-256' "host all all all $default_method" >"$cluster_directory/cell-1/data/pg_hba.conf"
has_result "$CELL_1_DSN" "SELECT count(error) FROM pg_hba_file_rules" 0 || exit
run_sql "$CELL_1_DSN" "SELECT pg_reload_conf(), pg_sleep(1)" >/dev/null || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables:' '  public.note: {parent: {column: proj, table: public.proj}}' >"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
cellshift cell add cell-1 --dsn "$CELL_1_DSN" || record_failure "cell add is refused"
finish_case
