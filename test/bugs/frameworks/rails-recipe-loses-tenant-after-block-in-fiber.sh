#!/usr/bin/env bash
# A Rails request names tenant 1 with the with_tenant of docs/applications.md. The router has --default-cell, and tenant 1 has moved.
# A nested with_tenant runs in an enumerator that the request reads with next, and so in another fiber with the same connection.
# Requires ruby with activerecord and pg. RUBYLIB can select another ActiveRecord.
# Expected: the outer block then reads the value that it has written. CONTROL=1 reads the enumerator with first, which uses no fiber.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
ruby -e 'require "logger"; require "active_record"; require "pg"' || exit
recipe_file=$work_directory/with_tenant.rb
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$recipe_file" || exit
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null || exit
start_extra_router --default-cell cell-1
method_name=next
if is_control; then method_name=first; fi
ruby - "$ROUTER_1_DSN" "$recipe_file" "$method_name" >"$work_directory/result" <<'RUBY' || exit
require "logger"
require "active_record"
ActiveRecord::Base.establish_connection(ARGV[0])
load ARGV[1]
class Project < ActiveRecord::Base
  self.table_name = "proj"
end
warn "ActiveRecord #{ActiveRecord.version}"
with_tenant(1) do
  Project.find(1).update!(n: 7)
  Enumerator.new { |counts| counts << with_tenant(1) { Project.where(org: 1).count } }.public_send(ARGV[2])
  print Project.find(1).n
end
RUBY
expect_equal "value that the request reads after its write" 7 "$(cat "$work_directory/result")"
finish_case
