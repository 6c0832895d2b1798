#!/usr/bin/env bash
# A superuser, of which the cell's role is not a member, creates a table with an identity and a `key` sequence. Then cell-2 is removed.
# Expected: both sequences are limited in the migration's transaction, get a share, and get their own limits back.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences: {public.number: key}'
limits_sql="SELECT string_agg(concat(seqmin, '-', seqmax), ' ' ORDER BY seqmax) FROM pg_sequence WHERE seqrelid IN ('label_id_seq'::regclass, 'number'::regclass)"
expect_equal "limits in the migration" "16777217-33554432 16777221-33554436" "$(run_sql "$CELL_2_DSN" \
  "CREATE TABLE label(id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, org int NOT NULL); CREATE SEQUENCE number MINVALUE 5; $limits_sql" 2>&1)"
wait_until 90 has_result "$CELL_2_DSN" "SELECT count(*) FROM cellshift.sequence_share JOIN pg_sequence ON seqrelid = sequence_name::regclass AND seqmax = last_value" 2 ||
  record_failure "shares of the sequences"
cellshift cell remove cell-2 >/dev/null || exit
expect_equal "limits after the removal" "1-9223372036854775807 5-9223372036854775807" "$(run_sql "$CELL_2_DSN" "${limits_sql/BY seqmax/BY seqmin}")"
finish_case
