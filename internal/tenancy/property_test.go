package tenancy_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// TestOwnershipMatchesOracle checks 40 seeds, or CELLSHIFT_TENANCY_SEEDS of them.
func TestOwnershipMatchesOracle(t *testing.T) {
	t.Parallel()
	seedCount := 40
	if value := os.Getenv("CELLSHIFT_TENANCY_SEEDS"); value != "" {
		var err error
		seedCount, err = strconv.Atoi(value)
		require.NoError(t, err)
	}
	const shardCount = 4
	for shard := range shardCount {
		t.Run(fmt.Sprint("shard_", shard), func(t *testing.T) {
			t.Parallel()
			conn := createDatabase(t, `CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
				CREATE SCHEMA "Other Schema"; CREATE DOMAIN identifier AS integer CHECK (VALUE > 0)`).conn
			for seed := shard; seed < seedCount; seed += shardCount {
				t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
					checkRandomSchema(testDatabase{t: t, conn: conn}, rand.New(rand.NewPCG(uint64(seed), 0)))
				})
			}
		})
	}
}

func checkRandomSchema(database testDatabase, random *rand.Rand) {
	t := database.t
	database.execute("BEGIN")
	defer database.execute("ROLLBACK")
	tables := generateModel(random)
	file := fmt.Sprintf("root: {table: %q, key: id}\ntables:\n", tables[0].name)
	for index, table := range tables {
		database.execute(table.formatDDL(index))
		file += table.formatRules()
	}
	t.Log(file)
	schema := database.loadSchema(file)
	for _, model := range tables {
		table := getTable(t, schema, model.name)
		for _, tenant := range []int{1 + random.IntN(modelTenantKeys), 1 + random.IntN(modelKeyCount)} {
			expected := model.listRows(func(row *modelRow) bool { return new(oracle).findOwner(model, row) == tenant })
			database.requireOwnedRows(table, domain.TenantKey(strconv.Itoa(tenant)), expected...)
		}
		var expected []string
		for _, row := range model.rows {
			var walk oracle
			if owner := walk.findOwner(model, row); owner != 0 {
				expected = append(expected, fmt.Sprint(row.id, " ", owner))
			} else {
				expected = append(expected, fmt.Sprint(row.id, " ", walk.foundAbsence))
			}
		}
		query := fmt.Sprintf("SELECT t.n || ' ' || COALESCE(%s, %s::text) FROM %s t", table.GetOwnerExpression("t"), table.GetDanglingPredicate("t"), table.GetRelation())
		require.ElementsMatch(t, expected, database.queryStrings(query), query)
	}
	checkDetachedParents(database, schema, tables, random)
}

func checkDetachedParents(database testDatabase, schema *tenancy.Schema, tables []*modelTable, random *rand.Rand) {
	const tenant = 2
	var detached []detachedKey
	var tuples []string
	for range 20 {
		key := detachedKey{table: pickItem(random, tables...), isSecondary: random.IntN(4) == 0, key: 1 + random.IntN(modelKeyCount)}
		keyTenant := pickItem(random, tenant, tenant, tenant+1)
		if keyTenant == tenant {
			detached = append(detached, key)
		}
		tuples = append(tuples, fmt.Sprintf("('%d', %s, '%s', '%d')", keyTenant, pg.QuoteLiteral(key.table.name), getKeyName(key.isSecondary), key.key))
	}
	database.execute("INSERT INTO cellshift.detached_parent VALUES " + strings.Join(tuples, ", "))
	for _, model := range tables {
		expected := model.listRows(func(row *modelRow) bool {
			return (&oracle{detached: detached, detachedTenant: tenant}).findOwner(model, row) == tenant
		})
		table := getTable(database.t, schema, model.name)
		predicate := table.GetImportedPredicate("t", domain.TenantKey(strconv.Itoa(tenant)))
		require.ElementsMatch(database.t, expected, database.listRows(table, predicate), predicate)
	}
}
