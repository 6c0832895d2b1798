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
	// firstBulkID follows the seeded rows of every tenant, and precedes the values of the sequences.
	firstBulkID = 1 << 36
)

// bulkLoad is the input of one COPY.
type bulkLoad struct {
	table string
	// hasExplicitIDs is false if the table's sequence supplies the keys.
	hasExplicitIDs bool
}

// bulkLoads are one to four parents away from a tenant column. All tables but the last have children.
var bulkLoads = []bulkLoad{{"issues", false}, {"comments", false}, {"attachments", false}, {"versions", false}, {"issues", true}}

// compareBulkStatements times a COPY of bulkRowCount rows and then their UPDATE, for each of bulkLoads.
func (b *benchmark) compareBulkStatements(ctx context.Context) error {
	if err := b.startSubjects(ctx, dataset{applicationFile, formatApplicationSQL}); err != nil {
		return err
	}
	for _, current := range b.states {
		if err := b.enterState(ctx, current); err != nil {
			return err
		}
		for _, load := range bulkLoads {
			if err := b.compareBulkLoad(ctx, current, load); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *benchmark) compareBulkLoad(ctx context.Context, current state, load bulkLoad) error {
	label, columns := current.name+" "+load.table, "parent_id, body"
	if load.hasExplicitIDs {
		label, columns = label+" with IDs", columns+", id"
	}
	rows, updateTimes := b.formatBulkRows(current.tenant, load), map[*subject][]float64{}
	err := b.compareSubjects(label+" COPY", "ms", func(s *subject, _ int) (float64, error) {
		copyTime, updateTime, err := timeBulkStatements(ctx, s, current, load.table, columns, rows)
		updateTimes[s] = append(updateTimes[s], updateTime)
		return copyTime, err
	})
	if err != nil {
		return err
	}
	return b.compareSubjects(label+" UPDATE", "ms", func(s *subject, round int) (float64, error) { return updateTimes[s][round], nil })
}

func (b *benchmark) formatBulkRows(tenant int, load bulkLoad) string {
	var rows strings.Builder
	for index := range bulkRowCount {
		parent := index / (bulkRowCount / bulkParentCount)
		if b.interleavesParents {
			parent = index % bulkParentCount
		}
		fmt.Fprintf(&rows, "%d\tThe body of row %d", tenant*idsPerTenant+parent, index)
		if load.hasExplicitIDs {
			fmt.Fprintf(&rows, "\t%d", firstBulkID+index)
		}
		rows.WriteByte('\n')
	}
	return rows.String()
}

// timeBulkStatements returns milliseconds. It deletes the rows again.
func timeBulkStatements(ctx context.Context, s *subject, current state, table, columns, rows string) (copyTime, updateTime float64, err error) {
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
		return conn.CopyFrom(ctx, strings.NewReader(rows), "COPY "+table+" ("+columns+") FROM STDIN")
	})
	if err != nil {
		return 0, 0, err
	}
	condition := fmt.Sprint(" WHERE id >= ", firstBulkID)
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
