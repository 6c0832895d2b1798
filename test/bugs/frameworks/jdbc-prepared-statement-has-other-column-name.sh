#!/usr/bin/env bash
# JDBC prepares a statement on the server before a move, and first asks for its base column names after it. Requires java and the JDBC driver.
# The source's table has a dropped column, and the target's was created without it.
# Expected: the name of the selected column, or a retryable error. CONTROL=1 runs no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
driver_file=/usr/share/java/postgresql.jar
{ command -v java >/dev/null && [ -e $driver_file ]; } || exit
start_cluster
run_on_source "CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, obsolete int, balance int, credit_limit int); ALTER TABLE account DROP obsolete" || exit
run_on_target "CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, balance int, credit_limit int)" || exit
create_fixture
run_on_source "INSERT INTO account VALUES (1, 1, 0, 0)" || exit
register_cells
start_ready_move
cat >"$work_directory/Client.java" <<'JAVA'
import java.net.URI;
import java.sql.*;
import org.postgresql.PGResultSetMetaData;

public class Client {
  public static void main(String[] arguments) throws Exception {
    URI router = new URI(arguments[0]);
    String[] login = router.getUserInfo().split(":");
    try (Connection connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + router.getPort() + "/app%401", login[0], login[1])) {
      PreparedStatement statement = connection.prepareStatement("SELECT balance FROM account WHERE id = 1");
      for (int count = 0; count < 8; count++) {
        statement.executeQuery().close();
      }
      if (!arguments[1].equals("1") && new ProcessBuilder("cellshift", "move", "cutover", "1", "--timeout", "60s").start().waitFor() != 0) {
        System.exit(2);
      }
      PGResultSetMetaData metadata = (PGResultSetMetaData) statement.executeQuery().getMetaData();
      try {
        System.out.println(metadata.getBaseColumnName(1));
      } catch (SQLException failure) {
        System.out.println(failure.getSQLState());
      }
    }
  }
}
JAVA
column_name=$(java -cp $driver_file "$work_directory/Client.java" "$ROUTER_1_DSN" "${CONTROL:-0}") || exit
expect_match "base name of the column" '^(balance|40001)$' "$column_name"
finish_case
