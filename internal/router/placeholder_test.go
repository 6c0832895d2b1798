package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

func TestPlaceholderOfDeallocateNeverRuns(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	_, err := conn.PgConn().Prepare(f.ctx, "a", incrementSQL, nil)
	require.NoError(t, err)
	for _, sql := range []string{"EXECUTE a", "BEGIN; EXECUTE a", "BEGIN; SAVEPOINT s; EXECUTE a", "DO 'BEGIN EXECUTE ''EXECUTE a''; END'"} {
		require.Error(t, f.trySQL(conn, sql+"; DEALLOCATE a; COMMIT"), sql)
		f.executeSQL(conn, "ROLLBACK")
		f.requireCode(pgerrcode.InvalidSQLStatementName, f.trySQL(conn, "EXECUTE a"))
	}
	require.NoError(t, conn.PgConn().ExecPrepared(f.ctx, "a", nil, nil, nil).Read().Err)
	require.Equal(t, "1", f.queryText(conn, counterSQL))
}
