package fence_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/postgres"
)

// pg_restore loads the schema billing before the schema cellshift.
const invoiceTable = "CREATE SCHEMA billing; CREATE TABLE billing.invoice (id int PRIMARY KEY, org_id bigint); INSERT INTO billing.invoice VALUES (1, 2)"

func (f *fixture) listInvoicesBeforeSeal() string {
	f.t.Helper()
	return f.queryText(f.admin, "ARRAY(SELECT id FROM billing.invoice WHERE "+fence.GetPrecedesSealPredicate("1", "invoice")+" ORDER BY id)")
}

// advanceTransactionID skips 3 * 2^30 transactions, in two steps that each stay below the limit of wraparound.
func (f *fixture) advanceTransactionID(server *postgres.Server) {
	f.t.Helper()
	const stepSize = 3 << 29
	f.execute(f.admin, "ALTER DATABASE template0 ALLOW_CONNECTIONS true")
	for range 2 {
		for _, database := range pgtest.QueryValue[[]string](f.t, f.AdminDSN, "SELECT array_agg(datname::text) FROM pg_database") {
			pgtest.Exec(f.t, server.GetAdminDSN(database), "VACUUM FREEZE")
		}
		currentID := pgtest.QueryValue[uint64](f.t, f.AdminDSN, "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint")
		require.NoError(f.t, server.Stop(f.ctx))
		require.NoError(f.t, server.SetNextTransactionID(f.ctx, (currentID/stepSize+1)*stepSize))
		require.NoError(f.t, server.Start(f.ctx))
	}
	f.admin, f.app = f.connectAdmin(), f.connectApp("")
	require.NoError(f.t, fence.ConfirmServer(f.ctx, f.admin))
}

func TestRowsKeepTheirOrderWithTheSealAcrossWraparound(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off"}})
	f := newFixtureIn(t, server.NewDatabase(t), invoiceTable, "")
	f.advanceTransactionID(server.GetPrimary())
	f.moveAway()
	f.execute(f.app, "INSERT INTO billing.invoice VALUES (2, 2)")
	assert.Equal(t, "{1}", f.listInvoicesBeforeSeal(), "the first row is older than 2^31 transactions")

	f.advanceTransactionID(server.GetPrimary())
	f.execute(f.app, "INSERT INTO billing.invoice VALUES (3, 2)")
	assert.NotRegexp(t, "[23]", f.listInvoicesBeforeSeal(), "the seal is older than 2^31 transactions")
}

func TestRestoredRowDoesNotPrecedeTheSeal(t *testing.T) {
	t.Parallel()
	original := newFixture(t, invoiceTable, "")
	original.moveAway()
	original.execute(original.app, "INSERT INTO billing.invoice VALUES (2, 2)")
	original.execute(original.admin, "DROP TABLE cellshift.seal_transaction CASCADE; UPDATE cellshift.installation SET runtime_digest = ''")
	original.install()
	require.Equal(t, "{1}", original.listInvoicesBeforeSeal(), "an earlier release has sealed the tenant")

	f := original.restoreInto(pgtest.NewDatabase(t))
	f.install()
	require.Equal(t, "{}", f.listInvoicesBeforeSeal())
}
