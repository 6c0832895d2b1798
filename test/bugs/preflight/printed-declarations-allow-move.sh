#!/usr/bin/env bash
# The cells have a unique key without the tenant's column, a large object whose OID is in a text column, a consumer's slot, an index and
# a migration history that only the source has, and two table owners. The tenancy file is a draft without further declarations.
# Expected: `cell add` and one plan name all of them, no move starts, and the printed text allows the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
run_on_cells "CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE schema_migrations(version text PRIMARY KEY);
  CREATE TABLE proj(id bigserial PRIMARY KEY, org int NOT NULL REFERENCES org, \"Path: #1\" text UNIQUE, body text)"
run_on_source "INSERT INTO org VALUES (1), (2); INSERT INTO proj VALUES (DEFAULT, 1, 'a', lo_from_bytea(0, 'contract'));
  INSERT INTO schema_migrations VALUES ('1'); CREATE INDEX proj_by_body ON proj(body)" || exit
run_as_admin_on_cells "CREATE ROLE migrator; ALTER TABLE schema_migrations OWNER TO migrator"
run_sql "$CELL_2_DSN" "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding')" || exit
file=$work_directory/tenancy.yaml
cellshift tenancy infer --dsn "$CELL_1_DSN" --root org >"$file" 2>/dev/null || exit
expect_match "drafted key" '#   - "public.proj \(.*Path' "$(grep -A1 '^# unique_per_cell:' "$file")"
cellshift tenancy apply "$file" >/dev/null || exit

cellshift cell add cell-1 --dsn "$CELL_1_DSN" 2>&1 | sed -n '/^---$/,$p' >>"$file"
expect_equal "declared owners" "app migrator" "$(sed -n '/^trusted_owners:/,$s/^  - //p' "$file" | xargs)"
{ cellshift tenancy apply "$file" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit

plan=$(cellshift move plan 1 --to cell-2 2>&1); expect_equal "exit status of the plan" 1 $?
for name in 'proj_Path' 'large objects' 'slot warehouse on cell cell-2' 'index proj_by_body' 'schema_migrations has 1 rows on cell cell-1 and 0'; do
  grep -q "^Blocking.*$name" <<<"$plan" || record_failure "the plan does not name $name"
done
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
expect_equal "phase without the declarations" failed "$(get_move_field phase)"

cellshift move plan 1 --to cell-2 --declarations | tee -a "$file"
cellshift tenancy apply "$file" >/dev/null || { record_failure "the printed declarations are refused"; exit; }
expect_equal "further declarations" "" "$(cellshift move plan 1 --to cell-2 --declarations)"
start_ready_move; run_cutover
finish_case
