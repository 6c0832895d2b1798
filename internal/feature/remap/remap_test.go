package remap

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

var itemID = columnID{tenancy.TableName{Schema: "public", Name: "items"}, "id"}

func loadGraph(t *testing.T, database pgtest.Database, ddl, rules string) columnGraph {
	pgtest.Exec(t, database.AdminDSN, `CREATE TABLE orgs (id int PRIMARY KEY);
		CREATE TABLE items (id int PRIMARY KEY, org int); CREATE TABLE others (id int PRIMARY KEY, org int);`+ddl)
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {" + rules + "}"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), pgtest.Connect(t, database.AdminDSN), config)
	require.NoError(t, err)
	return newColumnGraph(schema)
}

func TestUnshiftableReferencesAreRefused(t *testing.T) {
	t.Parallel()
	for expected, testCase := range map[string]struct{ ddl, rules string }{
		"shared table":          {`CREATE TABLE t (id int PRIMARY KEY, item int REFERENCES items)`, `t: {kind: shared, immutable: true}`},
		"is a generated column": {`CREATE TABLE t (org int, n int, item int GENERATED ALWAYS AS (n) STORED REFERENCES items)`, ``},
		"also public.items.id":  {`CREATE TABLE t (org int, item int REFERENCES items REFERENCES others)`, ``},
		"polymorphic":           {`CREATE TABLE t (kind text, item int, PRIMARY KEY (item, kind))`, `t: {any_of: [{parent: {column: item, table: items}, when: {kind: Item}}]}`},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			_, err := loadGraph(t, pgtest.NewDatabase(t), testCase.ddl, testCase.rules).buildMapping(map[columnID]shift{
				itemID: {1, 10, 100}, {tenancy.TableName{Schema: "public", Name: "others"}, "id"}: {1, 10, 200},
			})
			require.ErrorIs(t, err, ErrImpossible)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestMappingPreservesOrderAndInverts(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	graph := loadGraph(t, database, "", "")
	column := graph.schema.GetTable(itemID.table).Key[0]
	forward := shift{5, 10, 100}
	sourceIDs, targetIDs := []int32{math.MinInt32, 4, 5, 10, 111, math.MaxInt32}, []int32{math.MinInt32, 4, 105, 110, 111, math.MaxInt32}
	evaluate := func(expression string, ids []int32) (results []int32, err error) {
		err = pgtest.Connect(t, database.AdminDSN).QueryRow(t.Context(), `SELECT array_agg(`+expression+`) FROM unnest($1::int[]) t(id)`, ids).Scan(&results)
		return results, err
	}
	for _, applied := range []shift{forward, forward.invert()} {
		mapping, err := graph.buildMapping(map[columnID]shift{itemID: applied})
		require.NoError(t, err)
		actual, err := evaluate(mapping.GetTargetSQL(itemID.table, column, "t"), sourceIDs)
		require.NoError(t, err)
		require.Equal(t, targetIDs, actual)
		require.True(t, slices.IsSorted(actual))
		actual, err = evaluate(mapping.GetSourceSQL(itemID.table, column, "t"), targetIDs)
		require.NoError(t, err)
		require.Equal(t, sourceIDs, actual)
		for index, id := range sourceIDs {
			require.Equal(t, fmt.Sprint(targetIDs[index]), mapping.MapValue(itemID.table, column, fmt.Sprint(id)))
		}
		_, err = evaluate(mapping.GetTargetSQL(itemID.table, column, "t"), []int32{50})
		require.Contains(t, DescribeUnmappableKey(err), "key public.items.id = 50 ")
		sourceIDs, targetIDs = targetIDs, sourceIDs
	}
}

func TestChooseShift(t *testing.T) {
	t.Parallel()
	newRange := func(sourceHigh, targetLow, targetHigh, ceiling int64) *keyRange {
		return &keyRange{id: itemID, ceiling: ceiling, hasIDRange: true, sourceLow: new(int64(1)), sourceHigh: &sourceHigh, targetLow: &targetLow, targetHigh: &targetHigh}
	}
	first, err := newRange(1_000_000, 1, 3_000_000, 1<<33).chooseShift("a", nil)
	require.NoError(t, err)
	require.EqualValues(t, 4_000_000, first.offset)
	reservations := []reservation{{first, "a"}}

	reused, err := newRange(1_000_100, 1, 5_000_000, 1<<33).chooseShift("a", reservations)
	require.NoError(t, err)
	require.Equal(t, first, reused)

	// The first move has not copied any row yet.
	second, err := newRange(1_000_000, 1, 3_000_000, 1<<33).chooseShift("b", reservations)
	require.NoError(t, err)
	require.Greater(t, second.first+second.offset, first.last+first.offset)

	disjoint, err := newRange(1000, 2000, 3000, 1<<33).chooseShift("a", nil)
	require.NoError(t, err)
	require.Zero(t, disjoint.offset)

	_, err = newRange(2_000_000_000, 1, 3000, math.MaxInt32).chooseShift("a", nil)
	require.ErrorIs(t, err, ErrImpossible)
}
