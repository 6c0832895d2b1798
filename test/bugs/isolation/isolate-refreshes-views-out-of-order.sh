#!/usr/bin/env bash
# Isolate refreshes the materialized views. A migration has pointed a view at a new materialized view, and an older one reads that view.
# CONTROL=1 omits the replacement of the view.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE VIEW project_count AS SELECT org, count(*) FROM proj GROUP BY org;
  CREATE MATERIALIZED VIEW report AS TABLE project_count;
  CREATE MATERIALIZED VIEW cached_project_count AS SELECT org, count(*) FROM proj GROUP BY org"
[ -n "${CONTROL:-}" ] || run_on_cells "CREATE OR REPLACE VIEW project_count AS TABLE cached_project_count"
register_cells
start_ready_move --on-collision isolate
run_cutover
expect_equal "row of the materialized view" 2 "$(run_on_router "SELECT count FROM report WHERE org = 1")"
finish_case
