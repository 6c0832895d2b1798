package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// maxExaminedRowCount bounds the rows that are examined per foreign key and direction.
	maxExaminedRowCount = 100_000
	examinationTimeout  = "5s"
)

// checkCrossTenantReferences reports foreign keys between the tenant's rows and other rows of
// owned tables. After the move, the two ends are on different cells.
func (r *run) checkCrossTenantReferences(ctx context.Context) ([]*problem, error) {
	var references []reference
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		references = append(references, slices.DeleteFunc(r.listReferences(table), r.isOwnershipReference)...)
	}
	return collectProblems(ctx, references, func(ctx context.Context, foreignKey reference) (problems []*problem, err error) {
		err = r.sessions.useSession(ctx, func(current session) error {
			for _, isOutgoing := range []bool{true, false} {
				found, err := r.examineReference(ctx, current.source, foreignKey, isOutgoing)
				if err != nil {
					return fmt.Errorf("examine foreign key %s: %w", foreignKey.Name, err)
				}
				problems = append(problems, found...)
			}
			return nil
		})
		return problems, err
	})
}

// isOwnershipReference is true if the foreign key alone decides the owner, so both ends have the same one.
func (r *run) isOwnershipReference(current reference) bool {
	child := current.child
	if len(child.OwnerColumns) != 1 || !slices.Contains(current.Columns, child.OwnerColumns[0]) {
		return false
	}
	referencedColumn := current.ReferencedColumns[slices.Index(current.Columns, child.OwnerColumns[0])]
	if len(child.Parents) > 0 {
		return child.Parents[0].Parent == current.Referenced && child.Parents[0].ParentColumn == referencedColumn
	}
	return len(current.Referenced.Parents) == 0 && slices.Equal(current.Referenced.OwnerColumns, []tenancy.Column{referencedColumn})
}

func (r *run) examineReference(ctx context.Context, conn *pgx.Conn, foreignKey reference, isOutgoing bool) ([]*problem, error) {
	own, other, ownColumns, otherColumns := foreignKey.child, foreignKey.Referenced, foreignKey.Columns, foreignKey.ReferencedColumns
	description := "foreign key %s of table %s: %s from the tenant to rows of %s that it does not own and that will not move"
	remedy := "clear the references or mark the referenced table `shared`; otherwise they dangle on the target"
	if !isOutgoing {
		own, other, ownColumns, otherColumns = other, own, otherColumns, ownColumns
		description = "foreign key %s of table %s: %s from other tenants to the tenant's rows of %s"
		remedy = "clear the references before `cellshift move purge`; until then they see the tenant's old, read-only rows"
	}
	const otherAlias = "cellshift_other"
	conditions := []string{other.GetOwnerExpression(otherAlias) + " IS DISTINCT FROM " + pg.QuoteLiteral(r.Tenant)}
	for index, column := range ownColumns {
		conditions = append(conditions, otherColumns[index].GetComparison(otherAlias, "=", column.GetBaseValue("cellshift_own")))
	}
	summary := &matchSummary{}
	batch := &pgx.Batch{}
	batch.Queue(`SET LOCAL statement_timeout = '` + examinationTimeout + `'`)
	batch.Queue(fmt.Sprintf(`SELECT cellshift_own.%s FROM (SELECT %s.* FROM %s AS %[2]s WHERE %[4]s LIMIT %[5]d) AS cellshift_own JOIN %[6]s AS %[7]s ON %[8]s LIMIT %[9]d`,
		ownColumns[0].Quote(), rowAlias, own.GetRelation(), own.GetOwnedPredicate(rowAlias, r.Tenant), maxExaminedRowCount,
		other.GetRelation(), otherAlias, joinConditions(conditions...), maxCountedMatches)).Query(summary.addRows)
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return tx.SendBatch(ctx, batch).Close() })
	switch {
	case pg.HasCode(err, pgerrcode.QueryCanceled) && ctx.Err() == nil:
		return []*problem{newAdvisory("cross-tenant-reference",
			fmt.Sprintf("foreign key %s of table %s could not be examined within %s", foreignKey.Name, foreignKey.child.Name, examinationTimeout),
			"index the foreign key's columns, or look for references across tenants with a query of your own")}, nil
	case err != nil || summary.count == 0:
		return nil, err
	}
	return []*problem{newAdvisory("cross-tenant-reference", fmt.Sprintf(description+", such as %s",
		foreignKey.Name, foreignKey.child.Name, summary.formatCount("reference"), foreignKey.Referenced.Name, summary.formatSamples()), remedy)}, nil
}
