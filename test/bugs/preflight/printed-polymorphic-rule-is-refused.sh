#!/bin/bash
# During a move the application starts to use a new polymorphic type. The cutover waits, and `move status` prints the rule to write.
# Expected: `tenancy apply` accepts that rule, and the row moves. CONTROL=1 appends the new alternative by hand instead.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE upload(id bigint PRIMARY KEY, model_type text NOT NULL, model_id bigint NOT NULL)"
first_alternative='{parent: {column: model_id, table: public.proj}, when: {model_type: Proj}}'
register_cells "public.upload: {any_of: [$first_alternative]}"
start_ready_move
run_on_router "INSERT INTO note VALUES (1, 1); INSERT INTO upload VALUES (1, 'Note', 1)" || exit
request_lasting_cutover 1 8s >/dev/null 2>&1

rule=$(get_move_field waiting_for | grep -o 'write under tables: `[^`]*`' | cut -d '`' -f 2)
[ -n "$rule" ] || exit
[ "${CONTROL:-0}" = 1 ] && rule="public.upload: {any_of: [$first_alternative, {parent: {column: model_id, table: public.note}, when: {model_type: Note}}]}"
echo "$rule"
sed -i /public.upload/d "$work_directory/tenancy.yaml"
echo "  $rule" >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" || { record_failure "the printed rule is refused"; exit; }
require_phase moved
expect_equal "rows of upload" 1 "$(run_on_router "SELECT count(*) FROM upload")"
finish_case
