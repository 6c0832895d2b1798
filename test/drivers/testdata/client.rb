# ActiveRecord: its set-up queries run without a tenant. The small statement limit makes it send DEALLOCATE.
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: "app", statement_limit: 1, options: "-c cellshift.session_tenant=on")
class Org < ActiveRecord::Base; end
class Event < ActiveRecord::Base; end

tenant = Integer(ENV.fetch("TENANT"))
connection = ActiveRecord::Base.connection
connection.execute("SET cellshift.tenant = #{connection.quote(tenant.to_s)}")
count = 0
loop do
  event = Org.transaction do
    Org.update_counters(tenant, event_count: 1)
    Event.create!(org_id: tenant, mood: "calm")
  end
  count += 1
  raise "wrong mood" unless Event.find(event.id).mood == "calm"
  org = Org.find(tenant)
  raise "expected #{count}, got #{org.event_count}" unless org.event_count == count
  break unless org.is_running
end
puts "iterations: #{count}"
