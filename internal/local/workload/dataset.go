// Package workload is the code-hosting application of the demo, the tests and the
// benchmarks: a schema with its tenancy file, seed data, and clients that record
// their operations for package history.
package workload

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
)

// The approximate size of a seeded row on disk, with its index entries.
const (
	BytesPerRow                = 470
	BytesPerRowWithForeignKeys = 510 // With Options.ForeignKeys and Options.UUIDKeys, in 400 tables.
	// BytesPerAttachment is what Options.WideRows adds.
	BytesPerAttachment = 4200
)

// Options describes a dataset.
type Options struct {
	// TableCount is the number of tenant tables, at least 8. The largest has 30% of the rows.
	TableCount int
	// MovingTenantCount tenants of MovingRowCount rows each start on cell 0. Their IDs
	// count from 1. The default is one tenant.
	MovingTenantCount int
	MovingRowCount    int64
	// Neighbours has one element for each cell.
	Neighbours []Neighbours
	// ControlRowCount, unless 0, adds Dataset.ControlTenant with that many rows.
	ControlRowCount int64
	// ForeignKeys adds the table members and the foreign keys of references.go, about 1.3 for each table, to the parent links.
	ForeignKeys bool
	// UUIDKeys gives a quarter of the tables random UUIDs as their primary keys.
	UUIDKeys bool
	// CollidingIDs starts the row IDs at 1 on every cell. By default they are disjoint.
	CollidingIDs bool
	// Remap marks the tables with `remap: true` in the tenancy file.
	Remap bool
	// ParentChurn makes a fifth of the writes insert or delete parent rows, with IDs from their sequences. It exercises
	// the claims of an import. It is off by default, so that the benchmarks' mix stays comparable; see journal/fault-harness.md.
	ParentChurn bool
	// SharedRows adds the shared table users, which shared.go describes, and makes it the parent of every eighth
	// table, from the ninth on. It excludes CollidingIDs and NativeReplication, and is off for the reason above.
	SharedRows bool
	// NativeReplication puts organization_id in every table and its replica identity,
	// as a publication with row filters requires.
	NativeReplication bool
	// ReplayableReads makes reads return history.UnknownCell, so that a router's replay on another cell can have equal
	// results, as an application's would. The checker needs the cell only of writes.
	ReplayableReads bool
	// WideRows gives every row a TOAST value of 3,840 bytes, which no update changes. By default one row in 500 has it.
	WideRows bool
	// HotTable directs the moving tenants' requests to the largest table, apart from the 1% that update parent rows.
	HotTable bool
	// RandomIndexCount, unless 0, gives the largest table 98% of the rows, and the columns token_1 to token_N with random UUIDs.
	RandomIndexCount int
}

// Neighbours describes the tenants that stay on one cell. Their sizes follow Zipf's law.
type Neighbours struct {
	TenantCount int
	RowCount    int64 // Of all these tenants together.
}

// Dataset determines the schema and every seeded row. It is immutable.
type Dataset struct {
	MovingTenants []history.TenantID
	Neighbours    [][]history.TenantID // By cell, the largest first.
	// ControlTenant stays on cell 1, where it can take a moving tenant's load without a move.
	ControlTenant history.TenantID

	options Options
	tables  []*table
	// parents are the parent tables other than the root.
	parents []*table
	tenants map[history.TenantID]tenant
}

type tenant struct {
	cell     history.CellIndex
	rowCount float64
}

// NewDataset computes the tables and the tenants' sizes. It touches no database.
func NewDataset(options Options) *Dataset {
	dataset := &Dataset{options: options, tables: newTables(options), tenants: map[history.TenantID]tenant{}}
	dataset.parents = slices.DeleteFunc(slices.Clone(dataset.tables[1:]), func(table *table) bool { return !table.isParent() })
	addTenant := func(cell int, rowCount float64) history.TenantID {
		id := history.TenantID(len(dataset.tenants) + 1)
		dataset.tenants[id] = tenant{cell: history.CellIndex(cell), rowCount: rowCount}
		return id
	}
	for range max(options.MovingTenantCount, 1) {
		dataset.MovingTenants = append(dataset.MovingTenants, addTenant(0, float64(options.MovingRowCount)))
	}
	for cell, neighbours := range options.Neighbours {
		var ids []history.TenantID
		for _, fraction := range getZipfFractions(neighbours.TenantCount, 1) {
			ids = append(ids, addTenant(cell, fraction*float64(neighbours.RowCount)))
		}
		dataset.Neighbours = append(dataset.Neighbours, ids)
	}
	if options.ControlRowCount > 0 {
		dataset.ControlTenant = addTenant(1, float64(options.ControlRowCount))
	}
	return dataset
}

// GetTenantKey returns the key by which Cellshift knows a tenant.
func GetTenantKey(id history.TenantID) domain.TenantKey { return domain.TenantKey(id.String()) }

// GetTableNames returns the unqualified names of the tables that have a history.
func (dataset *Dataset) GetTableNames() []string {
	names := make([]string, len(dataset.tables))
	for index, table := range dataset.tables {
		names[index] = table.name
	}
	return names
}

// GetLargestTableName returns the table of Options.HotTable.
func (dataset *Dataset) GetLargestTableName() string { return dataset.tables[largestTable].name }

// GetRowFilter returns the condition that selects a tenant's rows of a table.
func (dataset *Dataset) GetRowFilter(index history.TableIndex, id history.TenantID) string {
	table := dataset.tables[index]
	if table.parent == nil {
		return table.ownerColumn + " = " + id.String()
	}
	return table.ownerColumn + " IN (SELECT id FROM " + table.parent.name + " WHERE " + dataset.GetRowFilter(table.parent.index, id) + ")"
}

// HasUUIDKey reports whether a table's primary key is a random UUID. The other tables' seeded keys are contiguous integers.
func (dataset *Dataset) HasUUIDKey(index history.TableIndex) bool {
	return dataset.tables[index].hasUUIDKey
}

// GetInitialOwners returns every tenant with the cell on which Seed puts it.
func (dataset *Dataset) GetInitialOwners() map[history.TenantID]history.CellIndex {
	owners := make(map[history.TenantID]history.CellIndex, len(dataset.tenants))
	for id, tenant := range dataset.tenants {
		owners[id] = tenant.cell
	}
	return owners
}

// IsMovingTenant reports whether id is in MovingTenants.
func (dataset *Dataset) IsMovingTenant(id history.TenantID) bool {
	return slices.Contains(dataset.MovingTenants, id)
}

// GetSeededRowCount returns the number of rows that Seed gives a tenant in a table.
// Every tenant has rows in the largest table.
func (dataset *Dataset) GetSeededRowCount(index history.TableIndex, id history.TenantID) int32 {
	table := dataset.tables[index]
	if table.isParent() {
		return table.fixedRowCount
	}
	// Rounding at random keeps the total right when most shares are below one row.
	fraction := float64(rand.NewPCG(uint64(id), uint64(index)).Uint64()>>11) / (1 << 53)
	count := int32(table.fraction*dataset.tenants[id].rowCount + fraction)
	if index == largestTable {
		return max(count, 2)
	}
	return count
}

// getZipfFractions returns count shares with sum 1, proportional to 1/rank^exponent.
func getZipfFractions(count int, exponent float64) []float64 {
	fractions, sum := make([]float64, count), 0.0
	for index := range fractions {
		fractions[index] = math.Pow(float64(index+1), -exponent)
		sum += fractions[index]
	}
	for index := range fractions {
		fractions[index] /= sum
	}
	return fractions
}
