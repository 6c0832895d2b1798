package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Prepare reads what transfers need from both cells. Call it before any other method.
func (applier *Applier) Prepare(ctx context.Context) error {
	return applier.useConnections(ctx, func(source, target *pgx.Conn) error {
		applier.isSourceUTF8 = pg.GetEncoding(source) == nil
		contexts, err := pg.ReadExpressionContexts(ctx, target)
		if err != nil {
			return err
		}
		applier.Catalog.SetExpressionContexts(contexts)
		var mayHaveOrphans bool
		if err := target.QueryRow(ctx, "SELECT cellshift.has_replica_writes()").Scan(&mayHaveOrphans); err != nil {
			return fmt.Errorf("read whether the target relies on its foreign keys: %w", err)
		}
		for _, table := range applier.Catalog.Owned {
			table.mayHaveOrphans = mayHaveOrphans
		}
		return nil
	})
}

// SetExpressionContexts gives each table its context on the target, from contexts, which has them by OID.
func (catalog *Catalog) SetExpressionContexts(contexts map[uint32]pg.ExpressionContext) {
	for _, table := range catalog.byOID {
		table.expressionContext = contexts[table.Target.OID]
		if table.copyOptions == "" {
			// The input of money, unlike that of other types, must have the settings of the output.
			table.expressionContext = table.expressionContext.WithoutSetting("lc_monetary")
		}
		table.enterSQL, table.leaveSQL = table.expressionContext.GetEnterSQL(), table.expressionContext.GetLeaveSQL()
	}
}

// copyRows begins the target's transaction, and replaces the rows of transfer in it. It reads
// back those that are selected by key. It returns the source's output for each item. The result of getChecks runs after
// the writes, in their round trip unless the rows are staged.
func (applier *Applier) copyRows(ctx context.Context, transfer transfer, source, target *pgx.Conn, getChecks func(sent []copyOutput) checkScript) ([]copyOutput, error) {
	isByKey := transfer.items[0].keys != nil
	targetScript, readBackScript := applier.getTargetScript(transfer), ""
	if isByKey {
		readBackScript = transfer.getReadBackScript()
	}
	if !transfer.evicts {
		targetScript += readBackScript
	}
	rows := pipeline{sourceScript: transfer.getSourceScript(), targetScript: targetScript, hashRows: isByKey, pace: transfer.pace}
	if first := &transfer.items[0]; first.admit != nil {
		rows.filter = first.newRowFilter(source)
	} else if first.spilled != nil {
		rows.sourceScript, rows.spilled = "", first
	}
	var checks checkScript
	if !transfer.evicts {
		rows.getNextScript = func(sent []copyOutput) string {
			checks = getChecks(sent)
			return checks.getSQL()
		}
	}
	sent, stored, err := rows.run(ctx, source.PgConn(), target.PgConn())
	if err == nil && transfer.pace != nil {
		// A proxy may have closed the idle connection while the rows in its buffers were paced. Few transfers need it again.
		if err := source.Ping(ctx); err != nil {
			pg.Close(source)
		}
	}
	if err == nil && transfer.evicts {
		err = applier.insertStagedRows(ctx, source, target, transfer, sent)
		if err == nil {
			_, stored, err = pipeline{targetScript: readBackScript, hashRows: true}.run(ctx, source.PgConn(), target.PgConn())
		}
	}
	// This verifies the keys that change after their chunk was verified.
	for index := 0; isByKey && err == nil && index < len(transfer.items); index++ {
		err = transfer.items[index].table.compareStoredRows(sent[index], stored[index])
	}
	switch {
	case err != nil:
		return nil, err
	case transfer.evicts:
		return sent, getChecks(sent).executeStatements(ctx, target)
	}
	return sent, checks.receiveResults(ctx, target)
}

func (transfer transfer) getSourceScript() string {
	var script strings.Builder
	script.WriteString(transfer.snapshot.GetBeginSQL() + transfer.sourcePrologue)
	for _, item := range transfer.items {
		table, sourceSQL, referrers := item.table, item.getSourceSQL(), item.includeUpdatedKeys()
		pages := item.keyRange.Pages
		switch {
		case pages != nil:
			script.WriteString(table.getExtractionSQL(*pages))
		case item.keys == nil && table.Source.DependsOnRowOrder:
			script.WriteString(table.getCopyOutSQL(table.Source, sourceSQL+" ORDER BY "+Alias+".ctid"))
		default:
			script.WriteString(table.getCopyOutSQL(table.Source, sourceSQL))
		}
		for _, reference := range table.references {
			script.WriteString(reference.getValuesSQL(referrers.getSourceSQL()))
		}
		script.WriteString(referrers.getUnsettledKeysSQL())
		if item.keys != nil {
			script.WriteString(table.getGeneratedChecksumSQL(table.Source, sourceSQL))
		} else if pages != nil {
			script.WriteString(pages.Heap.GetFileNodeSQL())
		}
	}
	return script.String() + "COMMIT"
}

// getTargetScript has all deletes before the first COPY, so that tables with one owner share one change of role.
func (applier *Applier) getTargetScript(transfer transfer) string {
	var script strings.Builder
	if transfer.isTrial {
		script.WriteString("BEGIN READ WRITE;" + fence.MoverTransactionSQL)
	} else {
		script.WriteString("BEGIN;" + fence.GetLeaseCheckSQL(applier.Lease) + ";SET LOCAL synchronous_commit = off;")
	}
	script.WriteString(transfer.prologue)
	if !transfer.isTrial {
		script.WriteString(getUnusedIDAssertionSQL(transfer.items))
	}
	for index, item := range transfer.items {
		target := item.table.Target
		if transfer.evicts {
			script.WriteString(item.table.expressionContext.GetTemporaryTableSQL(getStagingName(index), "LIKE "+target.Name.Quote()+" INCLUDING GENERATED"))
		}
		switch {
		case item.keys == nil || transfer.updates:
		case transfer.isTrial:
			script.WriteString("DELETE " + target.getImportedKeysSQL(item.keys) + ";")
		default:
			script.WriteString(target.GetDeleteSQL(target.getImportedKeysSQL(item.keys), "") + ";")
		}
	}
	var enterSQL, leaveSQL string
	for index, item := range transfer.items {
		table, destination := item.table, item.table.Target.Name.Quote()
		if table.enterSQL != enterSQL {
			script.WriteString(leaveSQL + table.enterSQL)
			enterSQL, leaveSQL = table.enterSQL, table.leaveSQL
		}
		if transfer.evicts {
			destination = getStagingName(index)
		}
		fmt.Fprintf(&script, "COPY %s (%s) FROM STDIN%s;", destination, JoinColumns(table.copyColumns, tenancy.Column.Quote), table.copyOptions)
	}
	return script.String() + leaveSQL
}

func (transfer transfer) getReadBackScript() string {
	var script strings.Builder
	for _, item := range transfer.items {
		table, target := item.table, item.table.Target
		storedSQL := target.getFromSQL(item.getInsertedPredicate())
		if transfer.updates {
			storedSQL = target.getImportedKeysSQL(item.keys)
		}
		script.WriteString(table.getCopyOutSQL(target, storedSQL) + table.getGeneratedChecksumSQL(target, storedSQL))
	}
	return script.String()
}

func (table *Table) getCopyOutSQL(side Side, fromSQL string) string {
	return fmt.Sprintf("COPY (SELECT %s %s) TO STDOUT%s;", JoinColumns(table.copyColumns, side.GetValueSQL), fromSQL, table.copyOptions)
}

// listGeneratedColumns returns the compared columns that the target computes.
func (table *Table) listGeneratedColumns() []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.ListComparedColumns()), func(column tenancy.Column) bool { return !column.Generated })
}

// getGeneratedChecksumSQL returns a query for a checksum of the selected rows' generated columns, or "" if there are none.
func (table *Table) getGeneratedChecksumSQL(side Side, fromSQL string) string {
	columns := table.listGeneratedColumns()
	if len(columns) == 0 {
		return ""
	}
	return fmt.Sprintf(`SELECT sum(hashtextextended(ROW(%s)::text COLLATE "C", 0)) %s;`, JoinColumns(slices.Concat(table.Source.Key, columns), side.GetValueSQL), fromSQL)
}

// compareStoredRows compares the outputs of the source's script and of the read-back. The last result of each is that of getGeneratedChecksumSQL.
func (table *Table) compareStoredRows(sent, stored copyOutput) error {
	if sent.digest != stored.digest {
		return fmt.Errorf("%w in %s: the target stored %d rows that differ from the %d rows written to it; check its triggers and rules",
			errStoredRowsDiffer, table.GetName(), stored.rowCount, sent.rowCount)
	}
	if len(stored.results) > 0 && !slices.Equal(sent.results[len(sent.results)-1], stored.results[0]) {
		return fmt.Errorf("%w in %s: the target computes another value than the source has stored in one of the generated columns (%s); it uses the settings of role %s, so give that role those of the application's sessions, and compare the cells' expressions and major versions",
			errStoredRowsDiffer, table.GetName(), JoinColumns(table.listGeneratedColumns(), getColumnName), table.expressionContext.Owner)
	}
	return nil
}

func getColumnName(column tenancy.Column) string { return column.Name }
