package move_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// At 1 kB/s the only chunk of the table would hold its locks for two hours.
func TestThrottledChunkYieldsToAMigration(t *testing.T) {
	t.Parallel()
	for name, cellNumber := range map[string]int{"source": 1, "target": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.WithSingleNodes())
			cluster.ExecOnCells(`CREATE TABLE organizations (id int PRIMARY KEY);
				CREATE TABLE files (id int PRIMARY KEY, organization_id int NOT NULL, content text)`)
			pgtest.Exec(t, cluster.GetAdminDSN(1), `INSERT INTO organizations VALUES (1);
				INSERT INTO files SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 8000) id`)
			cluster.RegisterCells("root: {table: public.organizations, key: id}\ndefault_columns: [organization_id]\n")
			cluster.MustRun("move", "start", "1", "--to", "cell-2", "--max-rate", "1KB")
			cluster.WaitUntil(func(context.Context) error {
				if !pgtest.QueryValue[bool](t, cluster.GetAdminDSN(2), `SELECT EXISTS (SELECT FROM pg_stat_progress_copy WHERE relid = 'files'::regclass)`) {
					return errors.New("no COPY into files is running")
				}
				return nil
			})

			const migration = `SET lock_timeout = '30s'; ALTER TABLE files ADD name text`
			pgtest.Exec(t, cluster.GetAdminDSN(cellNumber), migration)
			pgtest.Exec(t, cluster.GetAdminDSN(3-cellNumber), migration)
			cluster.MustRun("move", "limits", "1", "--max-rate", "1GB")
			cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
			require.Equal(t, 8000, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), `SELECT count(*) FROM files`))
		})
	}
}
