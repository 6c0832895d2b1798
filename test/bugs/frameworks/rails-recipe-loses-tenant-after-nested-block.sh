#!/usr/bin/env bash
# A Rails request and a job that it runs inline both name tenant 1 with the with_tenant of docs/applications.md. The router has --default-cell.
# Tenant 1 has moved and has been purged. Requires ruby with activerecord and pg.
# Expected: the request still reads its tenant's rows after the job.
# CONTROL=1 runs no job.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
ruby -e 'require "active_record"; require "pg"' || exit
recipe_file=$work_directory/with_tenant.rb
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$recipe_file" || exit
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move purge 1; } >/dev/null || exit
start_extra_router --default-cell cell-1
row_counts=$(ruby - "$ROUTER_1_DSN" "$recipe_file" <<'RUBY'
require "active_record"
ActiveRecord::Base.establish_connection(ARGV[0])
load ARGV[1]
class Project < ActiveRecord::Base
  self.table_name = "proj"
end
with_tenant(1) do
  print Project.where(org: 1).count, " "
  with_tenant(1) { Project.where(org: 1).update_all(n: 1) } unless ENV["CONTROL"] == "1"
  print Project.where(org: 1).count
end
RUBY
) || exit
expect_equal "row counts before and after the job" "2 2" "$row_counts"
finish_case
