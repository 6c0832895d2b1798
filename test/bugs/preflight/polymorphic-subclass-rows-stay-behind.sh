#!/usr/bin/env bash
# The table upload has a polymorphic rule for the type Proj. Tenant 1 attaches an upload to its project under the subclass name Fork.
# Expected: the move is refused, or the tenant still reads both uploads after the cutover. Control: the type is Proj.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE upload(id bigint PRIMARY KEY, model_type text NOT NULL, model_id bigint NOT NULL); CREATE INDEX ON upload(model_type, model_id)"
register_cells 'public.upload: {any_of: [{parent: {column: model_id, table: public.proj}, when: {model_type: Proj}}]}'
model_type=Fork; is_control && model_type=Proj
run_on_router "INSERT INTO upload VALUES (1, 'Proj', 1), (2, '$model_type', 2)" || { is_control && exit; finish_case; }
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "uploads of tenant 1 after the cutover" 2 "$(run_on_router "SELECT count(*) FROM upload JOIN proj ON proj.id = model_id WHERE org = 1")"
finish_case
