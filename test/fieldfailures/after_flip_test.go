package fieldfailures

import (
	"testing"

	"github.com/cellshift/cellshift/test/testcluster"
)

func TestTargetIsVacuumedAndWarmedBeforeTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `DO $$ BEGIN FOR i IN 1 .. 40 LOOP EXECUTE format('CREATE TABLE small_%s (id int PRIMARY KEY, organization_id bigint)', i); END LOOP; END $$`,
		sourceRows: `DO $$ BEGIN FOR i IN 1 .. 40 LOOP
			EXECUTE format('INSERT INTO small_%s SELECT generate_series(1, %s), 1', i, CASE i WHEN 1 THEN 2000 WHEN 2 THEN 10 ELSE 100 END); END LOOP; END $$`,
	}, testcluster.WithSetting("autovacuum", "on"), testcluster.WithSetting("autovacuum_naptime", "1h"), testcluster.WithSetting("effective_cache_size", "8kB"))
	f.startReadyMove()
	f.requestCutover()
	f.waitForReason("the routers to warm the cache of cell-2")
	f.requireRows(target, `SELECT count(*) FILTER (WHERE vacuum_count > 0), count(*) FILTER (WHERE n_mod_since_analyze > 50)
		FROM pg_stat_user_tables WHERE relname LIKE 'small%'`, "(1,0)")
}
