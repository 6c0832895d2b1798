// Package transfer makes selected rows of the target equal to those of the source under a
// snapshot. It is the only code that writes tenant rows: chunks, changed keys and repairs
// all pass through one pipelined DELETE and COPY. Before that, a round updates in place the
// rows for which that is cheaper and has the same result.
//
// Replacing rows is idempotent, and tables can be replaced in any order. A child row can
// therefore be on the target without its parent. The key of such a parent is recorded in
// cellshift.detached_parent, in the same transaction, so that the child remains
// attributable to the tenant.
package transfer

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Alias is the name of the selected table in generated statements.
const Alias = "t"

// Side is a table on one cell, restricted to one tenant.
type Side struct {
	*tenancy.Table
	Tenant domain.TenantKey

	// Under a remap, the source side has valueMapping and the target side has keyMapping.
	valueMapping, keyMapping *remap.Mapping
}

// Table pairs a source table with its counterpart on the target.
type Table struct {
	// keyNanoseconds is the recent time for which one key occupies a connection, or zero.
	keyNanoseconds *atomic.Int64
	cost           *rowCost
	// getRowFormat returns the result of newRowFormat, which depends on the catalog's mapping.
	getRowFormat             func() *rowFormat
	hasReportedUpdateFailure *atomic.Bool

	Source, Target Side
	// Ancestors has every table that the ownership rule reads, directly or not.
	// A tree is its own ancestor.
	Ancestors []*Table

	copyColumns []tenancy.Column
	copyOptions string
	references  []*reference
	// comparedColumns is nil except in a result of RestrictComparison.
	comparedColumns []tenancy.Column
	// mayHaveOrphans is true if the target can have rows that violate a validated foreign key.
	mayHaveOrphans bool
	// assignmentPaths are those of the source.
	assignmentPaths []tenancy.AssignmentPath

	// expressionContext is that of the target. enterSQL and leaveSQL are its statements.
	expressionContext  pg.ExpressionContext
	enterSQL, leaveSQL string
}

// Catalog holds the owned and shared tables of a move.
type Catalog struct {
	// Owned has parents before their children.
	Owned []*Table
	// Shared has the tables whose rows are copied and stay on the source.
	Shared []*Table

	targetSchema *tenancy.Schema
	byOID        map[uint32]*Table
	ownedByName  map[string]*Table
	// references has every foreign key from a moved table to a shared table.
	references       []*reference
	indexCostsReadAt atomic.Pointer[time.Time]
}

// NewCatalog pairs the tables of two schemas in which tenancy.CompareSchemas finds no difference.
func NewCatalog(source, target *tenancy.Schema, tenant domain.TenantKey) *Catalog {
	catalog := &Catalog{targetSchema: target, byOID: map[uint32]*Table{}, ownedByName: map[string]*Table{}}
	for _, sourceTable := range source.Tables {
		if sourceTable.Kind != tenancy.KindLocal {
			catalog.byOID[sourceTable.OID] = newTable(Side{Table: sourceTable, Tenant: tenant}, Side{Table: target.GetTable(sourceTable.Name), Tenant: tenant})
		}
	}
	for _, sourceTable := range source.Tables {
		table := catalog.byOID[sourceTable.OID]
		switch sourceTable.Kind {
		case tenancy.KindOwned:
			catalog.Owned, catalog.ownedByName[table.GetName()] = append(catalog.Owned, table), table
			catalog.addAncestors(table, sourceTable)
			table.assignmentPaths = sourceTable.ListAssignmentPaths()
		case tenancy.KindShared:
			catalog.Shared = append(catalog.Shared, table)
		default:
			continue
		}
		catalog.addReferences(table)
	}
	return catalog
}

func newTable(source, target Side) *Table {
	table := &Table{Source: source, Target: target, copyOptions: " (FORMAT binary)", keyNanoseconds: new(atomic.Int64), cost: &rowCost{}, hasReportedUpdateFailure: new(atomic.Bool)}
	table.getRowFormat = sync.OnceValue(func() *rowFormat { return newRowFormat(table) })
	for _, column := range source.Columns {
		if !column.Generated {
			table.copyColumns = append(table.copyColumns, column)
		}
	}
	if _, needsText := source.FindTextColumn(target.Table); needsText {
		table.copyOptions = ""
	}
	return table
}

func (catalog *Catalog) addAncestors(table *Table, descendant *tenancy.Table) {
	for _, link := range descendant.Parents {
		if parent := catalog.byOID[link.Parent.OID]; !slices.Contains(table.Ancestors, parent) {
			table.Ancestors = append(table.Ancestors, parent)
			catalog.addAncestors(table, link.Parent)
		}
	}
}

// GetTable returns the table with the source OID, or nil if a move ignores it.
func (catalog *Catalog) GetTable(sourceOID uint32) *Table { return catalog.byOID[sourceOID] }

// getChild returns the child table of a link of the target.
func (catalog *Catalog) getChild(link *tenancy.ParentLink) *Table {
	return catalog.ownedByName[link.Child.Name.String()]
}

// GroupKeys returns the changed keys of each owned and each shared table. A key that does
// not fit the catalog was logged across DDL, after which its table is verified again.
func (catalog *Catalog) GroupKeys(sets ...changelog.Set) (owned, shared map[*Table][]changelog.Key) {
	owned, shared = map[*Table][]changelog.Key{}, map[*Table][]changelog.Key{}
	for _, changes := range sets {
		for change := range changes {
			switch table := catalog.GetTable(change.TableOID); {
			case change.Kind != changelog.KindRow || table == nil || change.Key.GetLength() != len(table.Source.Key):
			case table.Source.Kind == tenancy.KindOwned:
				owned[table] = append(owned[table], change.Key)
			case table.Source.Kind == tenancy.KindShared:
				shared[table] = append(shared[table], change.Key)
			}
		}
	}
	return owned, shared
}

// GetName returns the table's name, which is the same on both cells.
func (table *Table) GetName() string { return table.Source.Name.String() }

// JoinColumns formats each column and joins the results with commas.
func JoinColumns(columns []tenancy.Column, format func(tenancy.Column) string) string {
	formatted := make([]string, len(columns))
	for index, column := range columns {
		formatted[index] = format(column)
	}
	return strings.Join(formatted, ", ")
}

// HasMappedKeys reports whether a key of the source has another value on this side.
func (side Side) HasMappedKeys() bool {
	return slices.ContainsFunc(side.Key, func(column tenancy.Column) bool { return side.keyMapping.IsShifted(side.Name, column) })
}

// GetValueSQL returns the value that a column of the selected row has, or will have, on the target.
func (side Side) GetValueSQL(column tenancy.Column) string {
	return column.GetExactValue(side.valueMapping.GetTargetSQL(side.Name, column, Alias))
}

// GetKeySQL returns a text array of the values that columns of the selected row have on the source.
func (side Side) GetKeySQL(columns []tenancy.Column) string {
	hasNulls := side.isNullableKey(columns)
	return "ARRAY[" + JoinColumns(columns, func(column tenancy.Column) string {
		text := side.keyMapping.GetSourceSQL(side.Name, column, Alias) + "::text"
		if hasNulls {
			return "coalesce(" + text + ", '')"
		}
		return text
	}) + "]::text[]"
}

func qualifyColumn(column tenancy.Column) string { return Alias + "." + column.Quote() }
