package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// boundaryTemplates are the templates that sql/boundary.sql and the check of a row without an owner read.
type boundaryTemplates struct {
	// CrossingColumns is a record of the columns that the definition's CrossingReferences read.
	CrossingColumns string `json:"crossing_columns,omitempty"`
	// DisplacedOwners is the result of Table.GetDisplacedOwnersTemplate.
	DisplacedOwners string `json:"displaced_owners,omitempty"`
	// NeedsOwner is the result of Table.GetNeedsOwnerPredicate.
	NeedsOwner string `json:"needs_owner,omitempty"`
	// HasUndeclaredType is the result of Table.GetUndeclaredTypePredicate.
	HasUndeclaredType string `json:"has_undeclared_type,omitempty"`
	// HasNullOwner is the result of Table.GetNullOwnerPredicate.
	HasNullOwner string `json:"has_null_owner,omitempty"`
	// NullOwnerKey is the row's key in cellshift.row_creator if HasNullOwner holds, and otherwise NULL.
	NullOwnerKey string `json:"null_owner_key,omitempty"`
}

// crossingReference is a result of ListCrossingReferences. sql/boundary.sql joins them into the template referenced_owners.
type crossingReference struct {
	// Owner is a template for the owner of the referenced row.
	Owner string `json:"owner"`
	// ForeignKeyColumn is set if only a foreign key declares the reference, which then ends with that constraint.
	ForeignKeyColumn string `json:"foreign_key_column,omitempty"`
}

// referenceChain leads from the value of Column to the tenant of the row that it references.
type referenceChain struct {
	Column string      `json:"column"`
	Chain  []chainStep `json:"chain"`
}

// listReferenceChains returns nil unless each of references has one column, no condition, and a chain to the tenant.
func listReferenceChains(references []*tenancy.Reference) (chains []referenceChain) {
	for _, reference := range references {
		steps := reference.Parent.GetKeyChain(reference.ParentColumns[0], reference.Columns[0])
		if len(reference.ListReadColumns()) > 1 || reference.IsConditional() || steps == nil {
			return nil
		}
		chains = append(chains, referenceChain{reference.Columns[0].Name, describeChain(steps)})
	}
	return chains
}

// addBoundary describes the writes that concern another tenant than the row's owner.
func (definition *tableDefinition) addBoundary(table *tenancy.Table) {
	const alias = "cellshift_referenced"
	templates, compile := &definition.Templates, definition.Operands.Compile
	var columns []tenancy.Column
	references := tenancy.ListCrossingReferences(table.References)
	for _, reference := range references {
		columns = append(columns, reference.ListReadColumns()...)
		definition.Referenced = appendAncestors(sliceutil.AppendDistinct(definition.Referenced, reference.Parent.OID), reference.Parent)
		described := crossingReference{Owner: compile(fmt.Sprintf(`(SELECT %s COLLATE "default" FROM %s AS %s WHERE %s LIMIT 1)`,
			reference.Parent.GetOwnerTemplate(alias), reference.Parent.GetRelationTemplate(), alias, reference.GetJoinCondition(rowAlias, alias)))}
		if !reference.IsDeclared && reference.Link == nil {
			described.ForeignKeyColumn = reference.Columns[len(reference.Columns)-1].Name
		}
		definition.CrossingReferences = append(definition.CrossingReferences, described)
	}
	if len(references) > 0 {
		templates.CrossingColumns = compile("ROW(" + formatList(columns, qualifyColumn) + ")")
		definition.ReferenceChains = listReferenceChains(references)
	}
	for _, reference := range tenancy.ListCrossingReferences(table.ReferencedBy) {
		columns = append(columns, reference.ParentColumns...)
	}
	for _, link := range table.ListDisplacingLinks() {
		definition.Referenced = appendAncestors(sliceutil.AppendDistinct(definition.Referenced, link.Child.OID), link.Child)
	}
	if table.Kind == tenancy.KindOwned {
		templates.DisplacedOwners = compile(table.GetDisplacedOwnersTemplate())
		templates.NeedsOwner, templates.HasUndeclaredType = compile(table.GetNeedsOwnerPredicate(rowAlias)), compile(table.GetUndeclaredTypePredicate(rowAlias))
	}
	if hasNullOwner := table.GetNullOwnerPredicate(rowAlias); hasNullOwner != "" {
		templates.HasNullOwner, templates.NullOwnerKey = compile(hasNullOwner), compile("(CASE WHEN "+hasNullOwner+" THEN "+table.GetAssignmentKey(rowAlias)+" END)")
	}
	definition.addColumns(slices.Concat(columns, table.ListExemptionColumns())...)
}

// BoundaryCause says why the fence has recorded a write. sql/boundary.sql describes the values.
type BoundaryCause string

// The values of BoundaryCause.
const (
	CauseReferrer    BoundaryCause = "referrer"
	CauseUnowned     BoundaryCause = "unowned"
	CauseEndedKey    BoundaryCause = "ended_key"
	CauseOwnChange   BoundaryCause = "own_change"
	CauseOtherChange BoundaryCause = "other_change"
)

// BoundaryWrite is a committed write of a row that does not move with the moving tenant.
type BoundaryWrite struct {
	ID       BoundaryWriteID
	Cause    BoundaryCause
	TableOID uint32
	// Key has the text of the row's key columns, or for CauseEndedKey a column's name and its former value. If it is nil, the record stands for every row of the table.
	Key []string
}

// BoundaryWriteID identifies a BoundaryWrite of one tenant.
type BoundaryWriteID string

// ErrOpenRemoval means that a record is not committed yet, and that no freeze waits for it.
var ErrOpenRemoval = errors.New("an open transaction on the target has deleted a row of a reference table, or changed its key")

// ListBoundaryWrites returns up to maxCount of the tenant's unchecked writes, or ErrOpenRemoval.
func ListBoundaryWrites(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, maxCount int) (writes []BoundaryWrite, err error) {
	var isComplete bool
	batch := &pgx.Batch{}
	// The records need a snapshot that follows the lock.
	batch.Queue("SELECT CASE WHEN cellshift.get_state($1) = 'importing' THEN pg_try_advisory_xact_lock(cellshift.get_removal_lock($1)) ELSE true END", tenant).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isComplete) })
	batch.Queue(`SELECT id::text, cause, relation::oid, array_replace(key, NULL, '') FROM cellshift.boundary_write
		WHERE tenant = $1 ORDER BY tenant, boundary_write.id LIMIT $2`, tenant, maxCount).Query(func(rows pgx.Rows) (err error) {
		writes, err = pgx.CollectRows(rows, pgx.RowToStructByPos[BoundaryWrite])
		return err
	})
	if err = conn.SendBatch(ctx, batch).Close(); err == nil && !isComplete {
		return nil, ErrOpenRemoval
	}
	return writes, wrapError("list boundary writes", tenant, err)
}

// DeleteBoundaryWrites deletes the records of writes that a later snapshot has shown to be harmless.
// It returns ErrSuperseded unless the cell has lease.
func DeleteBoundaryWrites(ctx context.Context, conn *pgx.Conn, lease Lease, writes []BoundaryWrite) error {
	ids := sliceutil.Map(writes, func(write BoundaryWrite) BoundaryWriteID { return write.ID })
	// A lost commit only repeats the check.
	return wrapError("delete boundary writes", lease.Tenant, executeSQL(ctx, conn, pg.FormatSQL(`SET LOCAL synchronous_commit = off;
		SELECT cellshift.require_status(status, (epoch, generation) = (@epoch@, @generation@)) FROM cellshift.status WHERE tenant = @tenant@;
		DELETE FROM cellshift.boundary_write WHERE tenant = @tenant@ AND id = ANY (@ids@::uuid[])`, pg.Operands{
		"tenant": pg.QuoteLiteral(lease.Tenant), "epoch": formatInteger(lease.Epoch), "generation": formatInteger(lease.Generation), "ids": pg.QuoteArray(ids),
	})))
}
