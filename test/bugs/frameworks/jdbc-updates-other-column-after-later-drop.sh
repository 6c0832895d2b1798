#!/usr/bin/env bash
# A JDBC connection to the router changes a row through an updatable ResultSet, before and after a move. Requires java and the JDBC driver.
# A migration drops a column on the source after a router has read the cell's types. The target's table was created without it. Each is the first table of its server, so their OIDs are equal.
# JDBC caches the name of a column by the table OID and the column number of the RowDescription.
# Expected: each update changes the column that the application has named. CONTROL=1 runs no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
driver_file=/usr/share/java/postgresql.jar
{ command -v java >/dev/null && [ -e $driver_file ]; } || exit
start_cluster
run_on_source "CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, obsolete int, balance int, credit_limit int)" || exit
run_on_target "CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, balance int, credit_limit int)" || exit
create_fixture
run_on_source "INSERT INTO account VALUES (1, 1, 0, 0, 0)" || exit
register_cells
run_on_router "SELECT a FROM account a" >/dev/null && run_on_source "ALTER TABLE account DROP obsolete" || exit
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
      if (!arguments[1].equals("1") && new ProcessBuilder("cellshift", "move", "cutover", "1", "--timeout", "60s").start().waitFor() != 0) {
        System.exit(2);
      }
      updateColumn(connection, "credit_limit", 5000);
    }
  }
}
JAVA
java -cp $driver_file "$work_directory/Client.java" "$ROUTER_1_DSN" "${CONTROL:-0}" || exit
expect_equal "balance and credit_limit" "70|5000" "$(run_on_router "SELECT balance, credit_limit FROM account WHERE id = 1")"
finish_case
