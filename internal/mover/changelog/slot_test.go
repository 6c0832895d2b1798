package changelog_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/mover/changelog"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestConcurrentCallsOfEnsureSlotReturnOneNewIncarnation(t *testing.T) {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE SCHEMA cellshift;
		CREATE TABLE cellshift.log_position (singleton boolean PRIMARY KEY DEFAULT true, incarnation text NOT NULL, timeline text NOT NULL, acknowledged_lsn pg_lsn NOT NULL)`)
	conns := make([]*pgx.Conn, 8)
	for index := range conns {
		conns[index] = pgtest.Connect(t, dsn)
	}
	var previous changelog.Incarnation
	for range 10 {
		incarnations := make([]changelog.Incarnation, len(conns))
		var group errgroup.Group
		for index, conn := range conns {
			group.Go(func() (err error) {
				incarnations[index], err = changelog.EnsureSlot(t.Context(), conn)
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.Len(t, slices.Compact(incarnations), 1)
		require.NotEqual(t, previous, incarnations[0])
		previous = incarnations[0]
		require.NoError(t, changelog.DropIdleSlot(t.Context(), conns[0]))
	}
}
