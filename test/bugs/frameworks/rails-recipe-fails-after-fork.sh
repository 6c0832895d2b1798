#!/usr/bin/env bash
# A Rails process queries the database and then forks a worker, as Unicorn, Passenger and Resque do. The worker calls the with_tenant of docs/applications.md.
# Expected: the worker reads the rows of tenant 1. No tenant moves.
# Requires ruby with activerecord and pg. CONTROL=1 omits the parent's query.
. "$(dirname "$0")/../lib.sh"
ruby -e 'require "logger"; require "active_record"; require "pg"' || exit
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$work_directory/with_tenant.rb" || exit
start_cluster; create_fixture; register_cells
row_counts=$(PGOPTIONS='-c cellshift.session_tenant=on' ruby - "$ROUTER_1_DSN" "$work_directory/with_tenant.rb" <<'RUBY'
require "logger"
require "active_record"
load ARGV[1]
ActiveRecord::Base.establish_connection(ARGV[0])
class Project < ActiveRecord::Base
  self.table_name = "proj"
end
Project.columns unless ENV["CONTROL"] == "1"
Process.wait(fork do
  row_counts = Array.new(3) do
    with_tenant(1) { Project.where(org: 1).count }
  rescue StandardError => failure
    warn "#{failure.class}: #{failure.message.lines.first} #{failure.backtrace.first}"
    failure.class
  end
  print row_counts.join(" ")
end)
RUBY
) || exit
expect_equal "row counts of the worker's three jobs" "2 2 2" "$row_counts"
finish_case
