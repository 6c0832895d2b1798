package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/local"
)

const (
	bulkRowCount    = 100_000
	bulkParentCount = 2000
	// firstBulkID follows the seeded rows of every tenant.
	firstBulkID = 1 << 36
)

// chainTables are one to four parents away from a tenant column.
var chainTables = []string{"issues", "comments", "attachments", "versions"}

// compareBulkStatements times a COPY of bulkRowCount rows and then their UPDATE, for each parent chain.
func (b *benchmark) compareBulkStatements(ctx context.Context) error {
	if err := b.startSubjects(ctx, dataset{applicationFile, formatApplicationSQL}); err != nil {
		return err
	}
	for _, current := range b.states {
		if err := b.enterState(ctx, current); err != nil {
			return err
		}
		rows := b.formatBulkRows(current.tenant)
		for index, table := range chainTables {
			updateTimes := map[*subject][]float64{}
			label := fmt.Sprintf("%s depth %d", current.name, index+1)
			err := b.compareSubjects(label+" COPY", "ms", func(s *subject, _ int) (float64, error) {
				copyTime, updateTime, err := timeBulkStatements(ctx, s, current, table, rows)
				updateTimes[s] = append(updateTimes[s], updateTime)
				return copyTime, err
			})
			if err != nil {
				return err
			}
			if err := b.compareSubjects(label+" UPDATE", "ms", func(s *subject, round int) (float64, error) { return updateTimes[s][round], nil }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *benchmark) formatBulkRows(tenant int) string {
	var rows strings.Builder
	for index := range bulkRowCount {
		parent := index / (bulkRowCount / bulkParentCount)
		if b.interleavesParents {
			parent = index % bulkParentCount
		}
		fmt.Fprintf(&rows, "%d\t%d\tThe body of row %d\n", firstBulkID+index, tenant*idsPerTenant+parent, index)
	}
	return rows.String()
}

// timeBulkStatements returns milliseconds. It deletes the rows again.
func timeBulkStatements(ctx context.Context, s *subject, current state, table, rows string) (copyTime, updateTime float64, err error) {
	conn, err := pgconn.Connect(ctx, string(s.getClientDSN(current)))
	if err != nil {
		return 0, 0, err
	}
	defer func() { _ = conn.Close(ctx) }()
	timeStatement := func(run func() (pgconn.CommandTag, error)) (float64, error) {
		start := time.Now()
		tag, err := run()
		if err == nil && tag.RowsAffected() != bulkRowCount {
			err = fmt.Errorf("the result is %s, expected %d rows", tag, bulkRowCount)
		}
		return 1000 * time.Since(start).Seconds(), err
	}
	copyTime, err = timeStatement(func() (pgconn.CommandTag, error) {
		return conn.CopyFrom(ctx, strings.NewReader(rows), "COPY "+table+" (id, parent_id, body) FROM STDIN")
	})
	if err != nil {
		return 0, 0, err
	}
	condition := fmt.Sprintf(" WHERE id BETWEEN %d AND %d", firstBulkID, firstBulkID+bulkRowCount)
	updateTime, err = timeStatement(func() (pgconn.CommandTag, error) {
		return conn.ExecParams(ctx, "UPDATE "+table+" SET revision = revision + 1"+condition, nil, nil, nil, nil).Close()
	})
	if err != nil {
		return 0, 0, err
	}
	// Replica role skips the foreign key checks, and the mover's setting the fence.
	adminDSN := s.getGroup(current).GetAdminDSN(local.Database)
	if err := harness.ExecuteSQL(ctx, adminDSN, "SET session_replication_role = replica; SET cellshift.mover = on; DELETE FROM "+table+condition); err != nil {
		return 0, 0, err
	}
	return copyTime, updateTime, harness.ExecuteSQL(ctx, adminDSN, "VACUUM "+table)
}
