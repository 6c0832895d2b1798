#!/usr/bin/env bash
# A Rails job visits tenants 2 and 1 with the with_tenant of docs/applications.md, and reads inside connected_to(role: :reading).
# Tenant 1 has moved, so the job must read its current row, which it has just written. Both roles use one router, without --default-cell.
# Requires ruby with activerecord and pg. CONTROL=1 reads with the writing role.
. "$(dirname "$0")/../lib.sh"
ruby -e 'require "logger"; require "active_record"; require "pg"' || exit
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$work_directory/with_tenant.rb" || exit
start_cluster; create_fixture; register_cells; start_ready_move; run_cutover
values=$(PGOPTIONS='-c cellshift.session_tenant=on' ruby - "$ROUTER_1_DSN" "$work_directory/with_tenant.rb" <<'RUBY'
require "logger"
require "active_record"
load ARGV[1]
ActiveRecord::Base.legacy_connection_handling = false if ActiveRecord::VERSION::MAJOR < 7
ActiveRecord::Base.configurations = { "default_env" => { "primary" => { "url" => ARGV[0] }, "replica" => { "url" => ARGV[0], "replica" => true } } }
ActiveRecord::Base.connects_to(database: { writing: :primary, reading: :replica })
class Project < ActiveRecord::Base
  self.table_name = "proj"
end
values = [2, 1].map do |key|
  with_tenant(key) do
    Project.where(org: key).update_all(n: 7)
    ActiveRecord::Base.connected_to(role: ENV["CONTROL"].to_s.empty? ? :reading : :writing) { Project.where(org: key).maximum(:n) }
  end
end
print values.join(" ")
RUBY
) || exit
expect_equal "values that tenants 2 and 1 read after writing 7" "7 7" "$values"
finish_case
