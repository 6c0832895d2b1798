-- A shop with UUID keys. A Go format string whose operands are the first tenant and the number of tenants.
CREATE TABLE orgs (id bigint PRIMARY KEY, name text NOT NULL);
CREATE TABLE customers (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org_id bigint NOT NULL, email text NOT NULL, UNIQUE (org_id, email));
CREATE TABLE products (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org_id bigint NOT NULL, sku integer NOT NULL, price integer NOT NULL,
    sold_count integer NOT NULL DEFAULT 0, UNIQUE (org_id, sku));
CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org_id bigint NOT NULL, customer_id uuid NOT NULL, total integer NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE line_items (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), order_id uuid NOT NULL, product_id uuid NOT NULL);

INSERT INTO orgs SELECT id, 'Shop ' || id FROM generate_series(%[1]d, %[1]d + %[2]d - 1) AS id;
INSERT INTO customers (org_id, email) SELECT id, n || '@example.com' FROM orgs, generate_series(0, 9) AS n;
INSERT INTO products (org_id, sku, price) SELECT id, n, 100 + n FROM orgs, generate_series(0, 9) AS n;
INSERT INTO orders (org_id, customer_id, total) SELECT org_id, id, 201 FROM customers;
INSERT INTO line_items (order_id, product_id) SELECT orders.id, products.id FROM orders JOIN products USING (org_id) WHERE sku < 2;

ALTER TABLE customers ADD FOREIGN KEY (org_id) REFERENCES orgs;
ALTER TABLE products ADD FOREIGN KEY (org_id) REFERENCES orgs;
ALTER TABLE orders ADD FOREIGN KEY (org_id) REFERENCES orgs, ADD FOREIGN KEY (customer_id) REFERENCES customers;
ALTER TABLE line_items ADD FOREIGN KEY (order_id) REFERENCES orders, ADD FOREIGN KEY (product_id) REFERENCES products;
CREATE INDEX ON orders (customer_id, created_at);
CREATE INDEX ON line_items (order_id);
