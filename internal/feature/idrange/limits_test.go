package idrange

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func (f *fleet) readOptions(name domain.CellName, sequenceName string) string {
	return pgtest.QueryValue[string](f.t, f.cells[name],
		`SELECT format('MINVALUE %s MAXVALUE %s START %s', seqmin, seqmax, seqstart) FROM pg_sequence WHERE seqrelid = $1::regclass`, sequenceName)
}

func TestReleaseCellRestoresDeclaredLimits(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ migrationSQL, sequenceName, expectedOptions string }{
		"unchanged": {"", "items_id_seq", "MINVALUE 5 MAXVALUE 2147483647 START 7"},
		"renamed":   {renameSequenceSQL, "old_id_seq", "MINVALUE 5 MAXVALUE 2147483647 START 7"},
		"widened":   {"ALTER SEQUENCE items_id_seq AS bigint", "items_id_seq", fmt.Sprintf("MINVALUE 5 MAXVALUE %d START 7", int64(math.MaxInt64))},
		"narrowed":  {"ALTER SEQUENCE items_id_seq MAXVALUE 2000000000", "items_id_seq", "MINVALUE 5 MAXVALUE 2000000000 START 7"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, narrowDDL+"ALTER SEQUENCE items_id_seq MINVALUE 5 START 7 RESTART", "a", "b")
			f.assignIDRanges("b", "a")
			f.execSQL("b", testCase.migrationSQL)
			f.prepareMove("a", "b")
			require.NotEqual(t, testCase.expectedOptions, f.readOptions("b", testCase.sequenceName))
			require.NoError(t, ReleaseCell(t.Context(), f.store, "b", f.cells["b"]))
			require.Equal(t, testCase.expectedOptions, f.readOptions("b", testCase.sequenceName))
		})
	}
}

func TestCellFromSchemaDumpGetsOwnShareAndDeclaredLimits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL+"ALTER SEQUENCE items_id_seq MAXVALUE 2000000000", "a", "b")
	expectedOptions := f.readOptions("a", "items_id_seq")
	f.assignIDRanges("a")
	dumpedOptions := f.readOptions("a", "items_id_seq")
	f.execSQL("b", "ALTER SEQUENCE items_id_seq RESTART "+dumpedOptions)
	f.assignIDRanges("b")
	f.requireDisjointIDs("items", 100)
	require.Equal(t, dumpedOptions, f.readOptions("a", "items_id_seq"), "the share of cell a was replaced")
	require.NoError(t, ReleaseCell(t.Context(), f.store, "b", f.cells["b"]))
	require.Equal(t, expectedOptions, f.readOptions("b", "items_id_seq"))
}

func TestSequenceThatNeedsNoShareGetsDeclaredLimits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL+"CREATE TABLE plans (id bigint)", "a")
	expectedOptions := f.readOptions("a", "items_id_seq")
	f.assignIDRanges("a")
	f.execSQL("a", `ALTER TABLE items ALTER id DROP DEFAULT;
		ALTER SEQUENCE items_id_seq OWNED BY plans.id; ALTER TABLE plans ALTER id SET DEFAULT nextval('items_id_seq')`)
	f.assignIDRanges("a")
	require.Equal(t, expectedOptions, f.readOptions("a", "items_id_seq"))
}

// Format version 5 stored a share without limits.
func TestShareWithoutLimitsGetsThemAndKeepsItsPosition(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL, "a")
	f.assignIDRanges("a")
	expectedOptions, id := f.readOptions("a", "items_id_seq"), f.insertRow("a", "items")
	f.execSQL("a", "SELECT cellshift.restore_declared_limits('items_id_seq')")
	f.assignIDRanges("a")
	require.Equal(t, expectedOptions, f.readOptions("a", "items_id_seq"))
	require.Equal(t, id+1, f.insertRow("a", "items"))
}

func TestMoveDoesNotPassLimitOfUndeclaredIntegerColumn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, `CREATE TABLE events (id bigserial PRIMARY KEY, org_id bigint); CREATE TABLE links (org_id bigint, subject_id int);
		SELECT setval('events_id_seq', 1950000000)`, "a", "b")
	f.assignIDRanges("b", "a")
	source, target := domain.CellName("a"), domain.CellName("b")
	var err error
	for moveCount := 0; err == nil; moveCount++ {
		require.Less(t, moveCount, 100)
		err = PrepareMove(t.Context(), f.store, source, target, f.registered, f.loadSchema(source))
		source, target = target, source
	}
	require.ErrorIs(t, err, ErrUndeclaredOrder)
	require.Less(t, max(f.insertRow("a", "events"), f.insertRow("b", "events")), int64(math.MaxInt32))
	names, err := ListUnorderedSequences(t.Context(), pgtest.Connect(t, f.cells["a"]))
	require.NoError(t, err)
	require.Equal(t, []string{"public.events_id_seq"}, names)
}

func TestNewCellReportsShareBeyondUndeclaredIntegerColumn(t *testing.T) {
	t.Parallel()
	for position, expectedNames := range map[string][]string{"1000000000": nil, "2050000000": nil, "2146000000": {"public.events_id_seq"}, "3000000000": nil} {
		f := newFleet(t, "CREATE TABLE events (id bigserial PRIMARY KEY, org_id bigint); CREATE TABLE links (org_id bigint, subject_id int)", "a", "b")
		f.execSQL("a", "SELECT setval('events_id_seq', "+position+")")
		names, err := ListOverflowingSequences(t.Context(), f.store, "a", f.cells["a"], f.loadSchema("a"))
		require.NoError(t, err)
		require.Equal(t, expectedNames, names, "position %s", position)

		// The empty cell's share either fits, or follows one that is beyond the limit already.
		f.assignIDRanges("a")
		names, err = ListOverflowingSequences(t.Context(), f.store, "b", f.cells["b"], f.loadSchema("b"))
		require.NoError(t, err)
		require.Empty(t, names, "position %s", position)
	}
}

func TestGrantsUseUpRangeOfUndeclaredIntegerColumn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "CREATE TABLE events (id bigserial PRIMARY KEY, org_id bigint); CREATE TABLE links (org_id bigint, subject_id int)", "a", "b")
	f.execSQL("a", "SELECT setval('events_id_seq', 2120000000)")
	f.assignIDRanges("a", "b")
	require.Greater(t, f.insertRow("b", "events"), int64(2120000000))
	var lastFittingID int64
	for f.insertRow("a", "events") <= math.MaxInt32 {
		lastFittingID = f.queryInteger("a", "SELECT setval('events_id_seq', last_value) FROM cellshift.sequence_share")
		f.assignIDRanges("a")
	}
	require.Greater(t, lastFittingID, int64(math.MaxInt32-math.MaxInt32/1000))
}

func TestRolledBackReloadEnlargesShare(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "CREATE TABLE events (id smallserial PRIMARY KEY, org_id bigint)", "a", "b")
	f.assignIDRanges("a", "b")
	conn := pgtest.Connect(t, f.cells["a"])
	var meter DemandMeter
	reloadTable := func(rowCount, reloadCount int) (err error) {
		for range reloadCount {
			_, err = conn.Exec(t.Context(), fmt.Sprintf("TRUNCATE events RESTART IDENTITY; INSERT INTO events (org_id) SELECT 1 FROM generate_series(1, %d)", rowCount))
		}
		_, flushErr := conn.Exec(t.Context(), "SELECT pg_stat_force_next_flush()")
		require.NoError(t, flushErr)
		_, recordErr := meter.RecordDemand(t.Context(), conn)
		require.NoError(t, recordErr)
		f.assignIDRanges("a")
		return err
	}
	options := f.readOptions("a", "events_id_seq")
	for range 5 {
		require.NoError(t, reloadTable(50, 1))
	}
	require.Equal(t, options, f.readOptions("a", "events_id_seq"))

	require.ErrorContains(t, reloadTable(200, 1), "reached maximum value")
	require.NoError(t, reloadTable(200, 1))

	// These reloads draw more values between two polls than the largest share has.
	require.NoError(t, reloadTable(150, 40))
	options = f.readOptions("a", "events_id_seq")
	require.NoError(t, reloadTable(150, 40))
	require.Equal(t, options, f.readOptions("a", "events_id_seq"))
}
