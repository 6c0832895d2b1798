package cleanup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/movertest"
)

func TestInterruptedClearRecordsKeepsItsProgress(t *testing.T) {
	t.Parallel()
	cell := movertest.NewTarget(t, "INSERT INTO org VALUES (2)")
	const rowCount = 30_000
	cell.ExecAsMover(t, `SELECT cellshift.spool_changes('1', ARRAY(SELECT int4send(generate_series(1, 30000))));
		CREATE SEQUENCE public.deletion_number;
		CREATE FUNCTION public.interrupt_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('public.deletion_number') = 29000 THEN RAISE query_canceled; END IF;
			RETURN OLD;
		END $$;
		CREATE TRIGGER interruption BEFORE DELETE ON cellshift.spooled_change FOR EACH ROW EXECUTE FUNCTION public.interrupt_deletion();
		ALTER TABLE cellshift.spooled_change ENABLE ALWAYS TRIGGER interruption`)
	countRows := func() (spooledCount int) {
		require.NoError(t, cell.Conn.QueryRow(t.Context(), "SELECT count(*) FROM cellshift.spooled_change").Scan(&spooledCount))
		return spooledCount
	}
	require.Equal(t, rowCount, countRows())

	require.Error(t, ClearRecords(t.Context(), cell.Conn, movertest.Lease.Tenant))
	require.Less(t, countRows(), rowCount)
	require.NoError(t, ClearRecords(t.Context(), cell.Conn, movertest.Lease.Tenant))
	require.Zero(t, countRows())
}
