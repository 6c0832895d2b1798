package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// definitionVersionsSQL divides what a splitDigest covers by object. It has a row for each relation, and one with OID 0 for each other object.
// A column counts by its content, which leaves out its privileges.
var definitionVersionsSQL = fmt.Sprintf(relationsFormat, tablesCondition) + `
	SELECT oid, coalesce(pg_partition_root(oid), oid)::oid, 'relation ' || oid::regclass::text, is_table, md5(concat_ws('/', version, CASE WHEN NOT is_table THEN relfilenode END))
	FROM relations JOIN (
		SELECT relation, string_agg(version, ',' ORDER BY version COLLATE "C") FROM (
			SELECT oid, concat_ws('/', relnamespace::regnamespace, ` + relationContentSQL + `) FROM relations
			UNION ALL SELECT attrelid, concat_ws('/', attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attidentity, attgenerated, attstattarget) ` + columnsSQL + `
			UNION ALL SELECT relation, xmin::text FROM (` + attachedVersionsSQL + ` UNION ALL ` + defaultVersionsSQL + `) AS attached(relation, xmin)
		) AS parts(relation, version) GROUP BY 1) AS versions(oid, version) USING (oid),
		LATERAL (SELECT relkind <> 'c' AND relnamespace IS DISTINCT FROM to_regnamespace('cellshift')) AS kind(is_table)
	UNION ALL SELECT 0, 0, name, false, coalesce(string_agg(xmin::text, ',' ORDER BY xmin::text COLLATE "C"), '') FROM (` + objectVersionsSQL + `
		UNION ALL VALUES ('the event triggers', NULL), ('the record of writes in replica role', (` + replicaWriteSQL + `))) AS objects(name, xmin) GROUP BY name`

// definitionVersion is a row of definitionVersionsSQL.
type definitionVersion struct {
	OID, RootOID uint32
	Name         string
	// IsTable is true for the application's tables and their partitions.
	IsTable bool
	Version string
}

// definitionKey has the OID of a relation, or else the name of another object.
type definitionKey struct {
	oid  uint32
	name string
}

func readDefinitionVersions(ctx context.Context, querier pg.Querier, ignoredOIDs []uint32) (map[definitionKey]definitionVersion, error) {
	rows, _ := querier.Query(ctx, definitionVersionsSQL, ignoredOIDs)
	definitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[definitionVersion])
	if err != nil {
		return nil, fmt.Errorf("read the versions of the definitions: %w", err)
	}
	byKey := make(map[definitionKey]definitionVersion, len(definitions))
	for _, definition := range definitions {
		key := definitionKey{oid: definition.OID}
		if key.oid == 0 {
			key.name = definition.Name
		}
		byKey[key] = definition
	}
	return byKey, nil
}

// Changes describes DDL through which a job can continue.
type Changes struct {
	// RewrittenOIDs has the tables whose rows can have changed without a logged key.
	RewrittenOIDs []uint32
	// NewTables has the owned tables that the job does not copy. It must restart before a cutover, unless they are dropped again.
	NewTables []tenancy.TableName
}

// ListChanges compares catalog with a later one of the same cell and tenancy file. It fails with ErrChanged if a job that uses catalog must restart.
//
// No job uses a table that is local or has no rule, unless it references a moved table. Nor does it use an object that is newer than
// the job or has been dropped, unless a moved table has changed with it. The cutover's checks must still read later.
func (catalog *Catalog) ListChanges(later *Catalog) (changes Changes, err error) {
	for key, definition := range catalog.definitions {
		if other, exists := later.definitions[key]; exists && other.Version != definition.Version && !catalog.isUnusedTable(definition) {
			return Changes{}, fmt.Errorf("%w: %s", ErrChanged, definition.Name)
		}
	}
	if len(later.Schema.OpenQuestions) != len(catalog.Schema.OpenQuestions) {
		return Changes{}, fmt.Errorf("%w: the tenancy file has other open questions", ErrChanged)
	}
	for oid, table := range later.usedTables {
		if catalog.usedTables[oid] == nil && table.Kind == tenancy.KindOwned {
			changes.NewTables = append(changes.NewTables, table.Name)
		} else if catalog.usedTables[oid] == nil {
			return Changes{}, fmt.Errorf("%w: relation %s", ErrChanged, table.Name)
		}
	}
	for oid, table := range catalog.usedTables {
		if other := later.usedTables[oid]; other == nil || describeDependencies(table) != describeDependencies(other) {
			return Changes{}, fmt.Errorf("%w: relation %s", ErrChanged, table.Name)
		}
		if catalog.Fingerprints[oid] != later.Fingerprints[oid] {
			changes.RewrittenOIDs = append(changes.RewrittenOIDs, oid)
		}
	}
	return changes, nil
}

func (catalog *Catalog) isUnusedTable(definition definitionVersion) bool {
	return definition.IsTable && catalog.usedTables[definition.RootOID] == nil
}

// describeDependencies returns the properties of table that DDL on another relation can change, such as a partition or a table that references it.
func describeDependencies(table *tenancy.Table) string {
	description := fmt.Sprintln(table.Kind, table.Unlogged, table.HasManyPartitions(), table.PartitionIndexes)
	for _, column := range table.Columns {
		description += fmt.Sprintln(column.Type, column.Collation) // These names have their schemas.
	}
	for _, reference := range slices.Concat(table.References, table.ReferencedBy) {
		description += fmt.Sprintln(reference.Child.OID, reference.Child.Name, reference.Parent.OID, reference.Parent.Name, reference.GetJoinCondition("c", "p"), reference.IsValidated())
	}
	return description
}
