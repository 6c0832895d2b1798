# One ActiveRecord connection of the shop. Each line of input is "TENANT IS_WRITE NAMES_TENANT" for one request.
# An empty line asks for an empty line of output, when the earlier requests have ended.
require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
class Org < ActiveRecord::Base
  has_many :customers
  has_many :products
end
class Customer < ActiveRecord::Base
  has_many :orders
end
class Product < ActiveRecord::Base; end
class Order < ActiveRecord::Base
  has_many :line_items
end
class LineItem < ActiveRecord::Base
  belongs_to :product
end

def check_orders(customer)
  orders = customer.orders.order(created_at: :desc).limit(3).includes(line_items: :product).to_a
  raise "customer #{customer.id} has no order" if orders.empty?
  orders.each do |order|
    total = order.line_items.sum { |item| item.product.price }
    raise "the items of order #{order.id} cost #{total}, expected #{order.total}" unless total == order.total
  end
end

def create_order(org, customer, skus)
  Order.transaction do
    products = org.products.where(sku: skus).order(:sku).to_a
    order = customer.orders.create!(org_id: org.id, total: products.sum(&:price))
    products.each do |product|
      order.line_items.create!(product: product)
      product.increment!(:sold_count)
    end
  end
end

$stdout.sync = true
random = Random.new(Integer(ARGV.fetch(0)))
$stdin.each_line(chomp: true) do |line|
  next puts if line.empty?
  tenant, is_write, names_tenant = line.split
  ActiveRecord::Base.connection.execute("SET cellshift.tenant = '#{Integer(tenant)}'") if names_tenant == "true"
  org = Org.find(tenant)
  customer = org.customers.find_by!(email: "#{random.rand(10)}@example.com")
  is_write == "true" ? create_order(org, customer, (0..9).to_a.sample(2, random: random)) : check_orders(customer)
end
