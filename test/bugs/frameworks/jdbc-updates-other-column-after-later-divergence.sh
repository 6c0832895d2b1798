#!/usr/bin/env bash
# A JDBC connection to the router changes a row through an updatable ResultSet, before and after a move. Requires java and the JDBC driver.
# The table has one OID on both cells, and equal columns when the router reads them. Migrations then add two columns on both cells, after a column that only the source has had.
# JDBC caches the name of a column by the table OID and the column number of the RowDescription.
# Expected: each update changes the column that the application has named. CONTROL=1 omits that column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
driver_file=/usr/share/java/postgresql.jar
{ command -v java >/dev/null && [ -e $driver_file ]; } || exit
start_cluster
run_on_cells "CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL)"
create_fixture
run_on_source "INSERT INTO account VALUES (1, 1)" || exit
register_cells
# The router reads a cell's column lists with its types. A number instead of the OID of the newest type shows that it has done so.
run_on_cells "CREATE TYPE newest_type AS ENUM ('a')"
has_type_number() {
  local query="SELECT oid FROM pg_type WHERE typname = 'newest_type'" number oid
  number=$(run_sql "$(get_cell_router_dsn "$1")" "$query") && oid=$(run_sql "$2" "$query") && [ "$number" != "$oid" ]
}
wait_until 60 has_type_number cell-1 "$CELL_1_APP_DSN" && wait_until 60 has_type_number cell-2 "$CELL_2_APP_DSN" || exit
is_control || run_on_source "ALTER TABLE account ADD obsolete int; ALTER TABLE account DROP obsolete" || exit
run_on_cells "ALTER TABLE account ADD balance int, ADD credit_limit int"
run_on_source "UPDATE account SET balance = 0, credit_limit = 0" || exit
start_ready_move
cat >"$work_directory/Client.java" <<'JAVA'
import java.net.URI;
import java.sql.*;

public class Client {
  static void updateColumn(Connection connection, String column, int value) throws SQLException {
    try (Statement statement = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
      ResultSet row = statement.executeQuery("SELECT id, balance, credit_limit FROM account WHERE id = 1");
      row.next();
      row.updateInt(column, value);
      row.updateRow();
    }
  }

  public static void main(String[] arguments) throws Exception {
    URI router = new URI(arguments[0]);
    String[] login = router.getUserInfo().split(":");
    try (Connection connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + router.getPort() + "/app%401", login[0], login[1])) {
      updateColumn(connection, "balance", 70);
      if (new ProcessBuilder("cellshift", "move", "cutover", "1", "--timeout", "60s").start().waitFor() != 0) {
        System.exit(2);
      }
      updateColumn(connection, "credit_limit", 5000);
    }
  }
}
JAVA
java -cp $driver_file "$work_directory/Client.java" "$ROUTER_1_DSN" || exit
expect_equal "balance and credit_limit" "70|5000" "$(run_on_router "SELECT balance, credit_limit FROM account WHERE id = 1")"
finish_case
