#!/usr/bin/env bash
# A Rails request names tenant 1 with the with_tenant of docs/applications.md. The router has --default-cell, and tenant 1 has moved.
# The router restarts between two queries. ActiveRecord 7.2 reconnects and repeats the read by itself; for an earlier version the case calls verify!.
# Requires ruby with activerecord and pg. RUBYLIB can select another ActiveRecord.
# Expected: the second read returns the value that the request has written, or an error. CONTROL=1 leaves the router running.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
ruby -e 'require "logger"; require "active_record"; require "pg"' || exit
recipe_file=$work_directory/with_tenant.rb
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$recipe_file" || exit
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move purge 1; } >/dev/null || exit
port=$(get_free_port 19)
start_router() {
  cellshift router --listen "127.0.0.1:$port" --users-file "$cluster_directory/router-users" --default-cell cell-1 --drain-timeout 0s >/dev/null 2>&1 &
  router_pid=$!
  wait_until 30 has_result "$(get_router_dsn 1)" "SELECT 1" 1 || exit
}
ROUTER_1_DSN="${ROUTER_1_DSN%%@*}@127.0.0.1:$port/app?sslmode=disable"
trap 'kill "$router_pid"; touch "$work_directory/restarted"; report_result' EXIT
start_router
ruby - "$ROUTER_1_DSN" "$recipe_file" "$work_directory" >"$work_directory/result" <<'RUBY' &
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
  File.write("#{ARGV[2]}/written", "")
  sleep 0.05 until File.exist?("#{ARGV[2]}/restarted")
  Project.connection.verify! if ActiveRecord.version < Gem::Version.new("7.2")
  begin
    print Project.find_by(id: 1)&.n || "no row"
  rescue ActiveRecord::ActiveRecordError
    print "error"
  end
end
RUBY
ruby_pid=$!
wait_until 30 test -e "$work_directory/written" || exit
if ! is_control; then kill "$router_pid"; wait "$router_pid"; start_router; fi
touch "$work_directory/restarted"
wait "$ruby_pid"
expect_match "value that the request reads after its write" '^(7|error)$' "$(cat "$work_directory/result")"
finish_case
