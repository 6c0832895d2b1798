import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.Properties;
import org.postgresql.util.PGobject;

/** JDBC: the startup option, server-prepared statements, a batch, and a type that the driver looks up once. */
public class Client {
  public static void main(String[] arguments) throws Exception {
    var environment = System.getenv();
    long tenant = Long.parseLong(environment.get("TENANT"));
    var properties = new Properties();
    properties.setProperty("user", environment.get("PGUSER"));
    properties.setProperty("password", environment.get("PGPASSWORD"));
    properties.setProperty("options", "-c cellshift.tenant=" + tenant);
    String url = "jdbc:postgresql://" + environment.get("PGHOST") + ":" + environment.get("PGPORT") + "/app";
    var mood = new PGobject();
    mood.setType("mood");
    mood.setValue("calm");

    int count = 0;
    try (Connection connection = DriverManager.getConnection(url, properties)) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      for (boolean isRunning = true; isRunning; ) {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO events (org_id, mood) VALUES (?, ?) RETURNING mood")) {
          insert.setLong(1, tenant);
          insert.setObject(2, mood);
          ResultSet row = insert.executeQuery();
          row.next();
          requireEqual("calm", row.getObject(1));
          requireEqual("mood", row.getMetaData().getColumnTypeName(1));
        }
        connection.setAutoCommit(false);
        try (PreparedStatement update = connection.prepareStatement("UPDATE orgs SET event_count = event_count + ? WHERE id = ?")) {
          for (int increment : new int[] {2, -1}) {
            update.setInt(1, increment);
            update.setLong(2, tenant);
            update.addBatch();
          }
          update.executeBatch();
        }
        connection.commit();
        connection.setAutoCommit(true);
        try (PreparedStatement read = connection.prepareStatement("SELECT event_count, is_running FROM orgs WHERE id = ?")) {
          read.setLong(1, tenant);
          ResultSet row = read.executeQuery();
          row.next();
          requireEqual(++count, row.getInt(1));
          isRunning = row.getBoolean(2);
        }
      }
    }
    System.out.println("iterations: " + count);
  }

  private static void requireEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }
}
