package fence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseOfARoundLocksTheSpoolInTheOrderOfItsWriters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	// The digest of 'b' is below that of 'a', and its version is higher.
	f.execute(f.admin, "SELECT cellshift.spool_changes('1', '{a}'); SELECT cellshift.spool_changes('1', '{b}')")
	releaseSQL := fmt.Sprintf("SELECT cellshift.record_released_round('1', '', 1, '0/0', '%s')", f.queryText(f.admin, "SELECT array_agg(version)::text FROM cellshift.spooled_change"))
	writer, releaser := f.connectMover(), f.connectMover()
	f.execute(writer, "BEGIN; SELECT cellshift.spool_changes('1', '{b}')")
	result := make(chan error, 1)
	go func() { result <- f.try(releaser, releaseSQL) }()
	f.waitUntil(fmt.Sprintf("cardinality(pg_blocking_pids(%d)) > 0", releaser.PgConn().PID()))
	f.execute(writer, "SELECT cellshift.spool_changes('1', '{a}'); COMMIT")
	require.NoError(t, <-result)
	require.Equal(t, "2 2", f.queryText(f.admin, "SELECT (SELECT count(*) FROM cellshift.spooled_change) || ' ' || spooled_count FROM cellshift.source_ledger WHERE tenant = '1'"))
}
