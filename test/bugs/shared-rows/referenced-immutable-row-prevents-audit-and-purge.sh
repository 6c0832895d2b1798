#!/usr/bin/env bash
# Before its copy audit begins, tenant 1 uploads and references a blob on its new cell. Tenant 2 has the same content on the old cell, under another ID.
# Expected: the audit passes, and the purge deletes the old copy. CONTROL=1 uploads other content.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(id bigint PRIMARY KEY, digest text UNIQUE); CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, blob_id bigint REFERENCES blob)"
register_cells 'public.blob: {kind: shared, immutable: true}'
start_ready_move
digest=abc; is_control && digest=def

# is_reverse_job_suspended resumes a restarted run of the forward job, which reaches the same failpoint.
is_reverse_job_suspended() {
  is_mover_suspended || return
  [ "$(get_move_field phase)" = moved ] && return
  resume_mover; arm_mover_suspension start/after-import; return 1
}
arm_mover_suspension start/after-import
request_lasting_cutover 1 60s >/dev/null 2>&1 &
wait_until 60 is_reverse_job_suspended || exit
wait_until 60 run_sql "$(get_router_dsn 2)" "INSERT INTO blob VALUES (2, 'abc'); INSERT INTO file VALUES (2, 2, 2)" || exit
run_on_router "INSERT INTO blob VALUES (1, '$digest'); INSERT INTO file VALUES (1, 1, 1)" || exit
resume_mover
has_audit_ended() { [[ $(cellshift move status 1) =~ copy\ audit\ *passed|blob_digest_key ]]; }
wait_until 90 has_audit_ended || exit
expect_equal "error of the purge" "" "$(cellshift move purge 1 --timeout 40s 2>&1 | grep -m1 '^Error')"
finish_case
