#!/usr/bin/env bash
# A Rails job uses the with_tenant of docs/applications.md, and reads inside ApplicationRecord.connected_to(role: :reading), as Rails's guide shows.
# Tenant 1 has moved, and the router has --default-cell cell-1, as for login and sign-up. Expected: the job reads the row that it has just inserted.
# Requires ruby with activerecord and pg. CONTROL=1 calls ActiveRecord::Base.connected_to.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
ruby -e 'require "logger"; require "active_record"; require "pg"' || exit
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$work_directory/with_tenant.rb" || exit
start_cluster; create_fixture; register_cells; start_ready_move --no-reverse; run_cutover
start_extra_router --default-cell cell-1
row_count=$(PGOPTIONS='-c cellshift.session_tenant=on' ruby - "$ROUTER_1_DSN" "$work_directory/with_tenant.rb" <<'RUBY'
require "logger"
require "active_record"
load ARGV[1]
ActiveRecord::Base.legacy_connection_handling = false if ActiveRecord::VERSION::MAJOR < 7
ActiveRecord::Base.configurations = { "default_env" => { "primary" => { "url" => ARGV[0] }, "replica" => { "url" => ARGV[0], "replica" => true } } }
class ApplicationRecord < ActiveRecord::Base
  self.abstract_class = true
  connects_to database: { writing: :primary, reading: :replica }
end
class Project < ApplicationRecord
  self.table_name = "proj"
end
with_tenant(1) do
  Project.create!(id: 10, org: 1)
  print (ENV["CONTROL"] == "1" ? ActiveRecord::Base : ApplicationRecord).connected_to(role: :reading) { Project.where(org: 1, id: 10).count }
end
RUBY
) || exit
expect_equal "rows with the inserted ID" 1 "$row_count"
finish_case
