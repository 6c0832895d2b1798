#!/usr/bin/env bash
# The tenancy file declares that page_view.proj may name an absent row. During its move, tenant 1 records one view of a project that was deleted before `cell add`.
# Expected: the cutover succeeds. CONTROL=1 names an existing project.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE page_view(id bigint PRIMARY KEY, proj bigint NOT NULL)"
run_on_source "DELETE FROM proj WHERE id = 2" || exit
register_cells 'public.page_view: {parent: {column: proj, table: public.proj}}' $'\nreferences: [{from: public.page_view, column: proj, to: public.proj, dangling: true}]'
start_ready_move
run_on_router "INSERT INTO page_view VALUES (1, $((${CONTROL:-0} ? 1 : 2)))" || exit
run_cutover 25s
finish_case
