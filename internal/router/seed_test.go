package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestHiddenSeedReachesNoOtherClient(t *testing.T) {
	for name, seedSQL := range map[string]string{
		"computed name": "SELECT set_config('se' || 'ed', '0.5', true)",
		"dynamic SQL":   "DO $$ BEGIN EXECUTE 'SELECT set' || 'seed(0.5)'; END $$",
	} {
		t.Run(name, func(t *testing.T) {
			f, seenValues := newSeedFixture(t, "")
			seeder, other := f.connectClient("app@1"), f.connectClient("app@2")
			for range 3 {
				f.executeSQL(seeder, seedSQL)
				value := f.queryText(other, "SELECT random()")
				require.NotContains(t, seenValues, value)
				seenValues = append(seenValues, value)
			}
		})
	}
}

// newSeedFixture returns a router with one backend, and the first two values of random() after the seed 0.5.
func newSeedFixture(t *testing.T, schemaSQL string) (f *fixture, seededValues []string) {
	f = newFixture(t)
	direct := pgtest.Connect(t, f.cells[0].AppDSN)
	f.executeSQL(direct, "CREATE TABLE note AS SELECT '' AS body;"+schemaSQL, "SET seed = 0.5")
	seededValues = []string{f.queryText(direct, "SELECT random()"), f.queryText(direct, "SELECT random()")}
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(1))
	return f, seededValues
}

const seedingDefaultSQL = "ALTER TABLE note ALTER body SET DEFAULT setseed(0.5)::text;"

func TestSeedOfStoredExpressionStaysWithItsClient(t *testing.T) {
	for name, test := range map[string]struct{ schemaSQL, seedSQL string }{
		"policy":              {"ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY seeded ON note USING (setseed(0.5) IS NOT NULL)", "TABLE note"},
		"default":             {seedingDefaultSQL, "INSERT INTO note DEFAULT VALUES"},
		"rule":                {"CREATE RULE seeded AS ON DELETE TO note DO ALSO SELECT setseed(0.5)::text", "DELETE FROM note"},
		"domain":              {"CREATE DOMAIN seed AS float8 CHECK (setseed(VALUE) IS NOT NULL)", "SELECT 0.5::seed"},
		"write by a function": {seedingDefaultSQL + "CREATE FUNCTION add_note() RETURNS void LANGUAGE sql AS 'INSERT INTO note DEFAULT VALUES'", "SELECT add_note()"},
	} {
		t.Run(name, func(t *testing.T) {
			f, seededValues := newSeedFixture(t, test.schemaSQL)
			seeder, other := f.connectClient("app@1"), f.connectClient("app@2")
			f.executeSQL(seeder, test.seedSQL)
			var otherValue string
			result := runInBackground(func() error { return other.QueryRow(f.ctx, "SELECT random()::text").Scan(&otherValue) })
			f.requireWaiting(result)
			require.Equal(t, seededValues[0], f.queryText(seeder, "SELECT random()"))
			f.executeSQL(seeder, "DISCARD ALL")
			require.NoError(t, <-result)
			require.NotContains(t, seededValues, otherValue)
		})
	}
}

func TestSeedingDefaultRuleAndViewPinNoOtherRead(t *testing.T) {
	f, _ := newSeedFixture(t, seedingDefaultSQL+"CREATE RULE seeded AS ON DELETE TO note DO ALSO SELECT setseed(0.5)::text; CREATE VIEW seeded AS SELECT setseed(0.5)::text")
	f.executeSQL(f.connectClient("app@1"), "TABLE note")
	f.executeSQL(f.connectClient("app@2"), "TABLE note")
}
