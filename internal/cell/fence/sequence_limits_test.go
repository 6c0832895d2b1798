package fence_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
)

const (
	ticketTable        = "CREATE TABLE ticket (id serial PRIMARY KEY, org_id bigint);"
	ticketInsert       = "INSERT INTO ticket (org_id) VALUES (1)"
	reachIDRangeEndSQL = "SELECT setval(sequence_name, last_value) FROM cellshift.sequence_share"
)

// idRangeFixture is a cell whose share of the sequence of table ticket is followed by another cell's.
type idRangeFixture struct {
	*fixture
	store *idrangetest.Store
}

func newIDRangeFixture(t *testing.T, tables string) idRangeFixture {
	f := idRangeFixture{newFixture(t, tables, ""), &idrangetest.Store{}}
	require.NoError(t, f.assignIDRanges("cell-1"))
	require.NoError(t, idRangeFixture{newFixture(t, tables, ""), f.store}.assignIDRanges("cell-2"))
	return f
}

func (f idRangeFixture) assignIDRanges(name domain.CellName) error {
	return idrange.AssignIDRanges(f.ctx, f.store, name, map[domain.CellName]domain.DSN{name: f.AdminDSN}, f.schema)
}

func (f idRangeFixture) requireExceededIDRange(sql string) {
	f.t.Helper()
	f.requireErrorCode(sql, pgerrcode.SequenceGeneratorLimitExceeded)
}

func (f idRangeFixture) requireErrorCode(sql, expectedCode string) {
	f.t.Helper()
	_, err := f.app.Exec(f.ctx, sql)
	require.True(f.t, pg.HasCode(err, expectedCode), "%s: expected %s, got %v", sql, expectedCode, err)
}

func (f idRangeFixture) excludeIssuedValues() {
	require.NoError(f.t, idrange.ExcludeIssuedValues(f.ctx, "cell-1", f.AdminDSN, f.schema, func(error) {}))
}

func (f idRangeFixture) hasLowReserve() bool {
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
			f := newIDRangeFixture(t, tables)
			oldSnapshot := pgtest.Connect(t, f.AppDSN)
			f.execute(oldSnapshot, ticketInsert)
			f.execute(oldSnapshot, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM ticket")
			require.False(t, f.hasLowReserve())

			f.execute(f.admin, reachIDRangeEndSQL)
			require.True(t, f.hasLowReserve())
			f.requireExceededIDRange(ticketInsert)
			f.execute(f.app, "UPDATE ticket SET org_id = 2")

			require.NoError(t, f.assignIDRanges("cell-1"))
			require.False(t, f.hasLowReserve())
			f.execute(f.app, ticketInsert)
			f.execute(oldSnapshot, ticketInsert+"; COMMIT")
		})
	}
}

func TestOldSnapshotInsertsAfterShareIsReplaced(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	f.execute(f.admin, reachIDRangeEndSQL)
	f.execute(f.app, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM ticket")
	require.NoError(t, f.assignIDRanges("cell-1"))
	f.execute(f.app, ticketInsert+"; COMMIT")
}

func TestMigrationOfSequenceCanInsert(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	f.execute(f.app, "ALTER SEQUENCE ticket_id_seq NO MAXVALUE RESTART 1000000000;"+ticketInsert)
	require.True(t, f.hasLowReserve())
	f.execute(f.app, "TRUNCATE ticket RESTART IDENTITY;"+ticketInsert+"; DELETE FROM ticket")
	f.execute(f.app, "DROP SEQUENCE ticket_id_seq CASCADE; INSERT INTO ticket VALUES (1, 1)")
}

func TestSequenceWithoutUnusedRangeIsNotRefused(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	f.execute(f.app, "ALTER SEQUENCE ticket_id_seq NO MAXVALUE RESTART 2147483640")
	require.NoError(t, f.assignIDRanges("cell-1"))
	require.False(t, f.hasLowReserve())
	f.execute(f.app, ticketInsert)
}

func TestGrantIsNoSchemaChange(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	expected, err := catalog.ReadDigest(f.ctx, f.admin)
	require.NoError(t, err)
	f.execute(f.admin, reachIDRangeEndSQL)
	require.NoError(t, f.assignIDRanges("cell-1"))
	actual, err := catalog.ReadDigest(f.ctx, f.admin)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// countForeignIDsSQL counts the tickets whose ID is outside the cell's share.
const countForeignIDsSQL = "SELECT count(*) FROM ticket, cellshift.sequence_share WHERE id NOT BETWEEN SYMMETRIC first_value AND last_value"

func TestSequenceResetStaysInShare(t *testing.T) {
	t.Parallel()
	for name, tables := range map[string]string{
		"integer":    ticketTable,
		"descending": "CREATE TABLE ticket (id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -3 MAXVALUE 100 CACHE 5) PRIMARY KEY, org_id bigint)",
		"partitioned": `CREATE TABLE ticket (id smallserial PRIMARY KEY, org_id bigint) PARTITION BY HASH (id);
			CREATE TABLE ticket_0 PARTITION OF ticket FOR VALUES WITH (MODULUS 1, REMAINDER 0)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newIDRangeFixture(t, tables)
			f.requireErrorCode("SELECT setval('ticket_id_seq', 7)", pgerrcode.NumericValueOutOfRange)
			f.requireErrorCode("ALTER SEQUENCE ticket_id_seq RESTART 7", pgerrcode.InvalidParameterValue)
			for _, resetSQL := range []string{"ALTER SEQUENCE ticket_id_seq RESTART", "TRUNCATE ticket RESTART IDENTITY"} {
				f.execute(f.app, ticketInsert+"; DELETE FROM ticket")
				f.execute(f.app, resetSQL+";"+ticketInsert+";"+ticketInsert)
				require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL), resetSQL)
				require.False(t, f.hasLowReserve(), resetSQL)
			}
		})
	}
}

// After a move, max(id) of the old copy is in the new owner's share.
func TestInsertInDistantShareOfOtherCellIsRefused(t *testing.T) {
	t.Parallel()
	const tables = "CREATE TABLE ticket (id bigserial PRIMARY KEY, org_id bigint)"
	f := newIDRangeFixture(t, tables)
	distant := idRangeFixture{newFixture(t, tables, ""), f.store}
	require.NoError(t, distant.assignIDRanges("cell-3"))
	require.NoError(t, f.assignIDRanges("cell-1"))
	distantID := distant.queryText(distant.app, "SELECT nextval('ticket_id_seq')")
	f.requireErrorCode("ALTER SEQUENCE ticket_id_seq RESTART "+distantID, pgerrcode.InvalidParameterValue)
	f.requireErrorCode("SELECT setval('ticket_id_seq', "+distantID+")", pgerrcode.NumericValueOutOfRange)
	f.execute(f.app, ticketInsert)
}

func TestInterruptedGrantLeavesOldShare(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	f.execute(f.admin, `SELECT setval(sequence_name, last_value - 10) FROM cellshift.sequence_share;
		ALTER TABLE cellshift.sequence_column ADD CHECK (false) NOT VALID`)
	require.True(t, pg.HasCode(f.assignIDRanges("cell-1"), pgerrcode.CheckViolation))
	f.execute(f.app, ticketInsert)
	require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL))
}

func TestSequenceResetsDoNotEnlargeShares(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable)
	initialSize := f.queryText(f.admin, "SELECT last_value - first_value FROM cellshift.sequence_share")
	for _, resetSQL := range slices.Repeat([]string{"TRUNCATE ticket RESTART IDENTITY;", "ALTER SEQUENCE ticket_id_seq RESTART;"}, 4) {
		f.execute(f.app, "DELETE FROM ticket;"+resetSQL+ticketInsert)
		require.NoError(t, f.assignIDRanges("cell-1"))
		require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*) FROM cellshift.sequence_share WHERE last_value - first_value > "+initialSize))
	}
}

func TestInsertAfterChangeOfSequenceGetsIDOfShare(t *testing.T) {
	t.Parallel()
	for name, changeSQL := range map[string]string{
		"renamed":  "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq",
		"identity": "ALTER TABLE ticket ALTER id DROP DEFAULT; DROP SEQUENCE ticket_id_seq; ALTER TABLE ticket ALTER id ADD GENERATED ALWAYS AS IDENTITY",
		"used": `DROP SEQUENCE ticket_id_seq CASCADE; CREATE SEQUENCE number; SELECT setval('number', 7);
			ALTER TABLE ticket ALTER id SET DEFAULT nextval('number')`,
		"restored from another cell": `DROP SEQUENCE ticket_id_seq CASCADE; CREATE SEQUENCE ticket_id_seq AS integer MINVALUE 90000000 MAXVALUE 99000000;
			ALTER TABLE ticket ALTER id SET DEFAULT nextval('ticket_id_seq')`,
		"replaced": `ALTER SEQUENCE ticket_id_seq RENAME TO old_id_seq; CREATE SEQUENCE ticket_id_seq OWNED BY ticket.id;
			ALTER TABLE ticket ALTER id SET DEFAULT nextval('ticket_id_seq')`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newIDRangeFixture(t, ticketTable)
			f.execute(f.app, strings.Repeat(ticketInsert+";", 5))
			f.execute(f.app, changeSQL+";"+ticketInsert+";"+ticketInsert)
			require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL))
			require.NoError(t, f.assignIDRanges("cell-1"))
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
			f := newIDRangeFixture(t, ticketTable)
			require.NoError(t, f.assignIDRanges("cell-1"))
			foreignID := f.queryText(f.admin, "SELECT last_value + 5 FROM cellshift.sequence_share")
			f.execute(f.app, changeSQL)
			f.requireErrorCode("SELECT setval(pg_get_serial_sequence('ticket', 'id'), "+foreignID+")", pgerrcode.NumericValueOutOfRange)
			require.NoError(t, f.assignIDRanges("cell-1"))
			f.execute(f.app, ticketInsert)
		})
	}
}

func TestOnlyColumnsOwnNewSequenceInheritsShare(t *testing.T) {
	t.Parallel()
	f := newIDRangeFixture(t, ticketTable+"CREATE TABLE label (id smallserial PRIMARY KEY, org_id bigint); ALTER SEQUENCE label_id_seq AS integer")
	f.execute(f.app, `DROP SEQUENCE ticket_id_seq CASCADE; CREATE SEQUENCE counter OWNED BY ticket.id; SET cellshift.highest_id = 0;
		ALTER SEQUENCE label_id_seq OWNED BY ticket.id; ALTER TABLE ticket ALTER id SET DEFAULT nextval('label_id_seq');`+ticketInsert)
	require.Equal(t, "1", f.queryText(f.app, "SELECT nextval('counter')"))
	require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL+" AND sequence_name = 'public.label_id_seq'"))
}

func TestNewSequencesOfTwoCellsHaveDisjointLimits(t *testing.T) {
	t.Parallel()
	first := idRangeFixture{newFixture(t, ticketTable, "sequences: {public.number: key}"), &idrangetest.Store{}}
	second := idRangeFixture{newFixture(t, ticketTable, "sequences: {public.number: key}"), first.store}
	require.NoError(t, first.assignIDRanges("cell-1"))
	require.NoError(t, second.assignIDRanges("cell-2"))
	for _, f := range []idRangeFixture{first, second} {
		f.execute(f.app, "CREATE TABLE label (id serial PRIMARY KEY, org_id bigint); CREATE SEQUENCE number")
	}
	for _, name := range []string{"label_id_seq", "number"} {
		foreignID := second.queryText(second.app, "SELECT nextval('"+name+"')")
		first.execute(first.app, "SELECT setval('"+name+"', "+foreignID+" - 1)")
		first.requireExceededIDRange("SELECT nextval('" + name + "')")
		second.requireErrorCode("SELECT setval('"+name+"', "+foreignID+" - 1)", pgerrcode.NumericValueOutOfRange)
	}
	require.True(t, first.hasLowReserve())
}

func TestResetCannotRepeatPurgedIDs(t *testing.T) {
	t.Parallel()
	for name, changeSQL := range map[string]string{
		"unchanged": "",
		"restarted": "ALTER SEQUENCE ticket_id_seq RESTART",
		"renamed":   "ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newIDRangeFixture(t, ticketTable)
			f.execute(f.app, strings.Repeat(ticketInsert+";", 5))
			purgedID := f.queryText(f.app, "SELECT max(id) FROM ticket")
			f.execute(f.app, changeSQL)
			f.excludeIssuedValues()
			f.excludeIssuedValues()
			f.requireErrorCode("SELECT setval(pg_get_serial_sequence('ticket', 'id'), "+purgedID+", false)", pgerrcode.NumericValueOutOfRange)
			f.execute(f.app, "TRUNCATE ticket RESTART IDENTITY;"+ticketInsert)
			require.Equal(t, "1", f.queryText(f.app, "SELECT count(*) FROM ticket WHERE id > "+purgedID))
			require.Equal(t, "0", f.queryText(f.admin, countForeignIDsSQL))
		})
	}
}
