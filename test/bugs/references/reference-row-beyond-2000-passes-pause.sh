#!/usr/bin/env bash
# Tenant 1 references 20,000 rows of a `reference` table. One transaction updates a project and one of those rows, and commits while the cutover waits for it.
# Expected: the write or the cutover is refused, or the tenant reads the new values afterwards. Control: it commits before the cutover is requested.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE product(id int PRIMARY KEY, price int); INSERT INTO product SELECT generate_series(1, 20000), 10;
  CREATE TABLE item(id bigint PRIMARY KEY, org int NOT NULL, product int REFERENCES product); CREATE INDEX ON item(product)"
run_on_source "INSERT INTO item SELECT id, 1, id FROM generate_series(1, 20000) id" "ANALYZE item, product" || exit
register_cells 'public.product: reference'
start_move_or_accept_refusal
open_session writer "$(get_router_dsn 1)"
errors=$(run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 1; UPDATE product SET price = 20 WHERE id = 9000")
if ! is_control; then request_cutover; wait_until 10 is_waiting_for 'write transaction'; fi
errors+=$(run_in_session writer "COMMIT")
[ -z "$errors" ] || { echo "the write was refused: $errors"; finish_case; }
request_lasting_cutover 1 20s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field waiting_for)"
expect_equal "price of item 9000" 20 "$(run_on_router "SELECT price FROM item JOIN product ON product.id = item.product WHERE item.id = 9000")"
finish_case
