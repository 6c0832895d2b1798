package idrange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const renameItemsSQL = `ALTER TABLE items RENAME TO issues; ALTER SEQUENCE items_id_seq RENAME TO issues_id_seq; ALTER INDEX items_pkey RENAME TO issues_pkey;`

func TestSharesStayNarrowUntilEveryCellIsWidened(t *testing.T) {
	t.Parallel()
	const widenSQL = `ALTER TABLE items ALTER id TYPE bigint; ALTER SEQUENCE items_id_seq AS bigint`
	f := newFleet(t, narrowDDL, "a", "b", "c")
	f.assignIDRanges("a", "b", "c")
	f.execSQL("a", widenSQL)
	f.consumeShare("a", "items_id_seq")
	f.execSQL("b", widenSQL)
	f.consumeShare("b", "items_id_seq")
	f.consumeShare("c", "items_id_seq")
	f.requireDisjointIDs("items", 10)

	f.execSQL("c", widenSQL)
	f.assignIDRanges("c")
	f.consumeShare("a", "items_id_seq")
	require.Greater(t, f.consumeShare("a", "items_id_seq"), int64(math.MaxInt32))
	require.NotContains(t, string(f.store.Value), "wider_limits")
}

func TestNewCellReportsValuesAboveLimitOfAnotherCell(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL, "a", "b")
	f.execSQL("a", `ALTER SEQUENCE items_id_seq MAXVALUE 999999999`)
	f.execSQL("b", `ALTER SEQUENCE items_id_seq MINVALUE 1000000000 MAXVALUE 1999999999 START 1000000000 RESTART`)
	listNames := func() []string {
		f.assignIDRanges("a")
		names, err := ListSequencesBeyondCommonLimit(t.Context(), f.store, "b", f.cells["b"], f.loadSchema("b"))
		require.NoError(t, err)
		return names
	}
	require.Equal(t, []string{"public.items_id_seq"}, listNames())

	f.execSQL("a", `ALTER SEQUENCE items_id_seq NO MAXVALUE`)
	f.execSQL("b", `ALTER SEQUENCE items_id_seq NO MAXVALUE`)
	require.Empty(t, listNames())
	f.assignIDRanges("b")
	f.consumeShare("a", "items_id_seq")
	f.consumeShare("b", "items_id_seq")
	f.requireDisjointIDs("items", 10)
}

func TestRenamingCostsOneSmallSharePerCell(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b", "c")
	f.assignIDRanges("a", "b", "c")
	for _, name := range []domain.CellName{"a", "b", "c"} {
		f.execSQL(name, renameItemsSQL)
		f.assignIDRanges(name)
		require.Less(t, f.consumeShare(name, "issues_id_seq"), int64(math.MaxInt32/10))
	}
	f.requireDisjointIDs("issues", 10)
}

func TestRenamingThatReusesTheNameGrantsNoRangeTwice(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b")
	f.assignIDRanges("a", "b")
	f.execSQL("a", renameItemsSQL+narrowDDL)
	f.assignIDRanges("a")
	for range 3 {
		f.consumeShare("a", "issues_id_seq")
		f.consumeShare("b", "items_id_seq")
		f.requireDisjointLimits("issues_id_seq", "items_id_seq")
	}
	f.execSQL("b", renameItemsSQL+narrowDDL)
	f.assignIDRanges("b", "a", "b")
	f.requireDisjointIDs("issues", 10)
	f.requireDisjointIDs("items", 10)
	require.NotContains(t, string(f.store.Value), "former_name")
}

func TestRegisteredCellGetsShareOfNearlyExhaustedSequence(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL+`ALTER SEQUENCE items_id_seq CYCLE`, "a", "b")
	f.execSQL("a", `INSERT INTO items (org_id) VALUES (1); SELECT setval('items_id_seq', 2147000000)`)
	f.assignIDRanges("a", "b")
	for name := range f.cells {
		f.execSQL(name, `ALTER SEQUENCE items_id_seq NO CYCLE`)
	}
	f.assignIDRanges("a", "b")
	f.requireDisjointIDs("items", 10)
}

func TestCheckOrderComparesUndeclaredSequenceThatHasLostItsOrder(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b")
	f.assignIDRanges("a", "b")
	f.prepareMove("a", "b")
	for f.consumeShare("a", "items_id_seq") < math.MaxInt32/4 {
		continue
	}
	source, target := pgtest.Connect(t, f.cells["a"]), pgtest.Connect(t, f.cells["b"])
	require.ErrorIs(t, CheckOrder(t.Context(), source, target, nil), ErrOutOfOrder)
	require.NoError(t, CheckOrder(t.Context(), source, target, tenancy.Patterns{"public.items_*"}))
}

func TestRemapBaseStaysBelowIDsOfShares(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b", "c")
	requireBase := func(expectedBase int64) {
		for name, dsn := range f.registered {
			bases, err := ListIDRangeBases(t.Context(), pgtest.Connect(t, dsn))
			require.NoError(t, err)
			require.Equal(t, expectedBase, bases[Column{tenancy.TableName{Schema: "public", Name: "items"}, "id"}], "cell %s", name)
		}
		f.requireDisjointIDs("items", 10)
	}
	const baseSQL = `SELECT base_value FROM cellshift.sequence_share`
	f.assignIDRanges("a", "b", "c")
	firstBase := f.queryInteger("a", baseSQL)
	requireBase(firstBase)

	require.NoError(t, ReleaseCell(t.Context(), f.store, "c", f.cells["c"]))
	f.assignIDRanges("c")
	require.Greater(t, f.queryInteger("a", baseSQL), firstBase)
	requireBase(firstBase)

	f.store.Value = nil
	f.assignIDRanges("c", "b", "a")
	requireBase(firstBase)

	// The IDs of a further database have no share as their origin.
	f.addDatabase("d", pgtest.NewDatabase(t), narrowDDL+`SELECT setval('items_id_seq', 900000000)`)
	f.assignIDRanges("d")
	require.Greater(t, f.queryInteger("a", baseSQL), int64(900000000))
	requireBase(f.queryInteger("a", baseSQL))
}

func TestForciblyRemovedCellDoesNotKeepSharesNarrow(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b")
	f.assignIDRanges("a", "b")
	delete(f.registered, "b")
	f.execSQL("a", `ALTER TABLE items ALTER id TYPE bigint; ALTER SEQUENCE items_id_seq AS bigint`)
	f.consumeShare("a", "items_id_seq")
	require.Greater(t, f.consumeShare("a", "items_id_seq"), int64(math.MaxInt32))
}
