package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestLoopCallsTheFlushFunctionDuringBulkWork(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	settings, err := ReadWALSettings(t.Context(), pgtest.Connect(t, database.AdminDSN))
	require.NoError(t, err)
	require.False(t, settings.GetFlushesFileSystem())
	pgtest.Exec(t, database.AdminDSN, `CREATE SCHEMA cellshift_admin; CREATE TABLE flush_call ();
		CREATE FUNCTION cellshift_admin.`+FlushFunction+`() RETURNS void LANGUAGE sql AS 'INSERT INTO public.flush_call DEFAULT VALUES'`)

	throttle, conn := New(nil, NewCellLimiter("cell-1", openPool(t, database.AdminDSN), 24)), pgtest.Connect(t, database.AdminDSN)
	require.Eventually(t, func() bool {
		var callCount int
		return throttle.Pace(t.Context(), burstBytes) == nil && conn.QueryRow(t.Context(), "SELECT count(*) FROM flush_call").Scan(&callCount) == nil && callCount >= 3
	}, time.Minute, 20*time.Millisecond)
}
