package tile

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const tenantRowCount = 40_000

// getSchemaSQL returns the tables of TestPlanTable with the rows of one tenant, whose IDs follow firstID.
func getSchemaSQL(tenant, firstID int) string {
	script := fmt.Sprintf("INSERT INTO org VALUES (%d);", tenant)
	for name, indexes := range map[string][]string{
		"ascending": {"(org_id, id)", "(state)", "(id) WHERE state = 0"},
		"tokens":    {"(token)", "(state, token)", "(lower(name))", "(org_id, id)"},
		"with_brin": {"(token)", "(name)", "USING brin (id)"},
	} {
		script += fmt.Sprintf(`CREATE TABLE %[1]s (id bigint PRIMARY KEY, org_id bigint NOT NULL, state int, token uuid, name text);
			INSERT INTO %[1]s SELECT id, %[2]d, id %% 3, md5(id::text)::uuid, upper(repeat(md5(id || 'a'), 2)) FROM generate_series(%[3]d + 1, %[3]d + %[4]d) id;`, name, tenant, firstID, tenantRowCount)
		for _, index := range indexes {
			script += "CREATE INDEX ON " + name + " " + index + ";"
		}
	}
	return script + "ANALYZE"
}

func TestPlanTable(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"shared_buffers": "2MB", "effective_cache_size": "2MB"}})
	source := movertest.NewSource(t, getSchemaSQL(1, 0))
	smallTarget := movertest.Definition{Database: server.NewDatabase(t), Script: getSchemaSQL(2, 1_000_000)}.NewTarget(t)
	planTable := func(target *movertest.Cell, name string, maxSpillBytes int64) *Plan {
		t.Helper()
		for _, table := range transfer.NewCatalog(source.Schema, target.Schema, movertest.Lease.Tenant).Owned {
			if table.GetName() == "public."+name {
				plan, err := PlanTable(t.Context(), Request{Source: source.Pool, Target: target.Pool, Table: table, RowCount: tenantRowCount, MaxSpillBytes: maxSpillBytes})
				require.NoError(t, err)
				return plan
			}
		}
		require.FailNow(t, "unknown table", name)
		return nil
	}
	plan := planTable(smallTarget, "tokens", 1<<30)
	require.NotNil(t, plan)
	require.Equal(t, []string{"tokens_lower_idx", "tokens_state_token_idx", "tokens_token_idx"}, plan.RandomIndexes)
	require.Greater(t, plan.TileCount, 1)
	require.Less(t, plan.TiledCost, plan.DirectCost*maxCostRatio)

	const smallSpillBytes = 3 << 20
	limited := planTable(smallTarget, "tokens", smallSpillBytes)
	require.NotNil(t, limited)
	require.LessOrEqual(t, limited.SpillBytes, int64(smallSpillBytes))

	require.Nil(t, planTable(smallTarget, "tokens", 0))
	require.Nil(t, planTable(smallTarget, "ascending", 1<<30))
	require.Nil(t, planTable(smallTarget, "with_brin", 1<<30))
	require.Nil(t, planTable(movertest.NewTarget(t, getSchemaSQL(2, 1_000_000)), "tokens", 1<<30), "the indexes fit in the memory of the shared server")
}

func TestLocatorFindsTheSlicesInBothFormats(t *testing.T) {
	t.Parallel()
	encoders := map[bool]func(fields ...string) []byte{
		false: func(fields ...string) []byte {
			return fmt.Appendf(nil, "%s\t%s\t%s\n", fields[0], fields[1], fields[2])
		},
		true: func(fields ...string) []byte {
			row := []byte{0, 3, 0xff, 0xff, 0xff, 0xff} // The first field is NULL.
			for _, field := range fields[1:] {
				row = append(binary.BigEndian.AppendUint32(row, uint32(len(field))), field...)
			}
			return row
		},
	}
	for isBinary, encodeRow := range encoders {
		locator := &locator{plan: &Plan{isBinary: isBinary, sliced: []slicedIndex{
			{key: indexKey{{position: 1}}, bounds: [][]byte{[]byte("5")}},
			{key: indexKey{{position: 2, isText: true}, {position: 1}}, bounds: [][]byte{[]byte("a\x005"), []byte("b\x00")}},
		}}}
		for fields, expected := range map[[2]string][]byte{
			{"4", "a"}: {0, 0}, {"6", "A"}: {1, 1}, {"1", "ab"}: {0, 1}, {"9", ""}: {1, 0}, {"1", strings.Repeat("C", 1000)}: {0, 2},
		} {
			require.Equal(t, expected, locator.appendTile(nil, encodeRow(`\N`, fields[0], fields[1])), "row %.20q", fields)
		}
	}
}

func TestSlicesFitInTheCacheTogether(t *testing.T) {
	t.Parallel()
	twoIndexes := load{rowCount: 100e6, segmentCount: 1, randomPages: []float64{4e5, 2e5}, ascendingPages: []float64{3e5}, bufferPages: 2e5, memoryPages: 2e5}
	counts, cost := twoIndexes.chooseSliceCounts(nil)
	require.InEpsilon(t, cacheFraction*twoIndexes.bufferPages, twoIndexes.randomPages[0]/counts[0]+twoIndexes.randomPages[1]/counts[1], 0.3)
	require.Less(t, cost, twoIndexes.getCost(nil)/10)
}
