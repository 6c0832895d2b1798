#!/usr/bin/env bash
# A periodic Rails job names each tenant in turn with the with_tenant of docs/applications.md. As in every job and request, the query cache is on.
# Row security selects the rows by current_setting('cellshift.tenant'), as docs/router.md suggests. Requires ruby with activerecord and pg.
# Expected: each tenant's block gets that tenant's rows.
# The recipe is read from docs/applications.md. CONTROL=1 turns the query cache off.
. "$(dirname "$0")/../lib.sh"
ruby -e 'require "active_record"; require "pg"' || exit
recipe_file=$work_directory/with_tenant.rb
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$recipe_file" || exit
start_cluster
create_fixture
run_on_cells "ALTER TABLE proj ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
  CREATE POLICY own_rows ON proj USING (org::text = current_setting('cellshift.tenant', true))"
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
paths=$(ruby - "$ROUTER_1_DSN" "$recipe_file" <<'RUBY'
require "active_record"
load ARGV[1]
ActiveRecord::Base.establish_connection(ARGV[0])
class Project < ActiveRecord::Base
  self.table_name = "proj"
end
ActiveRecord::Base.connection_pool.enable_query_cache! unless ENV["CONTROL"] == "1"
Project.columns # The job leases its connection at its first use.
puts [1, 2].map { |key| with_tenant(key) { "#{key}:#{Project.order(:id).pluck(:path).join(",")}" } }.join(" ")
RUBY
) || exit
expect_equal "paths by tenant" "1:a,b 2:c" "$paths"
finish_case
