#!/usr/bin/env bash
# A Rails request names tenant 1 with the with_tenant of docs/applications.md, and opens a transaction. The tenant moves between its read and its write.
# A second request does the same across the revert, and writes in a nested with_tenant. Requires ruby with activerecord and pg.
# Expected: each request succeeds, or gets the retryable ActiveRecord::SerializationFailure.
# CONTROL=1 uses a with_tenant that does not restore the tenant.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
ruby -e 'require "active_record"; require "pg"' || exit
recipe_file=$work_directory/with_tenant.rb
sed -n '/^module TenantConnection/,/^around_action/{/^around_action/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$recipe_file" || exit
start_cluster
create_fixture
register_cells
export PGOPTIONS='-c cellshift.session_tenant=on'
outcomes=$(ruby - "$ROUTER_1_DSN" "$recipe_file" <<'RUBY'
require "active_record"
ActiveRecord::Base.establish_connection(ARGV[0])
load ARGV[1]
if ENV["CONTROL"] == "1"
  def with_tenant(key)
    ActiveRecord::Base.connection.execute("SET cellshift.tenant = #{key}")
    yield
  end
end
class Project < ActiveRecord::Base
  self.table_name = "proj"
end

def run_request(move_arguments)
  with_tenant(1) do
    Project.transaction do
      # The random value prevents a replay.
      Project.pluck(Arel.sql("random()"))
      system("cellshift move #{move_arguments} --timeout 60s >/dev/null 2>&1") or abort
      yield
    end
  end
  "ok"
rescue ActiveRecord::SerializationFailure
  "ok"
rescue StandardError => error
  error.class
end
puts(run_request("start 1 --to cell-2 --wait") { Project.where(id: 1).update_all(n: 1) })
puts(run_request("revert 1") { with_tenant(1) { Project.where(id: 1).update_all(n: 2) } })
RUBY
) || exit
expect_equal "outcome of the request" ok "$(head -1 <<<"$outcomes")"
expect_equal "outcome of the request with a nested block" ok "$(tail -1 <<<"$outcomes")"
finish_case
