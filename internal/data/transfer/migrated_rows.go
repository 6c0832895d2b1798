package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// AssignMigratedRows gives the tenant's copy the shared rows that a migration has inserted on its cell, and that only the copy references.
// The same migration has given the owner rows of its own, with which they would collide. conn must be in a transaction.
func AssignMigratedRows(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, tenant domain.TenantKey) error {
	tables := assignment.ListTables(schema)
	if len(tables) == 0 {
		return nil
	}
	isMigrated, err := fence.IsCopyMigrated(ctx, conn, tenant)
	if err != nil || !isMigrated {
		return err
	}
	for hasAssigned := true; hasAssigned; {
		hasAssigned = false
		for _, table := range tables {
			side := Side{Table: table, Tenant: tenant}
			tag, err := conn.Exec(ctx, side.getAssignSQL(side.getFromSQL(side.getMigratedPredicate()), "false"))
			if err != nil {
				return fmt.Errorf("assign the rows that a migration has inserted into %s: %w", table.Name, err)
			}
			hasAssigned = hasAssigned || tag.RowsAffected() > 0
		}
	}
	_, err = conn.Exec(ctx, fence.CountAssignmentsSQL)
	return err
}

func (side Side) getMigratedPredicate() string {
	isUsed, isContended := "false", "false"
	for _, reference := range tenancy.ListAssigningReferences(side.ReferencedBy) {
		if child := reference.Child; child.Kind == tenancy.KindOwned {
			isUsed += " OR " + tenancy.ReferrerSearch{Reference: reference, Condition: child.GetImportedPredicate(tenancy.ReferrerAlias, side.Tenant)}.GetExistsPredicate(Alias)
		}
		isContended += " OR " + side.getOtherReferrerPredicate(reference, "")
	}
	return fmt.Sprintf(`CASE WHEN (%s COLLATE "C") IN (SELECT key %s) THEN %s IS NULL AND (%s) AND NOT (%s) END`,
		side.GetAssignmentKey(Alias), side.GetCreatorRecordsSQL(""), side.GetOwnerExpression(Alias), isUsed, isContended)
}
