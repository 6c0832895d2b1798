#!/usr/bin/env bash
# A client describes the unnamed statement SELECT $1::unknown, and binds it after another client has used the only pooled connection.
# Expected: its row, as on a direct connection. Requires psycopg 3. CONTROL=1 omits the other client's query.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells; start_extra_router --pool-size 1 --min-pool-size 1
value=$("$PYTHON" - "$(get_router_dsn 1)" "${CONTROL:-0}" <<'PYTHON'
import sys, psycopg
client, other_client = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
client.pgconn.prepare(b"", b"SELECT $1::unknown")
client.pgconn.describe_prepared(b"")
if sys.argv[2] != "1":
    other_client.execute("SELECT 1 FROM proj")
result = client.pgconn.exec_prepared(b"", [b"a"])
print((result.error_message or result.get_value(0, 0)).decode())
PYTHON
) || exit
expect_equal "result" a "$value"
finish_case
