package catalog_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	changesSchemaSQL = `CREATE TYPE colour AS ENUM ('red'); CREATE TABLE org (id int PRIMARY KEY);
		CREATE TABLE event (id int PRIMARY KEY, org int) PARTITION BY RANGE (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10);
		CREATE TABLE project (id int PRIMARY KEY, org int, shade colour, event int REFERENCES event); CREATE TABLE note (id int PRIMARY KEY, project int REFERENCES project)`
	changesTenancyFile = "root: {table: org, key: id}\ndefault_columns: [org]\ntables: {note: {parent: {column: project, table: project}}, cache: local}"
	createPartitionSQL = "CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (10) TO (20)"
	attachPartitionSQL = "ALTER TABLE event ATTACH PARTITION event_1 FOR VALUES FROM (10) TO (20)"
	detachPartitionSQL = "ALTER TABLE event DETACH PARTITION event_1"
)

// readCatalogsAround returns the catalogs of a new fenced cell before and after transactions.
func readCatalogsAround(t *testing.T, transactions ...string) (earlier, later *catalog.Catalog) {
	t.Helper()
	earlier, conn := readCatalogBefore(t, transactions...)
	config, err := tenancy.Parse([]byte(changesTenancyFile))
	require.NoError(t, err)
	later, err = catalog.ReadCatalog(t.Context(), conn, config)
	require.NoError(t, err)
	return earlier, later
}

// readCatalogBefore returns the catalog of a new fenced cell, and a connection to it after transactions.
func readCatalogBefore(t *testing.T, transactions ...string) (earlier *catalog.Catalog, conn *pgx.Conn) {
	t.Helper()
	database := pgtest.NewDatabase(t)
	pgtest.Exec(t, database.AppDSN, changesSchemaSQL)
	config, err := tenancy.Parse([]byte(changesTenancyFile))
	require.NoError(t, err)
	conn = pgtest.Connect(t, database.AdminDSN)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, "cell-1"))
	earlier, err = catalog.ReadCatalog(t.Context(), conn, config)
	require.NoError(t, err)
	for _, transaction := range transactions {
		pgtest.Exec(t, database.AppDSN, transaction)
	}
	return earlier, conn
}

// listDifferentTables returns the names of the tables of earlier whose fingerprints differ.
func listDifferentTables(earlier *catalog.Catalog, left, right map[uint32]string) (names []string) {
	for _, table := range earlier.Schema.Tables {
		if left[table.OID] != right[table.OID] {
			names = append(names, table.Name.Name)
		}
	}
	return names
}

func TestDDLAffectsOnlyTheTablesThatItChanges(t *testing.T) {
	t.Parallel()
	event, project, cascaded := []string{"event"}, []string{"project"}, []string{"event", "project", "note"}
	for name, test := range map[string]struct {
		transactions []string
		// changed has the tables that must be verified again, and changedKeys those whose descendants must.
		changed, changedKeys []string
		restarts             bool
		newTableCount        int
	}{
		"new partition":            {transactions: []string{createPartitionSQL, "INSERT INTO event VALUES (10, 1)"}},
		"attached empty table":     {transactions: []string{"CREATE TABLE event_1 (LIKE event)", attachPartitionSQL}},
		"unrelated objects":        {transactions: []string{"CREATE TABLE cache (org int); CREATE TABLE scratch AS SELECT 1 AS id; CREATE TYPE size AS ENUM ('small'); CREATE TYPE pair AS (a int)"}},
		"grants":                   {transactions: []string{"GRANT SELECT ON note TO PUBLIC; GRANT SELECT (org) ON project TO PUBLIC"}},
		"attached table with rows": {transactions: []string{"CREATE TABLE event_1 (LIKE event); INSERT INTO event_1 VALUES (10, 1);" + attachPartitionSQL}, changed: event, changedKeys: event},
		"dropped new partition":    {transactions: []string{createPartitionSQL, detachPartitionSQL + "; DROP TABLE event_1"}, changed: event, changedKeys: event},
		"reattached partition":     {transactions: []string{createPartitionSQL, detachPartitionSQL, attachPartitionSQL}, changed: event, changedKeys: event},
		"rewritten new partition":  {transactions: []string{createPartitionSQL, "VACUUM FULL event_1"}, changed: event, changedKeys: event},
		"truncated new partition":  {transactions: []string{createPartitionSQL, "TRUNCATE event_1 CASCADE"}, changed: cascaded, changedKeys: cascaded},
		"dropped old partition":    {transactions: []string{createPartitionSQL, "ALTER TABLE event DETACH PARTITION event_0; DROP TABLE event_0"}, changed: event, changedKeys: event},
		"partition without its fence": {
			transactions: []string{createPartitionSQL, "ALTER TABLE event_1 DISABLE TRIGGER USER; ALTER TABLE event_1 ENABLE TRIGGER USER"}, changed: event, changedKeys: event,
		},
		"unique index of a partition": {transactions: []string{createPartitionSQL, "CREATE UNIQUE INDEX ON event_1 (org)"}, restarts: true},
		"new column of a parent":      {transactions: []string{"ALTER TABLE project ADD title text DEFAULT 'none'"}, changed: project, restarts: true},
		"renamed label":               {transactions: []string{"ALTER TYPE colour RENAME VALUE 'red' TO 'blue'"}, changed: project, restarts: true},
		"replaced tenant column":      {transactions: []string{"ALTER TABLE project DROP org, ADD org int DEFAULT 2"}, changed: project, changedKeys: project, restarts: true},
		"new default":                 {transactions: []string{"ALTER TABLE project ALTER org SET DEFAULT 1"}, restarts: true},
		"new owned table":             {transactions: []string{"CREATE TABLE label (org int)"}, newTableCount: 1},
		"new table with a reference":  {transactions: []string{"CREATE TABLE label (org int REFERENCES org)"}, restarts: true},
		"local table with reference":  {transactions: []string{"CREATE TABLE cache (project int REFERENCES project)"}, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			earlier, later := readCatalogsAround(t, test.transactions...)
			require.Equal(t, test.changed, listDifferentTables(earlier, earlier.Fingerprints, later.Fingerprints))
			require.Equal(t, test.changedKeys, listDifferentTables(earlier, earlier.KeyFingerprints, later.KeyFingerprints))
			changes, err := earlier.ListChanges(later)
			if test.restarts {
				require.ErrorIs(t, err, catalog.ErrChanged)
			} else {
				require.NoError(t, err)
				require.Len(t, changes.RewrittenOIDs, len(test.changed))
				require.Len(t, changes.NewTables, test.newTableCount)
			}
		})
	}
}
