package links

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
)

func (f *fixture) executeScript(conn *pgx.Conn, script string) {
	require.NoError(f.t, conn.PgConn().Exec(f.t.Context(), script).Close())
}

// runOperations returns the number of operations that conn's transaction has accepted. One that is refused, violates a constraint
// or would wait for a lock is skipped. Histories share a transaction, so no check may be deferred to its commit.
func (f *fixture) runOperations(conn *pgx.Conn, operations []string) (acceptedCount int) {
	if conn.PgConn().TxStatus() == 'I' {
		f.executeScript(conn, "BEGIN")
		defer f.executeScript(conn, "COMMIT")
	}
	for _, operation := range operations {
		err := conn.PgConn().Exec(f.t.Context(), "SAVEPOINT operation; "+operation+"; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; RELEASE operation").Close()
		if err == nil {
			acceptedCount++
			continue
		}
		serverError, isServerError := errors.AsType[*pgconn.PgError](err)
		isSkipped := isServerError && pgerrcode.IsIntegrityConstraintViolation(serverError.Code) ||
			pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.LockNotAvailable, pgerrcode.QueryCanceled)
		require.True(f.t, isSkipped, "%s: %v", operation, err)
		f.executeScript(conn, "ROLLBACK TO operation; RELEASE operation")
	}
	return acceptedCount
}
