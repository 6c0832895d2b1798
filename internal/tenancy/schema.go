// Package tenancy decides which tenant owns a row. It parses the tenancy file,
// binds it to a cell's catalog, and generates all SQL that resolves ownership.
//
// Generated SQL qualifies every table, type and operator outside pg_catalog. Its
// own aliases start with "cellshift_". An alias argument is inserted as given.
package tenancy

import (
	"math"
	"sync/atomic"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Kind says how a move treats a table.
type Kind int

const (
	// KindOwned rows belong to the tenant that their rule yields, and move with it.
	KindOwned Kind = iota
	// KindShared rows are copied when the tenant references them and the target lacks them. In a Schema
	// these are the immutable and synchronized tables; any other shared table is KindOwned and IsAssigned.
	KindShared
	// KindReference rows exist on every cell and are not moved.
	KindReference
	// KindLocal rows are ignored.
	KindLocal
	// KindGlobal rows are writable on one cell, are replicated to the others, and are not moved.
	KindGlobal
)

// String returns the kind's name in a tenancy file.
func (kind Kind) String() string {
	return [...]string{"owned", "shared", "reference", "local", "global"}[kind]
}

// Sharing says which cells may write the rows of a shared table.
type Sharing int

const (
	// SharingExclusive rows are writable on one cell at a time. It is the default.
	SharingExclusive Sharing = iota
	// SharingImmutable rows are never updated, so several cells can hold a copy.
	SharingImmutable
	// SharingSynchronized rows are copied as immutable ones are, but accept updates. Only a stored file of an earlier release has them.
	SharingSynchronized
)

// Schema is a tenancy file bound to the catalog of one cell. It is immutable.
type Schema struct {
	Root    *Table
	RootKey Column
	// Tables has every application table with a rule, parents before children where
	// the rules are acyclic. Partitions are folded into their root.
	Tables []*Table
	// Unclassified tables have no rule, and block a move.
	Unclassified []TableName
	// Missing tables have a rule but do not exist on this cell.
	Missing []TableName
	// MissingRules has the owner rules of those, by their quoted names. That of a table which does not move is empty.
	// ParentColumn is empty for the primary key.
	MissingRules map[string][]OwnerAlternative
	// DefaultColumns has the names under default_columns, in order of precedence.
	DefaultColumns []string
	Acknowledgements
	// GlobalHome is the result of Config.GetGlobalHome.
	GlobalHome domain.CellName
	// OpenQuestions are the parts of a draft that nobody has answered. They block a move.
	OpenQuestions []OpenQuestion
	// Sequences has the entries under sequences.
	Sequences SequenceRules
	// Roles has the entries under guarded_roles and unguarded_roles.
	Roles Roles

	tablesByName map[TableName]*Table
	functions    []Function
	partialKeys  []Contradiction
}

// GetTable returns the table called name, or nil if it is absent or has no rule.
func (schema *Schema) GetTable(name TableName) *Table { return schema.tablesByName[name] }

// Function is a function that the SQL of trees and cycles needs. If it depends on the rules, its name contains a hash of its definition.
type Function struct {
	// DDL is a CREATE OR REPLACE FUNCTION statement.
	DDL string
	// BodyTemplate is empty if the function reads no table.
	BodyTemplate string
}

// ListFunctions returns the functions in the order of their creation.
func (schema *Schema) ListFunctions() []Function { return schema.functions }

// GetFunctionDDL returns the DDL of ListFunctions.
func (schema *Schema) GetFunctionDDL() []string {
	return sliceutil.Map(schema.functions, func(function Function) string { return function.DDL })
}

// Table is an application table and its rule.
type Table struct {
	OID         uint32
	Name        TableName
	Kind        Kind
	Remap       bool
	Sharing     Sharing // of a shared table
	Partitioned bool
	SharedOptions
	// IsRoot is true for Schema.Root.
	IsRoot bool
	// HidesUnowned is true if row security hides the fenced copies of tenants.
	HidesUnowned bool
	// IsAssigned is true for an exclusive shared table, whose rule reads cellshift.row_assignment.
	IsAssigned bool
	// Unlogged is true if the table or any of its partitions is unlogged.
	Unlogged bool
	// DependsOnRowOrder is true if the table or any of its partitions has a BRIN index or a clustered index.
	DependsOnRowOrder bool
	// Partitions has the descendants of a partitioned table, at every level.
	Partitions []TableName
	// LockCount is the number of relations that a query of the whole table locks: the table, its partitions and their indexes.
	LockCount int
	Columns   []Column
	// Key is the primary key, or else the best unique index on NOT NULL columns. A table
	// with neither is a multiset: KeyIsUnique is false, and Key may be empty or have
	// nullable columns, whose NULL is the empty string in the text of a key.
	Key         []Column
	KeyIsUnique bool
	// KeyIsAmbiguous is true if Key is empty, or if the table has unique keys, and Key includes none of them.
	KeyIsAmbiguous bool
	// KeyIsDeferrable is true if two rows can have one unique Key within a transaction.
	KeyIsDeferrable bool
	// OwnerColumns has every column of this table that its rule reads.
	OwnerColumns      []Column
	Parents, Children []*ParentLink
	// References has the table's foreign keys, parent rules and declared references, each once.
	// ReferencedBy has those of all tables that lead here; an unclassified Child has KindLocal.
	References, ReferencedBy []*Reference
	// OpaqueColumns are declared with `to: none`: they reference no table, whatever their name.
	OpaqueColumns []Column
	// ForeignKeys has the constraints only, without those that reference a table with no rule.
	ForeignKeys   []ForeignKey
	UniqueIndexes []UniqueIndex
	// PartitionIndexes were created on a partition, and are no part of one of UniqueIndexes.
	PartitionIndexes []PartitionIndex
	// These are set by Schema.ReadSizes.
	estimatedRows, estimatedBytes atomic.Int64

	majorVersion         int // of the cell's server
	rootKey              Column
	formerNames          formerNames
	keyOperators         []string
	partitionColumnNames []string
	alternatives         []*alternative
	cycle                *cycle // nil unless the table is its own ancestor
}

// GetRelation returns the table's name for FROM and DELETE FROM. It includes
// partitions, and excludes inheritance children, which are separate tables.
func (table *Table) GetRelation() string {
	if table.Partitioned {
		return table.Name.Quote()
	}
	return "ONLY " + table.Name.Quote()
}

// GetColumn returns the column called name.
func (table *Table) GetColumn(name string) (Column, bool) {
	for _, column := range table.Columns {
		if column.Name == name {
			return column, true
		}
	}
	return Column{}, false
}

// Column is a column of a table.
type Column struct {
	Name string
	// Type includes the modifier, and the schema unless that is pg_catalog.
	Type string
	// Collation is a quoted name, or empty for the database's default and for other types than text.
	Collation                    string
	NotNull, Generated, Identity bool
	// PortableBinary is true if binary COPY data means the same on another cell and major version.
	PortableBinary bool

	dataType         *dataType
	virtual          bool
	nondeterministic bool // the collation treats some different strings as equal
}

// Quote returns the column's name as a quoted identifier.
func (column Column) Quote() string { return pg.QuoteIdentifier(column.Name) }

// GetBaseType returns the column's type without domains and modifiers. A cast to it
// checks no constraint and truncates no value.
func (column Column) GetBaseType() string { return column.dataType.base.Name }

// GetTypeOID returns the OID of the column's type on its cell.
func (column Column) GetTypeOID() (oid uint32, isBuiltIn bool) {
	return column.dataType.OID, column.dataType.OID < firstUnstableOID
}

var integerLimits = map[string]int64{"smallint": math.MaxInt16, "integer": math.MaxInt32, "bigint": math.MaxInt64}

// GetIntegerLimit returns the largest value of a smallint, integer or bigint column, and 0 for any other.
func (column Column) GetIntegerLimit() int64 { return integerLimits[column.GetBaseType()] }

// IsInteger reports whether the column's base type is smallint, integer or bigint.
func (column Column) IsInteger() bool { return column.GetIntegerLimit() != 0 }

// ParentLink is one `parent` rule.
type ParentLink struct {
	Child, Parent        *Table
	Column, ParentColumn Column
	// Enforced is true if a validated, non-deferrable foreign key backs the link.
	Enforced bool

	conditions conditions
	operator   string // equality of ParentColumn's index
	// parentIsUnique is false if two rows can have one ParentColumn value, even temporarily.
	parentIsUnique bool
}

// ReferentialAction is a foreign key's ON DELETE action, as SQL text.
type ReferentialAction string

// The values of ReferentialAction.
const (
	ActionNone       ReferentialAction = "NO ACTION"
	ActionRestrict   ReferentialAction = "RESTRICT"
	ActionCascade    ReferentialAction = "CASCADE"
	ActionSetNull    ReferentialAction = "SET NULL"
	ActionSetDefault ReferentialAction = "SET DEFAULT"
)

// ForeignKey is a declared foreign key constraint.
type ForeignKey struct {
	Name                  string
	Columns               []Column
	Referenced            *Table
	ReferencedColumns     []Column
	Deferrable, Validated bool
	OnDelete              ReferentialAction
	// IsUnenforced is true for NOT ENFORCED. Such a key has no triggers, so its Reference is a declared one.
	IsUnenforced bool
}

// UniqueIndex is a unique index or an exclusion constraint.
type UniqueIndex struct {
	Name string
	// Expressions are SQL with unqualified column names, quoted only if needed.
	Expressions []string
	// Predicate is the WHERE clause of a partial index, or empty.
	Predicate                                        string
	Primary, Deferrable, NullsNotDistinct, Exclusion bool
	// Operators has one infix operator for each expression, such as OPERATOR(pg_catalog.=).
	// Two rows conflict if all of them return true.
	Operators []string
}
