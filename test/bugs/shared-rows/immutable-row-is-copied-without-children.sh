#!/usr/bin/env bash
# The immutable table page references the immutable table document, and the tenant's rows reference both tables. The tenant references one of its document's two pages.
# Expected: the move is refused, or the tenant reads both pages afterwards. Control: it references both pages.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE document(id int PRIMARY KEY); CREATE TABLE page(id int PRIMARY KEY, document int NOT NULL REFERENCES document);
  CREATE TABLE citation(id bigint PRIMARY KEY, org int NOT NULL, document int REFERENCES document, page int REFERENCES page)"
run_on_source "INSERT INTO document VALUES (1); INSERT INTO page VALUES (1, 1), (2, 1); INSERT INTO citation VALUES (1, 1, 1, 1)" || exit
if is_control; then run_on_source "INSERT INTO citation VALUES (2, 1, 1, 2)" || exit; fi
register_cells 'public.document: {kind: shared, immutable: true}' 'public.page: {kind: shared, immutable: true}'
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "pages of the tenant's document" 2 "$(run_on_router "SELECT count(*) FROM citation JOIN page USING (document) WHERE citation.id = 1")"
finish_case
