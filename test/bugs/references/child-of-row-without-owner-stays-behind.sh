#!/bin/bash
# Both cells have a built-in template without a tenant. Before its move, tenant 1 adds a field to it, whose only rule is that parent.
# Expected: the move is refused, or the field is present. Control: the template is the tenant's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE template(id bigint PRIMARY KEY, org int); CREATE TABLE field(id bigint PRIMARY KEY, template bigint NOT NULL REFERENCES template); INSERT INTO template VALUES (1, NULL)"
register_cells 'public.field: {parent: {column: template, table: public.template}}'
template_id=1; is_control && template_id=2
run_on_router "INSERT INTO template VALUES (2, 1); INSERT INTO field VALUES (1, $template_id)" || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "fields after the move" 1 "$(run_on_router "SELECT count(*) FROM field")"
finish_case
