package transfer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// NoEnd is the End of a heap's last range, which includes the pages that are added later.
const NoEnd = math.MaxUint32

// ErrRewritten means that the page numbers of a Heap no longer apply.
var ErrRewritten = errors.New("the table was rewritten during its scan")

// Heap is the storage of a table, or of one of its leaf partitions, on one cell.
type Heap struct {
	// Name is quoted and qualified.
	Name string
	// FileNode changes with each rewrite of the relation.
	OID, FileNode uint32
	// PageCount is the size when the heap was listed.
	PageCount uint32
}

// GetFileNodeSQL returns a query for CheckFileNode. It must follow a read of the heap, whose lock then excludes a rewrite.
func (heap Heap) GetFileNodeSQL() string {
	return fmt.Sprintf("SELECT pg_relation_filenode(%s)::text;", pg.QuoteLiteral(heap.Name))
}

// CheckFileNode returns ErrRewritten unless result, that of GetFileNodeSQL, is the heap's.
func (heap Heap) CheckFileNode(result string) error {
	if result != strconv.FormatUint(uint64(heap.FileNode), 10) {
		return fmt.Errorf("read %s: %w", heap.Name, ErrRewritten)
	}
	return nil
}

// PageRange is a half-open interval of one heap's pages.
type PageRange struct {
	Heap       Heap
	First, End uint32
}

// GetPageCount counts only the pages that the heap had when it was listed.
func (pages PageRange) GetPageCount() int64 {
	return max(0, int64(min(pages.End, pages.Heap.PageCount))-int64(pages.First))
}

func (pages PageRange) getPredicate(alias string) string {
	return fmt.Sprintf("%[1]s.ctid >= '(%[2]d,0)' AND %[1]s.ctid < '(%[3]d,0)'", alias, pages.First, pages.End)
}

// getFromSQL returns the FROM and WHERE clauses for the rows of all tenants.
func (pages PageRange) getFromSQL() string {
	return fmt.Sprintf("FROM ONLY %s %s WHERE %s", pages.Heap.Name, Alias, pages.getPredicate(Alias))
}

// getPagesSQL returns the FROM and WHERE clauses for the tenant's rows in pages, in physical order. IS TRUE keeps
// the planner from an index or a join, either of which would read the tenant's rows outside the range, and reorder them.
func (side Side) getPagesSQL(pages PageRange) string {
	isOwned := side.GetOwnerExpression(Alias) + " = " + pg.QuoteLiteral(side.Tenant)
	switch {
	case len(side.Parents) == 0 && !side.IsAssigned:
		isOwned = side.GetOwnedPredicate(Alias, side.Tenant)
	case side.IsOwnedByParentKey():
		// Siblings share the lookups of their ancestors. Unlike NULL, an array that contains it equals itself.
		getOperand := func(column tenancy.Column) string {
			if column.NotNull {
				return qualifyColumn(column)
			}
			return "ARRAY[" + qualifyColumn(column) + "]"
		}
		if !slices.ContainsFunc(side.OwnerColumns, hasOtherEquality) {
			isOwned = pg.FormatSQL("(@operands@) IN (SELECT @operands@ FROM (SELECT DISTINCT @columns@ @from@ OFFSET 0) @alias@ WHERE @is_owned@)", pg.Operands{
				"operands": JoinColumns(side.OwnerColumns, getOperand), "columns": JoinColumns(side.OwnerColumns, qualifyColumn),
				"from": pages.getFromSQL(), "alias": Alias, "is_owned": isOwned,
			})
		}
	}
	return pages.getFromSQL() + " AND (" + isOwned + ") IS TRUE"
}

// hasOtherEquality is false for the usual types of keys, which the operator = of pg_catalog compares and hashes.
func hasOtherEquality(column tenancy.Column) bool {
	switch column.Type {
	case "smallint", "integer", "bigint", "uuid", "text":
		return false
	}
	return true
}
