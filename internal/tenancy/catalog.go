package tenancy

import (
	"cmp"
	"context"
	_ "embed" // catalog.sql
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

//go:embed catalog.sql
var catalogQuery string

// catalogDocument is the result of catalogQuery.
type catalogDocument struct {
	MajorVersion int
	Relations    []relationRecord
	Columns      []columnRecord
	Collations   map[uint32]struct {
		Schema, Name  string
		Deterministic bool
	}
	Types       map[uint32]*dataType
	Indexes     []indexRecord
	ForeignKeys []foreignKeyRecord
}

type relationRecord struct {
	OID, Root          uint32
	Schema, Name, Kind string
	Unlogged           bool
	Inherits           []uint32
	IndexCount         int
	DependsOnRowOrder  bool
	// PartitionColumn is the first column of a range or list partition key, or empty.
	PartitionColumn string
}

type columnRecord struct {
	Relation, TypeOID, Collation uint32
	Number                       int
	Name, Type                   string
	Flags                        string // n: NOT NULL; i: identity; s: stored; v: virtual
}

type indexRecord struct {
	UniqueIndex
	Relation uint32
	Valid    bool
	Columns  []int // 0 for an expression
}

type foreignKeyRecord struct {
	Relation, Referenced       uint32
	Name, OnDelete             string
	Columns, ReferencedColumns []string
	Deferrable, Validated      bool
	IsUnenforced               bool
}

var referentialActions = map[string]ReferentialAction{
	"a": ActionNone, "r": ActionRestrict, "c": ActionCascade, "n": ActionSetNull, "d": ActionSetDefault,
}

// catalog has the application tables of one database, before any rule is applied.
type catalog struct {
	relations      []*relation // in name order
	byName         map[TableName]*relation
	partitionRoots map[TableName]TableName
}

// relation is a Table and the catalog facts that only this package needs.
type relation struct {
	*Table
	columnsByNumber     map[int]Column
	candidateKeys       []candidateKey // best first
	inherits            []*relation
	isInherited         bool
	hasForeignPartition bool
	// leaves has the OIDs of the partitions that store rows.
	leaves        []uint32
	partitionKeys []partitionKey
}

// candidateKey is a valid unique index on plain columns, with no predicate.
type candidateKey struct {
	UniqueIndex
	columns []Column
}

func loadCatalog(ctx context.Context, querier pg.Querier) (*catalog, error) {
	var document catalogDocument
	if err := querier.QueryRow(ctx, catalogQuery).Scan(&document, nil); err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	linkTypes(document.Types)
	result := &catalog{byName: map[TableName]*relation{}, partitionRoots: map[TableName]TableName{}}
	byOID := result.addRelations(document.Relations)
	for _, record := range document.Columns {
		if owner := byOID[record.Relation]; owner != nil {
			column := document.buildColumn(record)
			owner.majorVersion = document.MajorVersion
			owner.Columns = append(owner.Columns, column)
			owner.columnsByNumber[record.Number] = column
		}
	}
	names := map[uint32]TableName{}
	for _, record := range document.Relations {
		names[record.OID] = record.getName()
	}
	for _, record := range document.Indexes {
		switch owner := byOID[record.Relation]; {
		case owner == nil:
		case owner.OID == record.Relation:
			owner.addIndex(record)
		default:
			owner.PartitionIndexes = append(owner.PartitionIndexes, PartitionIndex{UniqueIndex: record.UniqueIndex, Partition: names[record.Relation]})
		}
	}
	for _, record := range document.ForeignKeys {
		switch owner, referenced := byOID[record.Relation], byOID[record.Referenced]; {
		case owner == nil || referenced == nil:
		case owner.OID == record.Relation:
			owner.addForeignKey(record, referenced)
		default:
			owner.addPartitionKey(record, referenced)
		}
	}
	return result, nil
}

// addRelations returns the relations by OID. A partition's OID maps to its root.
func (catalog *catalog) addRelations(records []relationRecord) map[uint32]*relation {
	slices.SortFunc(records, func(left, right relationRecord) int { return compareTableNames(left.getName(), right.getName()) })
	byOID := map[uint32]*relation{}
	for _, record := range records {
		if record.Root == record.OID {
			table := &Table{OID: record.OID, Name: record.getName(), Partitioned: record.Kind == "p"}
			added := &relation{Table: table, columnsByNumber: map[int]Column{}}
			byOID[record.OID], catalog.byName[table.Name] = added, added
			catalog.relations = append(catalog.relations, added)
		}
	}
	for _, record := range records {
		root := byOID[record.Root]
		if root == nil {
			continue // a partition of an extension's table
		}
		root.Unlogged = root.Unlogged || record.Unlogged
		root.DependsOnRowOrder = root.DependsOnRowOrder || record.DependsOnRowOrder
		root.LockCount += 1 + record.IndexCount
		root.partitionColumnNames = sliceutil.AppendDistinct(root.partitionColumnNames, record.PartitionColumn)
		root.hasForeignPartition = root.hasForeignPartition || record.Kind == "f"
		if record.OID != record.Root {
			byOID[record.OID] = root
			if record.Kind == "r" {
				root.leaves = append(root.leaves, record.OID)
			}
			root.Partitions = append(root.Partitions, record.getName())
			catalog.partitionRoots[record.getName()] = root.Name
		}
		for _, oid := range record.Inherits {
			if ancestor := byOID[oid]; ancestor != nil {
				root.inherits = append(root.inherits, ancestor)
				ancestor.isInherited = true
			}
		}
	}
	return byOID
}

func (record relationRecord) getName() TableName {
	return TableName{Schema: record.Schema, Name: record.Name}
}

func (document *catalogDocument) buildColumn(record columnRecord) Column {
	columnType := document.Types[record.TypeOID]
	column := Column{
		Name:           record.Name,
		Type:           record.Type,
		NotNull:        strings.Contains(record.Flags, "n"),
		Generated:      strings.ContainsAny(record.Flags, "sv"),
		Identity:       strings.Contains(record.Flags, "i"),
		PortableBinary: columnType.hasPortableBinary(),
		dataType:       columnType,
		virtual:        strings.Contains(record.Flags, "v"),
	}
	if collation, found := document.Collations[record.Collation]; found {
		column.Collation = pg.QuoteIdentifier(collation.Schema, collation.Name)
		column.nondeterministic = !collation.Deterministic
	}
	return column
}

func (relation *relation) getColumnsByNumber(numbers []int) []Column {
	return sliceutil.Map(numbers, func(number int) Column { return relation.columnsByNumber[number] })
}

func (relation *relation) addIndex(record indexRecord) {
	relation.UniqueIndexes = append(relation.UniqueIndexes, record.UniqueIndex)
	if record.Valid && !record.Exclusion && record.Predicate == "" && !slices.Contains(record.Columns, 0) {
		key := candidateKey{UniqueIndex: record.UniqueIndex, columns: relation.getColumnsByNumber(record.Columns)}
		relation.candidateKeys = append(relation.candidateKeys, key)
		slices.SortStableFunc(relation.candidateKeys, compareCandidateKeys)
	}
}

// compareCandidateKeys ignores index names and column positions, which can differ between cells.
func compareCandidateKeys(left, right candidateKey) int {
	return cmp.Or(
		sliceutil.CompareBooleans(right.Primary, left.Primary),
		sliceutil.CompareBooleans(left.Deferrable, right.Deferrable),
		cmp.Compare(len(left.columns), len(right.columns)),
		cmp.Compare(left.columns[0].dataType.getKeyRank(), right.columns[0].dataType.getKeyRank()),
		slices.Compare(getColumnNames(left.columns), getColumnNames(right.columns)),
	)
}

func (relation *relation) addForeignKey(record foreignKeyRecord, referenced *relation) {
	relation.ForeignKeys = append(relation.ForeignKeys, ForeignKey{
		Name:              record.Name,
		Columns:           relation.getColumnsByName(record.Columns),
		Referenced:        referenced.Table,
		ReferencedColumns: referenced.getColumnsByName(record.ReferencedColumns),
		Deferrable:        record.Deferrable,
		Validated:         record.Validated,
		IsUnenforced:      record.IsUnenforced,
		OnDelete:          referentialActions[record.OnDelete],
	})
}

// findLookupKey returns the index that finds one row by the column called name. A partitioned
// table's unique indexes must include its partition key, so there a leading column is enough.
func (relation *relation) findLookupKey(name string) (candidateKey, bool) {
	for _, key := range relation.candidateKeys {
		if key.columns[0].Name == name && (len(key.columns) == 1 || relation.Partitioned) {
			return key, true
		}
	}
	return candidateKey{}, false
}

// getPrimaryColumn returns the column of a single-column primary key.
func (relation *relation) getPrimaryColumn() (Column, bool) {
	if keys := relation.candidateKeys; len(keys) > 0 && keys[0].Primary && len(keys[0].columns) == 1 {
		return keys[0].columns[0], true
	}
	return Column{}, false
}

const maxMultisetKeyColumns = 8

// isUsableWithNulls reports whether a nullable column can be in a multiset's key, where it makes the groups of rows that
// are replaced together smaller. A remap cannot shift a polymorphic or non-integer reference that is in the key.
func (relation *relation) isUsableWithNulls(column Column) bool {
	if slices.Contains(relation.OwnerColumns, column) {
		return len(relation.OwnerColumns) == 1 && column.IsInteger()
	}
	isReference := slices.ContainsFunc(relation.ForeignKeys, func(key ForeignKey) bool { return slices.Contains(key.Columns, column) })
	return len(relation.OwnerColumns) > 0 && (column.IsInteger() || !isReference)
}

func (key candidateKey) isNotNull() bool {
	return !slices.ContainsFunc(key.columns, func(column Column) bool { return !column.NotNull })
}

// chooseKey sets Key and KeyIsUnique. OwnerColumns must be set.
func (relation *relation) chooseKey() {
	for _, key := range relation.candidateKeys {
		if key.isNotNull() {
			relation.Key, relation.KeyIsUnique, relation.keyOperators = key.columns, true, key.Operators
			relation.KeyIsDeferrable = key.Deferrable
			return
		}
	}
	// A document is logged whole, so it is in the key only if no time divides the rows.
	hasTime := slices.ContainsFunc(relation.Columns, func(column Column) bool { return column.dataType.getKeyRank() == rankTime && !column.Generated })
	for _, column := range relation.Columns {
		isUsable := column.dataType.getKeyRank() != rankUnsuitable && (column.NotNull || relation.isUsableWithNulls(column)) ||
			column.dataType.isSecondaryKeyType() && relation.isUsableWithNulls(column) && (!hasTime || column.dataType.base.OID != pgtype.JSONBOID)
		if isUsable && !column.Generated && !column.nondeterministic {
			relation.Key = append(relation.Key, column)
		}
	}
	slices.SortFunc(relation.Key, func(left, right Column) int {
		return cmp.Or(
			sliceutil.CompareBooleans(slices.Contains(relation.OwnerColumns, right), slices.Contains(relation.OwnerColumns, left)),
			cmp.Compare(left.dataType.getKeyRank(), right.dataType.getKeyRank()),
			sliceutil.CompareBooleans(right.NotNull, left.NotNull),
			cmp.Compare(left.Name, right.Name),
		)
	})
	relation.Key = relation.Key[:min(len(relation.Key), maxMultisetKeyColumns)]
	relation.KeyIsAmbiguous = len(relation.Key) == 0 || len(relation.candidateKeys) > 0 && !slices.ContainsFunc(relation.candidateKeys, func(key candidateKey) bool {
		return !slices.ContainsFunc(key.columns, func(column Column) bool { return !slices.Contains(relation.Key, column) })
	})
}
