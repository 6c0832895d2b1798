#!/usr/bin/env bash
# PostgreSQL accepts a bytea primary key of 1,500 bytes. Expected: during a move, the tenant can insert a `shared` row with such a key, and a parent
# with a child; and the move cuts over. CONTROL=1 uses keys of 1,000 bytes.
. "$(dirname "$0")/../lib.sh"
key_bytes=1500; [ -z "${CONTROL:-}" ] || key_bytes=1000
start_cluster; create_fixture
run_on_cells "CREATE TABLE public_key(content bytea PRIMARY KEY);
  CREATE TABLE certificate(content bytea PRIMARY KEY, org int NOT NULL);
  CREATE TABLE certificate_use(id int PRIMARY KEY, certificate bytea REFERENCES certificate)"
register_cells 'public.public_key: shared' 'public.certificate_use: {parent: {column: certificate, table: public.certificate}}'
# get_key_sql SEED prints an expression for an incompressible key.
get_key_sql() { echo "(SELECT substr(string_agg(sha256(int4send($1 + part)), ''), 1, $key_bytes) FROM generate_series(1, 100) part)"; }
run_on_router "INSERT INTO public_key VALUES ($(get_key_sql 0)); DELETE FROM public_key; INSERT INTO certificate VALUES ($(get_key_sql 1000), 1)" || exit
start_ready_move
expect_equal "error of the shared row's INSERT" "" "$(run_on_router "INSERT INTO public_key VALUES ($(get_key_sql 0))" 2>&1 | head -1)"
run_on_router "INSERT INTO certificate_use SELECT 1, content FROM certificate; DELETE FROM certificate_use; DELETE FROM certificate" || exit
cellshift move cutover 1 --timeout 60s >/dev/null 2>&1
expect_equal "phase and error" "moved " "$(get_move_field phase) $(get_move_field error)"
finish_case
