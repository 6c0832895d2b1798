package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/schema/catalog"
)

func TestOnlyPlainNewPartitionsAreAccepted(t *testing.T) {
	t.Parallel()
	checkAfter := func(t *testing.T, transactions ...string) (catalog.NewPartitions, error) {
		earlier, conn := readCatalogBefore(t, transactions...)
		return earlier.CheckUnchangedExceptPartitions(t.Context(), conn)
	}
	plain, err := checkAfter(t, createPartitionSQL, "INSERT INTO event VALUES (10, 1)")
	require.NoError(t, err)
	require.Contains(t, plain, "event_1 event FOR VALUES FROM (10) TO (20)")
	for script, isEqual := range map[string]bool{
		"CREATE TABLE event_1 (org int, id int NOT NULL);" + attachPartitionSQL: true,
		createPartitionSQL + "; ALTER TABLE event_1 ALTER org SET DEFAULT 1":    false,
		createPartitionSQL + "; ALTER TABLE event_1 RENAME TO event_2":          false,
		"CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (10) TO (30)":  false,
	} {
		added, err := checkAfter(t, script)
		require.NoError(t, err, script)
		require.Equal(t, isEqual, added == plain, "%s: %s", script, added)
	}
	for _, statement := range []string{
		"ALTER TABLE event_1 ADD CHECK (org > 0)", "CREATE UNIQUE INDEX ON event_1 (org)", "GRANT SELECT ON event_1 TO PUBLIC", "GRANT SELECT (org) ON event_1 TO PUBLIC",
		"CREATE POLICY own ON event_1 USING (true)", "CREATE RULE own AS ON INSERT TO event_1 DO NOTHING",
		"CREATE TRIGGER own BEFORE UPDATE ON event_1 FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"TRUNCATE event_1 CASCADE", detachPartitionSQL, "ALTER TABLE note ADD body text", "CREATE TABLE scratch ()",
	} {
		_, err := checkAfter(t, createPartitionSQL, statement)
		require.ErrorIs(t, err, catalog.ErrChanged, statement)
	}
}
