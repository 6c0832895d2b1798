package copyaudit

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// DeletionAudit compares a copy with the owner just before the copy is deleted or overwritten. It needs neither replication nor
// equal schemas, and so cannot tell a row that the owner has since changed or deleted from one that it never had.
type DeletionAudit struct {
	// Applier needs only its Lease and its Target. Its Catalog, if not nil, pairs the tables.
	Applier *transfer.Applier
	// Request is that of the Audit whose result counts the differences, or zero.
	Request int64
	// Pair has the owner as its source, and no snapshots.
	Pair                    verify.Pair
	OwnerSchema, CopySchema *tenancy.Schema
	Throttle                *throttle.Throttle
	// ListSelections returns the FROM and WHERE clauses of the rows that will be deleted.
	ListSelections func(context.Context, transfer.Side) ([]string, error)
}

// PreserveRows stores the rows that the owner lacks or has with other values, as explained differences.
func (deletion DeletionAudit) PreserveRows(ctx context.Context) error {
	wasServed, err := readWasServed(ctx, deletion.Applier)
	if err != nil {
		return err
	}
	audit := &Audit{Applier: deletion.Applier, Request: deletion.Request, precedesDeletion: true, hasUniqueValues: wasServed}
	for _, copied := range deletion.CopySchema.Tables {
		if copied.Kind != tenancy.KindOwned {
			continue
		}
		table, isComparable := deletion.pairTable(copied)
		selections, err := deletion.ListSelections(ctx, transfer.Side{Table: copied, Tenant: table.Target.Tenant})
		if err != nil {
			return err
		}
		listDifferences := deletion.Pair.LookUpTargetRows
		if !isComparable {
			listDifferences = deletion.listAllKeys
		}
		for _, fromSQL := range selections {
			if err := deletion.preserveSelection(ctx, audit, table, fromSQL, listDifferences); err != nil {
				return err
			}
		}
	}
	return deletion.preserveImmutableRows(ctx, audit)
}

// preserveImmutableRows covers the rows that replication has copied, and that it deletes or overwrites if the owner has lost them. A purge has no Catalog, and keeps them.
func (deletion DeletionAudit) preserveImmutableRows(ctx context.Context, audit *Audit) error {
	if deletion.Applier.Catalog == nil {
		return nil
	}
	for _, table := range deletion.Applier.Catalog.Shared {
		keys, err := deletion.Applier.ListCopiedKeys(ctx, table, nil)
		if err != nil {
			return err
		}
		for page := range slices.Chunk(keys, differencePageSize) {
			if err := deletion.preserveSelection(ctx, audit, table, table.Target.GetKeysSQL(page), deletion.Pair.LookUpTargetRows); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectionComparison visits the keys of the copy's rows in fromSQL that differ.
type selectionComparison func(ctx context.Context, table *transfer.Table, fromSQL string, visit differenceVisitor) error

func (deletion DeletionAudit) preserveSelection(ctx context.Context, audit *Audit, table *transfer.Table, fromSQL string, listDifferences selectionComparison) error {
	return deletion.Throttle.RunRead(ctx, func() error {
		return audit.recordListing(ctx, table, "", true, func(visit differenceVisitor) error { return listDifferences(ctx, table, fromSQL, visit) })
	})
}

// pairTable compares the columns that both cells have. isComparable is false if the owner lacks a table with the same key.
func (deletion DeletionAudit) pairTable(copied *tenancy.Table) (table *transfer.Table, isComparable bool) {
	if catalog := deletion.Applier.Catalog; catalog != nil {
		if index := slices.IndexFunc(catalog.Owned, func(table *transfer.Table) bool { return table.Target.Table == copied }); index >= 0 {
			return catalog.Owned[index], true
		}
	}
	side, owned := transfer.Side{Table: copied, Tenant: deletion.Applier.Lease.Tenant}, deletion.OwnerSchema.GetTable(copied.Name)
	table = &transfer.Table{Source: side, Target: side}
	isSameColumn := func(left, right tenancy.Column) bool {
		return left.Name == right.Name && left.GetBaseType() == right.GetBaseType()
	}
	if owned == nil || owned.Kind != tenancy.KindOwned || !slices.EqualFunc(owned.Key, copied.Key, isSameColumn) {
		return table, false
	}
	table.Source.Table = owned
	return table.RestrictComparison(func(column tenancy.Column) bool {
		return slices.ContainsFunc(copied.Columns, func(other tenancy.Column) bool { return isSameColumn(column, other) })
	}), true
}

// listAllKeys visits each key of the copy's rows in fromSQL as one that the owner lacks.
func (deletion DeletionAudit) listAllKeys(ctx context.Context, table *transfer.Table, fromSQL string, visit differenceVisitor) error {
	return deletion.Pair.Target.Pool.Use(ctx, func(conn *pgx.Conn) error {
		query := "SELECT DISTINCT " + table.Target.GetKeySQL(table.Target.Key) + " " + fromSQL
		return transfer.ForEachKey(ctx, conn, query, func(key changelog.Key) error { return visit(key, verify.DifferenceExtra) })
	})
}

// CountUnauditedKeys returns the number of the tenant's keys that a repair or a DeletionAudit has preserved under lease's epoch. No audit's result has those.
func CountUnauditedKeys(ctx context.Context, querier pg.Querier, lease fence.Lease) (keyCount int64, err error) {
	err = querier.QueryRow(ctx, "SELECT count(*) FROM cellshift.copy_audit_difference WHERE tenant = $1 AND epoch = $2 AND request = 0 AND "+SurvivesPurgeSQL, lease.Tenant, lease.Epoch).Scan(&keyCount)
	if err != nil {
		return 0, fmt.Errorf("count the preserved keys: %w", err)
	}
	return keyCount, nil
}
