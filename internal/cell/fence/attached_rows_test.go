package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttachedRowsCountAsWriteToCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE event (day int PRIMARY KEY, org_id bigint) PARTITION BY RANGE (day);
		CREATE TABLE filled (LIKE event); CREATE TABLE nested (LIKE event) PARTITION BY RANGE (day); CREATE TABLE nested_leaf PARTITION OF nested DEFAULT;
		INSERT INTO filled VALUES (2, 1); INSERT INTO nested VALUES (3, 1)`, "  public.filled: local\n  public.nested: local")
	f.moveAway()
	for _, step := range []struct{ sql, recordCount string }{
		{"CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (1) TO (2)", "0"},
		{"ALTER TABLE event ATTACH PARTITION filled FOR VALUES FROM (2) TO (3); ALTER TABLE event ADD body text; ALTER TABLE nested ADD body text", "1"},
		{"ALTER TABLE event ATTACH PARTITION nested FOR VALUES FROM (3) TO (4)", "2"},
	} {
		f.execute(f.app, step.sql)
		require.Equal(t, step.recordCount, f.queryText(f.admin, "SELECT count(*) FROM cellshift.migrated_copy WHERE tenant = '1'"), step.sql)
	}
}
