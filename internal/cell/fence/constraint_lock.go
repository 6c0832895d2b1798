package fence

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// constraintLockSQL takes a lock that names the table and the tenant, and then yields whether another tenant has one for that table.
const constraintLockSQL = `SAVEPOINT constraint_lock; SELECT pg_advisory_xact_lock_shared(@table_key@, @tenant_key@);
	SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND classid = @table_key@::oid AND objid <> @tenant_key@::oid
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`

// LockDeferrableConstraints excludes other tenants' imports from checking the table's deferrable constraints until conn's
// transaction ends, since neither check would see the other's rows. The transfers of one tenant share the lock.
func LockDeferrableConstraints(ctx context.Context, conn *pgx.Conn, tableOID uint32, tenant domain.TenantKey) error {
	script := pg.FormatSQL(constraintLockSQL, pg.Operands{
		"table_key": fmt.Sprintf("hashtext('cellshift deferrable constraints %d')", tableOID), "tenant_key": "hashtext(" + pg.QuoteLiteral(tenant) + ")",
	})
	for {
		results, err := conn.PgConn().Exec(ctx, script).ReadAll()
		if err != nil {
			return err
		}
		if isContended := string(results[len(results)-1].Rows[0][0]) == "t"; !isContended {
			return executeSQL(ctx, conn, "RELEASE constraint_lock")
		}
		if err := executeSQL(ctx, conn, "ROLLBACK TO constraint_lock; RELEASE constraint_lock"); err != nil {
			return err
		}
		// Two imports can see each other's lock, and both yield.
		if err := pg.Sleep(ctx, rand.N(maxPollInterval/4)); err != nil {
			return err
		}
	}
}
