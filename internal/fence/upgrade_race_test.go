package fence_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestTenantRegisteredDuringAnUpgradeIsFenced(t *testing.T) {
	for run := range 5 {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			database := pgtest.NewDatabase(t)
			file, err := os.Open("testdata/format_1.sql.gz")
			require.NoError(t, err)
			defer func() { _ = file.Close() }()
			reader, err := gzip.NewReader(file)
			require.NoError(t, err)
			script, err := io.ReadAll(reader)
			require.NoError(t, err)
			pgtest.Exec(t, database.AdminDSN, string(script)+`; INSERT INTO cellshift.installation (format_version, runtime_digest) VALUES (1, 'earlier')`)
			f := &fixture{Database: database, t: t, ctx: t.Context(), app: pgtest.Connect(t, database.AppDSN)}
			f.execute(f.app, defaultTables)
			f.admin = f.connectAdmin()
			require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1}}))
			f.config, err = tenancy.Parse([]byte(defaultTenancy))
			require.NoError(t, err)
			schema, installer, controller := f.loadSchema(), f.connectAdmin(), f.connectAdmin()
			installed := make(chan error, 1)
			go func() { installed <- fence.Install(f.ctx, installer, schema, "cell-1") }()
			// The upgrade holds the installation's lock and the filter's.
			f.waitUntil(fmt.Sprintf("SELECT count(*) > 0 FROM pg_locks WHERE objid::bigint = hashtextextended('filter', 4) & 4294967295 AND pid = %d", installer.PgConn().PID()))
			registration := []fence.Status{{Tenant: "3", State: fence.StateForeign, Epoch: 1, Owner: "cell-2"}}
			if err := fence.Register(f.ctx, controller, registration); err != nil {
				require.NoError(t, fence.Register(f.ctx, controller, registration), "retry after %v", err)
			}
			require.NoError(t, <-installed)
			require.NoError(t, fence.CheckInstalled(f.ctx, f.admin, schema))

			f.requireRefused(fence.StateForeign, "INSERT INTO org VALUES (3)")
		})
	}
}
