package collisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// A release without the round ledger can have lost rows of a copy that it reports as verified.
func TestUpgradeVerifiesAReadyMoveAgain(t *testing.T) {
	t.Parallel()
	c := startFormat2Release(t, `INSERT INTO proj SELECT g, 1 FROM generate_series(10, 2000) g; INSERT INTO note SELECT id, id FROM proj; ANALYZE proj, note`, true)
	startManualMove(c)
	pgtest.Exec(t, c.GetAdminDSN(2), `SET session_replication_role = replica; SET cellshift.mover = 'on'; DELETE FROM note WHERE id > 1990`)
	upgradeCluster(t, c, func() { pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM note WHERE id = (SELECT min(id) FROM note)`) })
	expected := readRows(t, c.GetAdminDSN(1), "TABLE proj", "TABLE note")
	c.MustRun("move", "cutover", "1")
	require.Equal(t, expected, readRows(t, c.GetAdminDSN(2), "TABLE proj", "TABLE note"))
}
