package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// Uninstall removes the triggers, the schema, the publication, and this database's replication
// slots and origins whose names start with "cellshift_". The cell then accepts every write.
// It drops no object of the application: see CheckUninstallable.
func Uninstall(ctx context.Context, conn *pgx.Conn) error {
	if err := CheckUninstallable(ctx, conn); err != nil {
		return err
	}
	if err := dropReplicationObjects(ctx, conn); err != nil {
		return fmt.Errorf("drop replication slots and origins: %w", err)
	}
	exists, err := hasSchema(ctx, conn)
	if err != nil || !exists {
		return err
	}
	if err := removePolicies(ctx, conn); err != nil {
		return err
	}
	// The triggers go first, so that no transaction locks more than one table.
	var relations []uint32
	err = conn.QueryRow(ctx, `WITH cleared AS (UPDATE cellshift.installation SET default_columns = '{}')
		SELECT array_agg(relation) FROM cellshift.fenced_table`).Scan(&relations)
	if err != nil {
		return fmt.Errorf("list fenced tables: %w", err)
	}
	if err := removeObsolete(ctx, conn, relations); err != nil {
		return err
	}
	err = ExecuteDDL(ctx, conn, requireNoDependentsSQL+
		"; SET LOCAL cellshift.is_installing = 'on'; DROP PUBLICATION IF EXISTS "+Publication+"; DROP SCHEMA IF EXISTS cellshift CASCADE")
	if err != nil {
		return fmt.Errorf("drop schema cellshift: %w", err)
	}
	return flushLog(ctx, conn)
}

// dropReplicationObjects terminates the movers' sessions that still use a slot or an origin.
func dropReplicationObjects(ctx context.Context, conn *pgx.Conn) error {
	// Origins belong to the server, so their names contain the OID of their database. The
	// privilege to drop one is needed only if there is one.
	const dropSQL = `DO $$ DECLARE name text; BEGIN
		PERFORM @drop_slot@(slot_name) FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, 'cellshift_');
		FOR name IN SELECT roname FROM pg_replication_origin, pg_database
			WHERE datname = current_database() AND starts_with(roname, 'cellshift_' || pg_database.oid::text || '_')
		LOOP PERFORM pg_replication_origin_drop(name); END LOOP; END $$`
	const terminateSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND pid <> pg_backend_pid() AND (application_name = 'cellshift' AND usename = SESSION_USER
			OR pid IN (SELECT active_pid FROM pg_replication_slots WHERE starts_with(slot_name, 'cellshift_')))`
	return pollUntil(ctx, func() (bool, error) {
		err := pg.DropSlots(ctx, conn, dropSQL)
		if pg.HasCode(err, pgerrcode.ObjectInUse) {
			return false, executeSQL(ctx, conn, terminateSQL)
		}
		return true, err
	})
}
