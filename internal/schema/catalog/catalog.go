// Package catalog reads a cell's schema, caches it, and detects the DDL that outdates it.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrChanged means that DDL has run since a Catalog was read.
var ErrChanged = errors.New("the schema changed")

// Catalog is a cell's schema, with the means to tell whether it is still current.
// DDL can change or remove rows, or disable the fence, without logging any key.
type Catalog struct {
	Schema *tenancy.Schema
	// Fingerprints has, for each table's OID, a value that changes when the table is
	// rewritten or truncated, or when its columns, their types, its partitions, its fence triggers
	// or its foreign keys change, or when a write in replica role can have bypassed its link.
	// It also differs after a column's rename has been reverted.
	// A partition that was attached while it was empty changes nothing until it is truncated, rewritten, detached or dropped.
	Fingerprints map[uint32]string
	// KeyFingerprints is Fingerprints without the columns on which no other table depends. Those of its key, of its rule and of references to it remain.
	KeyFingerprints map[uint32]string
	// Storage has the parts of each fingerprint that say which stored values DDL can have changed.
	Storage map[uint32]StorageVersion

	// Collation identifies the database's default collation, and the library's version of it and of each collation that a column has.
	Collation string

	digest      splitDigest
	definitions map[definitionKey]definitionVersion
	// usedTables has the tables that have a rule other than local, by OID.
	usedTables    map[uint32]*tenancy.Table
	lockTableSize int
}

// StorageVersion identifies a table's stored values. If Table and a column's entry are unchanged, every change of that column was logged.
type StorageVersion struct {
	// Table changes when the table is rewritten or truncated, or when its partitions or fence triggers change.
	Table string
	// Rows is like Table, but survives a rewrite that changes no value, such as VACUUM FULL. It changes with every column's definition, and with any TRUNCATE on the cell.
	Rows string
	// Columns has, by name, a value that survives a rename, and changes with the table's user-defined types if the column has one.
	Columns map[string]string
}

// fingerprintSQL includes the user-defined types in a table's columns, at any depth: a renamed
// enum label or a dropped attribute changes stored values without touching the table. $1 has the partitions that only rows_version includes.
const fingerprintSQL = `
	WITH RECURSIVE used_types(table_oid, type_oid) AS (
		SELECT attrelid, atttypid FROM pg_attribute WHERE attrelid >= 16384 AND atttypid >= 16384
		UNION SELECT table_oid, part FROM used_types JOIN pg_type t ON t.oid = type_oid, unnest(ARRAY[t.typelem, t.typbasetype]
			|| ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid)
			|| ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))) part WHERE part >= 16384),
	type_versions AS (
		SELECT table_oid, string_agg(concat_ws(' ', t.oid,
			(SELECT string_agg(xmin::text, ',' ORDER BY oid) FROM pg_enum WHERE enumtypid = t.oid),
			(SELECT string_agg(xmin::text, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = t.typrelid)), ';' ORDER BY t.oid) AS version
		FROM used_types JOIN pg_type t ON t.oid = type_oid GROUP BY 1),
	tables AS (
		SELECT coalesce(pg_partition_root(c.oid), c.oid)::oid AS table_oid,
			md5(string_agg(concat_ws('/', c.oid, c.relfilenode, attachment, fence_triggers), ';' ORDER BY c.oid) FILTER (WHERE c.oid <> ALL ($1))) AS storage_version,
			md5(string_agg(concat_ws('/', c.oid, attachment, fence_triggers, (SELECT pg_sequence_last_value(to_regclass('cellshift.last_truncation'))),
				(SELECT string_agg(xmin::text, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)), ';' ORDER BY c.oid)) AS rows_version,
			md5(string_agg(concat(foreign_keys), ';' ORDER BY c.oid) FILTER (WHERE c.oid <> ALL ($1))) AS foreign_key_version,
			md5(string_agg(concat_ws('/', type_versions.version, foreign_keys,
				(SELECT string_agg(concat_ws(' ', attnum, attname, atttypid, atttypmod), ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)),
				';' ORDER BY c.oid) FILTER (WHERE c.oid <> ALL ($1))) AS definition_version
		FROM pg_class c LEFT JOIN type_versions ON table_oid = c.oid, LATERAL (SELECT
			(SELECT string_agg(xmin::text, ',' ORDER BY inhparent) FROM pg_inherits WHERE inhrelid = c.oid),
			(SELECT string_agg(t.xmin::text || ' ' || (SELECT xmin FROM pg_proc WHERE oid = t.tgfoid)::text, ',' ORDER BY t.tgname)
				FROM pg_trigger t WHERE t.tgrelid = c.oid AND starts_with(t.tgname, 'cellshift_')),
			(SELECT string_agg(oid::text || ' ' || xmin::text, ',' ORDER BY oid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f' AND conparentid = 0)
			OFFSET 0) AS versions(attachment, fence_triggers, foreign_keys)
		WHERE c.oid >= 16384 AND c.relkind IN ('r', 'p') AND c.relpersistence <> 't' GROUP BY 1)
	SELECT table_oid, storage_version, rows_version, foreign_key_version, definition_version, columns.* FROM tables LEFT JOIN type_versions USING (table_oid), LATERAL (
		SELECT array_agg(attname::text), array_agg(concat_ws(' ', attnum, CASE WHEN atttypid >= 16384 THEN md5(version) END))
		FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped) columns`

// ReadCatalog reads the schema and its fingerprints. querier must be a REPEATABLE READ transaction.
func ReadCatalog(ctx context.Context, querier pg.Querier, config *tenancy.Config) (*Catalog, error) {
	schema, err := tenancy.LoadSchema(ctx, querier, config)
	if err != nil {
		return nil, err
	}
	catalog := &Catalog{Schema: schema, usedTables: map[uint32]*tenancy.Table{}}
	localOIDs := []uint32{}
	for _, table := range schema.Tables {
		if table.Kind == tenancy.KindLocal {
			localOIDs = append(localOIDs, table.OID)
		} else {
			catalog.usedTables[table.OID] = table
		}
	}
	catalog.definitions, err = readDefinitionVersions(ctx, querier, localOIDs)
	if err != nil {
		return nil, err
	}
	catalog.digest, err = readSplitDigest(ctx, querier, localOIDs)
	if err != nil {
		return nil, fmt.Errorf("read catalog digest: %w", err)
	}
	err = querier.QueryRow(ctx, `SELECT concat_ws('/', datlocprovider, datcollate, pg_database_collation_actual_version(oid),
		to_jsonb(d) ->> 'daticulocale', to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticurules',
		(SELECT string_agg(collname || ' ' || pg_collation_actual_version(oid), ',' ORDER BY collname) FROM pg_collation
			WHERE collprovider <> 'd' AND oid IN (SELECT attcollation FROM pg_attribute WHERE attrelid >= 16384))), `+LockTableSizeSQL+`
		FROM pg_database d WHERE datname = current_database()`).Scan(&catalog.Collation, &catalog.lockTableSize)
	if err != nil {
		return nil, fmt.Errorf("read default collation: %w", err)
	}
	return catalog, catalog.readFingerprints(ctx, querier)
}

// readFingerprints sets Fingerprints, KeyFingerprints and Storage.
func (catalog *Catalog) readFingerprints(ctx context.Context, querier pg.Querier) error {
	partitions, err := readPartitionHistory(ctx, querier)
	if err != nil {
		return err
	}
	catalog.Fingerprints, catalog.KeyFingerprints, catalog.Storage = map[uint32]string{}, map[uint32]string{}, map[uint32]StorageVersion{}
	rows, _ := querier.Query(ctx, fingerprintSQL, partitions.loggedOIDs)
	var oid uint32
	var storageVersion, rowsVersion, foreignKeyVersion, definitionVersion string
	var columnNames, columnVersions []string
	_, err = pgx.ForEachRow(rows, []any{&oid, &storageVersion, &rowsVersion, &foreignKeyVersion, &definitionVersion, &columnNames, &columnVersions}, func() error {
		if count := partitions.otherCounts[oid]; count > 0 {
			storageVersion = fmt.Sprint(storageVersion, "/", count)
		}
		storage := StorageVersion{Table: storageVersion, Rows: rowsVersion, Columns: make(map[string]string, len(columnNames))}
		for index, name := range columnNames {
			storage.Columns[name] = columnVersions[index]
		}
		catalog.Fingerprints[oid], catalog.KeyFingerprints[oid], catalog.Storage[oid] = storageVersion+definitionVersion, storageVersion+foreignKeyVersion, storage
		return nil
	})
	if err != nil {
		return fmt.Errorf("read table fingerprints: %w", err)
	}
	if err := catalog.addRenameCounts(ctx, querier); err != nil {
		return err
	}
	var replicaWriteTime string
	if err := querier.QueryRow(ctx, "SELECT concat(("+replicaWriteSQL+"))").Scan(&replicaWriteTime); err != nil {
		return fmt.Errorf("read the time of the first write in replica role: %w", err)
	}
	for _, table := range catalog.Schema.Tables {
		if slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool { return link.Enforced }) {
			catalog.Fingerprints[table.OID] += replicaWriteTime
			catalog.KeyFingerprints[table.OID] += replicaWriteTime
		}
		for _, column := range listKeyColumns(table) {
			catalog.KeyFingerprints[table.OID] += fmt.Sprintln(column.Name, column.Type, catalog.Storage[table.OID].Columns[column.Name])
		}
		for _, reference := range table.References {
			if reference.Parent.Kind == tenancy.KindShared {
				catalog.Fingerprints[table.OID] += fmt.Sprintln(reference.GetJoinCondition("c", "p"), reference.Parent.OID, reference.ForeignKey != nil && reference.ForeignKey.Validated)
			}
		}
	}
	return nil
}

// listKeyColumns returns the columns of table that decide the tenant of a row, and those by which other rows reference it.
func listKeyColumns(table *tenancy.Table) []tenancy.Column {
	columns := sliceutil.AppendDistinct(slices.Clone(table.Key), table.OwnerColumns...)
	for _, link := range table.Children {
		columns = sliceutil.AppendDistinct(columns, link.ParentColumn)
	}
	for _, reference := range table.ReferencedBy {
		columns = sliceutil.AppendDistinct(columns, reference.ParentColumns...)
	}
	return columns
}
