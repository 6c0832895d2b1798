package cellrole

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

//go:embed admin.sql
var adminSQL string

// createAdminSchemaSQL has the role's name. Whoever can create schemas could have created this one, with other functions in it.
const createAdminSchemaSQL = `
	DO $$ BEGIN
		IF EXISTS (SELECT FROM pg_namespace JOIN pg_roles ON pg_roles.oid = nspowner WHERE nspname = 'cellshift_admin' AND NOT rolsuper) THEN
			DROP SCHEMA cellshift_admin CASCADE;
		END IF;
	END $$;
	CREATE SCHEMA IF NOT EXISTS cellshift_admin;
	CREATE OR REPLACE FUNCTION cellshift_admin.get_role() RETURNS regrole LANGUAGE sql STABLE RETURN to_regrole('%s');`

// listTransfersSQL returns the statements that give role $1 the objects of the schema cellshift. A table goes first, with its
// indexes and sequences, so that the views and functions can use it under either owner.
const listTransfersSQL = `
	SELECT needs_lock, format('ALTER %s OWNER TO %I', object, $1::text) FROM (
		SELECT 1 + (relkind = 'v')::int, true, 'TABLE ' || oid::regclass::text, relowner FROM pg_class WHERE relnamespace = to_regnamespace('cellshift')
			AND (relkind IN ('r', 'p', 'v') OR relkind = 'S' AND NOT EXISTS (
				SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype IN ('a', 'i')))
		UNION ALL SELECT 3, false, 'TYPE ' || oid::regtype::text, typowner FROM pg_type WHERE typnamespace = to_regnamespace('cellshift')
			AND (typtype IN ('d', 'e') OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')
		UNION ALL SELECT 3, false, 'ROUTINE ' || oid::regprocedure::text, proowner FROM pg_proc WHERE pronamespace = to_regnamespace('cellshift')
		UNION ALL SELECT 3, false, 'PUBLICATION ' || quote_ident(pubname), pubowner FROM pg_publication WHERE pubname = $2
		UNION ALL SELECT 3, false, 'SCHEMA cellshift', nspowner FROM pg_namespace WHERE nspname = 'cellshift'
	) AS owned(step, needs_lock, object, owner) WHERE pg_get_userbyid(owner) <> $1 ORDER BY step`

// formatAdminSchema returns the script that defines the schema cellshift_admin for role.
func formatAdminSchema(role string) string {
	return fmt.Sprintf(createAdminSchemaSQL, role) + fence.FormatEventTriggerSQL("cellshift_admin") +
		strings.NewReplacer("@public_catalog_objects@", fence.PublicCatalogObjectsSQL, "@replication_role@", pg.GetReplicationRoleName(role)).Replace(adminSQL)
}

// transferOwnership locks one relation at a time. The functions change their owner together with the event triggers.
func transferOwnership(ctx context.Context, admin *pgx.Conn, role string) error {
	script := formatAdminSchema(role) + "SELECT cellshift_admin.reconcile();"
	var relationTransfers, otherTransfers []string
	var needsLock bool
	var statement string
	rows, _ := admin.Query(ctx, listTransfersSQL, role, fence.Publication) // ForEachRow reports the error.
	if _, err := pgx.ForEachRow(rows, []any{&needsLock, &statement}, func() error {
		if needsLock {
			relationTransfers = append(relationTransfers, statement)
		} else {
			otherTransfers = append(otherTransfers, statement)
		}
		return nil
	}); err != nil {
		return err
	}
	for _, statement := range append(relationTransfers, script+strings.Join(otherTransfers, ";")) {
		if err := executeDDL(ctx, admin, statement); err != nil {
			return err
		}
	}
	return nil
}

// executeDDL runs sql in one transaction, which the event triggers ignore. The commit waits for no standby.
func executeDDL(ctx context.Context, conn *pgx.Conn, sql string) error {
	return fence.ExecuteDDL(ctx, conn, "SET LOCAL cellshift.is_installing = on; SET LOCAL synchronous_commit = local;"+sql)
}
