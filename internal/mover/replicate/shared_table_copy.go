package replicate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// sharedTableCopy is a row of cellshift.shared_table_copy.
type sharedTableCopy struct {
	table      *transfer.Table
	signature  chunk.Signature
	resumeKey  []string
	isComplete bool
}

// refreshSharedRows copies the shared rows whose changes the run may have missed, and the immutable rows that earlier runs have not reached.
func (sharedRows *sharedRowCopier) refreshSharedRows(ctx context.Context) error {
	return sharedRows.runWithKeepalive(ctx, func() error {
		var incomplete []sharedTableCopy
		for _, table := range sharedRows.applier.Catalog.Shared {
			record, err := sharedRows.refreshSharedTable(ctx, table)
			if err == nil {
				err = sharedRows.applier.ResumeAllReferences(ctx, table)
			}
			if err != nil {
				return err
			}
			if table.Source.CopiesAllRows() && !record.isComplete {
				incomplete = append(incomplete, record)
			}
		}
		for _, record := range incomplete {
			if err := sharedRows.copyImmutableTable(ctx, record.table, record.resumeKey, func(resumeKey []string) error {
				record.resumeKey, record.isComplete = resumeKey, resumeKey == nil
				defer failpoint.Reach("immutable/after-progress")
				return sharedRows.saveTableCopy(ctx, record)
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// refreshSharedTable returns the record of table. Unless an earlier run has saved one with this run's signature, it first copies the imported rows again.
func (sharedRows *sharedRowCopier) refreshSharedTable(ctx context.Context, table *transfer.Table) (sharedTableCopy, error) {
	applier := sharedRows.applier
	record := sharedTableCopy{table: table, signature: sharedRows.getSharedSignature(table)}
	err := applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT resume_key, is_complete FROM cellshift.shared_table_copy WHERE (tenant, relation, signature) = ($1, $2, $3)",
			sharedRows.Lease.Tenant, table.GetName(), record.signature).Scan(&record.resumeKey, &record.isComplete)
	})
	if err == nil && (sharedRows.specification.GetIsReverse() || sharedRows.specification.GetIsRevert()) {
		applier.AssumeOmittedRows()
	}
	if !errors.Is(err, pgx.ErrNoRows) {
		return record, err
	}
	failpoint.Reach("shared/before-refresh")
	imported, err := applier.ListCopiedKeys(ctx, table, nil)
	if err == nil {
		err = applier.RefreshSharedRows(ctx, table, imported)
	}
	if err == nil {
		err = sharedRows.saveTableCopy(ctx, record)
	}
	return record, err
}

// getSharedSignature also covers the table's rule, and the order of its keys.
func (sharedRows *sharedRowCopier) getSharedSignature(table *transfer.Table) chunk.Signature {
	if table.Source.Sharing != tenancy.SharingImmutable {
		return chunk.Signature(rand.Text()) // A migration can change the target's rows, which no log shows.
	}
	return chunk.Signature(fmt.Sprintln(sharedRows.sharedSignatures[table.GetName()], table.Source.CopiesAllRows(), sharedRows.source.Catalog.Collation))
}

func (sharedRows *sharedRowCopier) saveTableCopy(ctx context.Context, record sharedTableCopy) error {
	return sharedRows.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `INSERT INTO cellshift.shared_table_copy VALUES ($1, $2, $3, $4, $5)
			ON CONFLICT (tenant, relation) DO UPDATE SET signature = $3, resume_key = $4, is_complete = $5`,
			sharedRows.Lease.Tenant, record.table.GetName(), record.signature, record.resumeKey, record.isComplete)
		if err != nil {
			return fmt.Errorf("record the copy of %s: %w", record.table.GetName(), err)
		}
		return nil
	})
}
