#!/usr/bin/env bash
# A Rails request names tenant 1 with the with_tenant of docs/applications.md. The router has --default-cell, and tenant 1 has moved.
# A transaction fails with 40001, and the request continues. ActiveRecord before 7.1 discards the connection of such a transaction.
# Requires ruby with activerecord and pg. RUBYLIB can select another ActiveRecord.
# Expected: the next read returns the value that the request has written, or an error. CONTROL=1 fails the transaction with 22012.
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
condition=serialization_failure
if is_control; then condition=division_by_zero; fi
ruby - "$ROUTER_1_DSN" "$recipe_file" "$condition" >"$work_directory/result" <<'RUBY' || exit
require "logger"
require "active_record"
ActiveRecord::Base.establish_connection(ARGV[0])
load ARGV[1]
class Project < ActiveRecord::Base
  self.table_name = "proj"
end
warn "ActiveRecord #{ActiveRecord.version}"
begin
  with_tenant(1) do
    Project.find(1).update!(n: 7)
    begin
      Project.transaction { Project.connection.execute("DO $$ BEGIN RAISE #{ARGV[2]}; END $$") }
    rescue ActiveRecord::StatementInvalid
      print Project.transaction { Project.find_by(id: 1)&.n || "no row" }
    end
  end
rescue ActiveRecord::ActiveRecordError => error
  warn "the request has ended with #{error.class}"
end
RUBY
expect_match "value that the request reads after its write" '^7?$' "$(cat "$work_directory/result")"
finish_case
