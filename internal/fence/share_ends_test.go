package fence_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/catalog"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/idrange/idrangetest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	ticketTable      = "CREATE TABLE ticket (id serial PRIMARY KEY, org_id bigint);"
	ticketInsert     = "INSERT INTO ticket (org_id) VALUES (1)"
	reachShareEndSQL = "SELECT setval(sequence_name, last_value) FROM cellshift.sequence_share"
)

// shareFixture is a cell whose share of the sequence of table ticket is followed by another cell's.
type shareFixture struct {
	*fixture
	store *idrangetest.Store
}

func newShareFixture(t *testing.T, tables string) shareFixture {
	f := shareFixture{newFixture(t, tables, ""), &idrangetest.Store{}}
	require.NoError(t, f.assignShares("cell-1"))
	require.NoError(t, shareFixture{newFixture(t, tables, ""), f.store}.assignShares("cell-2"))
	return f
}

func (f shareFixture) assignShares(name domain.CellName) error {
	return idrange.AssignShares(f.ctx, f.store, name, map[domain.CellName]domain.DSN{name: f.AdminDSN}, f.schema)
}

func (f shareFixture) requireExceededShare(sql string) {
	f.t.Helper()
	_, err := f.app.Exec(f.ctx, sql)
	require.True(f.t, pg.HasCode(err, pgerrcode.SequenceGeneratorLimitExceeded), "%s: %v", sql, err)
}

func (f shareFixture) hasLowReserve() bool {
	isLow, err := idrange.HasLowReserve(f.ctx, f.admin)
	require.NoError(f.t, err)
	return isLow
}

func TestInsertPastShareIsRefusedUntilNextGrant(t *testing.T) {
	t.Parallel()
	for name, tables := range map[string]string{
		"integer":     ticketTable,
		"descending":  "CREATE TABLE ticket (id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -3) PRIMARY KEY, org_id bigint)",
		"transformed": "CREATE SEQUENCE number; CREATE TABLE ticket (id text PRIMARY KEY DEFAULT 'T-' || nextval('number'), org_id bigint)",
		"partitioned": `CREATE TABLE ticket (id smallserial PRIMARY KEY, org_id bigint) PARTITION BY HASH (id);
			CREATE TABLE ticket_0 PARTITION OF ticket FOR VALUES WITH (MODULUS 1, REMAINDER 0)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShareFixture(t, tables)
			oldSnapshot := pgtest.Connect(t, f.AppDSN)
			f.execute(oldSnapshot, ticketInsert)
			f.execute(oldSnapshot, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM ticket")
			require.False(t, f.hasLowReserve())

			f.execute(f.admin, reachShareEndSQL)
			require.True(t, f.hasLowReserve())
			f.requireExceededShare(ticketInsert)
			f.execute(f.app, "UPDATE ticket SET org_id = 2")

			require.NoError(t, f.assignShares("cell-1"))
			require.False(t, f.hasLowReserve())
			f.execute(f.app, ticketInsert)
			f.execute(oldSnapshot, ticketInsert+"; COMMIT")
		})
	}
}

func TestOpenTransactionInsertsAfterShareIsReplaced(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.admin, "SELECT setval(sequence_name, last_value - 10) FROM cellshift.sequence_share")
	f.execute(f.app, "BEGIN ISOLATION LEVEL REPEATABLE READ;"+ticketInsert+";"+ticketInsert)
	require.NoError(t, f.assignShares("cell-1"))
	f.execute(f.app, ticketInsert+"; COMMIT")
}

func TestGrantWaitsForTransactionThatHasExceededShare(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.admin, reachShareEndSQL)
	f.execute(f.app, "BEGIN; SELECT nextval('ticket_id_seq')")
	require.True(t, pg.HasCode(f.assignShares("cell-1"), pgerrcode.LockNotAvailable))
	f.requireExceededShare("INSERT INTO ticket VALUES (currval('ticket_id_seq'), 1)")
}

func TestMigrationOfSequenceCanInsert(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.app, "ALTER SEQUENCE ticket_id_seq RESTART 1000000000;"+ticketInsert)
	f.execute(f.app, "TRUNCATE ticket RESTART IDENTITY;"+ticketInsert+"; DELETE FROM ticket")
	f.execute(f.app, "DROP SEQUENCE ticket_id_seq CASCADE; INSERT INTO ticket VALUES (1, 1)")
}

func TestSequenceWithoutUnusedRangeIsNotRefused(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.app, "SELECT setval('ticket_id_seq', 2147483640)")
	require.NoError(t, f.assignShares("cell-1"))
	require.False(t, f.hasLowReserve())
	f.execute(f.app, ticketInsert)
}

func TestGrantIsNoSchemaChange(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	expected, err := catalog.ReadDigest(f.ctx, f.admin)
	require.NoError(t, err)
	f.execute(f.admin, reachShareEndSQL)
	require.NoError(t, f.assignShares("cell-1"))
	actual, err := catalog.ReadDigest(f.ctx, f.admin)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// countForeignIDsSQL counts the tickets whose ID is outside the cell's share.
const countForeignIDsSQL = "SELECT count(*) FROM ticket, cellshift.sequence_share WHERE id NOT BETWEEN SYMMETRIC first_value AND last_value"

func TestInsertAfterSequenceResetGetsUnusedIDOfShare(t *testing.T) {
	t.Parallel()
	for name, tables := range map[string]string{
		"integer":    ticketTable,
		"descending": "CREATE TABLE ticket (id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -3 MAXVALUE 100 CACHE 5) PRIMARY KEY, org_id bigint)",
		"partitioned": `CREATE TABLE ticket (id smallserial PRIMARY KEY, org_id bigint) PARTITION BY HASH (id);
			CREATE TABLE ticket_0 PARTITION OF ticket FOR VALUES WITH (MODULUS 1, REMAINDER 0)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShareFixture(t, tables)
			for _, resetSQL := range []string{
				"SELECT setval('ticket_id_seq', 7)", "SELECT setval('ticket_id_seq', 7, false)", "ALTER SEQUENCE ticket_id_seq RESTART", "TRUNCATE ticket RESTART IDENTITY",
			} {
				f.execute(f.app, "DELETE FROM ticket;"+ticketInsert)
				f.execute(f.app, resetSQL+";"+ticketInsert+";"+ticketInsert)
				require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL), resetSQL)
				require.Equal(t, !strings.HasPrefix(resetSQL, "TRUNCATE"), f.hasLowReserve(), resetSQL)
				require.NoError(t, f.assignShares("cell-1"))
			}
		})
	}
}

func TestInsertAfterSequenceResetKeepsCurrval(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.app, "SELECT setval('ticket_id_seq', 7); INSERT INTO ticket VALUES (currval('ticket_id_seq'), 1)")
	require.Equal(t, "7", f.queryText(f.app, "SELECT id FROM ticket"))
}

// After a move, max(id) of the old copy is in the new owner's share.
func TestInsertInDistantShareOfOtherCellIsRefused(t *testing.T) {
	t.Parallel()
	const tables = "CREATE TABLE ticket (id bigserial PRIMARY KEY, org_id bigint)"
	f := newShareFixture(t, tables)
	distant := shareFixture{newFixture(t, tables, ""), f.store}
	require.NoError(t, distant.assignShares("cell-3"))
	require.NoError(t, f.assignShares("cell-1"))
	distantID := distant.queryText(distant.app, "SELECT nextval('ticket_id_seq')")
	f.requireExceededShare("ALTER SEQUENCE ticket_id_seq RESTART " + distantID + ";" + ticketInsert)
	f.requireExceededShare("SELECT setval('ticket_id_seq', " + distantID + ");" + ticketInsert)
	require.True(t, f.hasLowReserve())
	require.NoError(t, f.assignShares("cell-1"))
	f.execute(f.app, ticketInsert)
}

// A failover can keep a grant's setval and lose its commit, as this rollback does.
func TestInsertAfterInterruptedGrantIsAdmitted(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.admin, `SELECT setval(sequence_name, last_value - 10) FROM cellshift.sequence_share;
		ALTER TABLE cellshift.sequence_setting ADD CHECK (false) NOT VALID`)
	require.True(t, pg.HasCode(f.assignShares("cell-1"), pgerrcode.CheckViolation))
	require.Equal(t, "1", f.queryText(f.admin, "SELECT count(*) FROM cellshift.sequence_share WHERE pg_sequence_last_value(sequence_name::regclass) > last_value"))
	f.execute(f.app, ticketInsert)
}

func TestSequenceResetsDoNotEnlargeShares(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	initialSize := f.queryText(f.admin, "SELECT last_value - first_value FROM cellshift.sequence_share")
	for _, resetSQL := range slices.Repeat([]string{"TRUNCATE ticket RESTART IDENTITY;", "ALTER SEQUENCE ticket_id_seq RESTART;"}, 4) {
		f.execute(f.app, resetSQL+ticketInsert)
		require.NoError(t, f.assignShares("cell-1"))
		require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*) FROM cellshift.sequence_share WHERE last_value - first_value > "+initialSize))
	}
}

func TestReloadThatExceedsShareSucceedsAfterNextGrant(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, "CREATE TABLE ticket (id smallserial PRIMARY KEY, org_id bigint)")
	rowCount := f.queryText(f.admin, "SELECT (last_value - first_value) * 3 / 2 FROM cellshift.sequence_share")
	reloadSQL := "TRUNCATE ticket RESTART IDENTITY; INSERT INTO ticket (org_id) SELECT 1 FROM generate_series(1, " + rowCount + ")"
	f.requireExceededShare(reloadSQL)
	require.True(t, f.hasLowReserve())
	require.NoError(t, f.assignShares("cell-1"))
	require.False(t, f.hasLowReserve())
	f.execute(f.app, reloadSQL)
	require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL))
}

func TestInsertAfterChangeOfSequenceGetsIDOfShare(t *testing.T) {
	t.Parallel()
	for name, changeSQL := range map[string]string{
		"renamed":  "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq; SELECT setval('issue_id_seq', 7)",
		"identity": "ALTER TABLE ticket ALTER id DROP DEFAULT; DROP SEQUENCE ticket_id_seq; ALTER TABLE ticket ALTER id ADD GENERATED ALWAYS AS IDENTITY",
		"replaced": `ALTER SEQUENCE ticket_id_seq RENAME TO old_id_seq; CREATE SEQUENCE ticket_id_seq OWNED BY ticket.id;
			ALTER TABLE ticket ALTER id SET DEFAULT nextval('ticket_id_seq')`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShareFixture(t, ticketTable)
			f.execute(f.app, strings.Repeat(ticketInsert+";", 5))
			f.execute(f.app, changeSQL+";"+ticketInsert+";"+ticketInsert)
			require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL))
			require.NoError(t, f.assignShares("cell-1"))
			f.execute(f.app, ticketInsert)
		})
	}
}

func TestInsertWithChangedSequenceInShareOfOtherCellIsRefused(t *testing.T) {
	t.Parallel()
	for name, changeSQL := range map[string]string{
		"renamed":  "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq",
		"identity": "DROP SEQUENCE ticket_id_seq CASCADE; ALTER TABLE ticket ALTER id ADD GENERATED ALWAYS AS IDENTITY",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShareFixture(t, ticketTable)
			require.NoError(t, f.assignShares("cell-1"))
			foreignID := f.queryText(f.admin, "SELECT last_value + 5 FROM cellshift.sequence_share")
			f.execute(f.app, changeSQL+"; SELECT setval(pg_get_serial_sequence('ticket', 'id'), "+foreignID+")")
			f.requireExceededShare(ticketInsert)
			require.NoError(t, f.assignShares("cell-1"))
			f.execute(f.app, ticketInsert)
		})
	}
}

func TestOnlyColumnsOwnNewSequenceInheritsShare(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable+"CREATE TABLE label (id smallserial PRIMARY KEY, org_id bigint); ALTER SEQUENCE label_id_seq AS integer")
	f.execute(f.app, `DROP SEQUENCE ticket_id_seq CASCADE; CREATE SEQUENCE counter OWNED BY ticket.id;
		ALTER SEQUENCE label_id_seq OWNED BY ticket.id; ALTER TABLE ticket ALTER id SET DEFAULT nextval('label_id_seq');`+ticketInsert)
	require.Equal(t, "1", f.queryText(f.app, "SELECT nextval('counter')"))
	require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL+" AND sequence_name = 'public.label_id_seq'"))
}

// In a restored dump, the stored OIDs can be those of another table and its sequence.
func TestShareOfOtherOIDScopeIsIgnored(t *testing.T) {
	t.Parallel()
	f := newShareFixture(t, ticketTable)
	f.execute(f.admin, "SELECT cellshift.define_share_ends(replace(cellshift.get_share_ends()::text, cellshift.get_oid_scope(), '1/1')::jsonb)")
	f.execute(f.app, "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq; SELECT setval('issue_id_seq', 7);"+ticketInsert)
	require.Equal(t, "8", f.queryText(f.app, "SELECT id FROM ticket"))
}

func TestReloadSkipsIDsPurgedWhileSequenceWasOutsideShare(t *testing.T) {
	t.Parallel()
	for name, changeSQL := range map[string]string{
		"restarted": "ALTER SEQUENCE ticket_id_seq RESTART",
		"exceeded":  "SELECT setval('ticket_id_seq', 2000000000)",
		"renamed":   "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShareFixture(t, ticketTable)
			f.execute(f.app, strings.Repeat(ticketInsert+";", 5))
			purgedID := f.queryText(f.app, "SELECT max(id) FROM ticket")
			f.execute(f.app, changeSQL)
			f.execute(f.admin, idrange.RecordPurgeSQL+";"+idrange.RecordPurgeSQL)
			f.execute(f.app, "TRUNCATE ticket RESTART IDENTITY;"+ticketInsert)
			require.Equal(t, "1", f.queryText(f.app, "SELECT count(*) FROM ticket WHERE id > "+purgedID))
			require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL))
		})
	}
}
