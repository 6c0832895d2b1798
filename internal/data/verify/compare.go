// Package verify compares the tenant's rows on two cells.
//
// Hashes are computed in the servers, over the text form of each value unless its type has
// a cheaper equivalent. Unlike a binary image or an equality operator, that form is the same on
// every cell and major version, and differs for any two values that a client can tell apart.
package verify

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// View is one cell as of one snapshot.
type View struct {
	Pool     *pg.Pool
	Snapshot pg.SnapshotID
	// GetPacingSQL, if not nil, is the method of throttle.Throttle with which CompareRanges and ListRowHashes limit their rate.
	GetPacingSQL func(tableOID uint32, alias string) string
}

// Pair is a source snapshot and the target snapshot taken right after its round.
type Pair struct {
	Source, Target View
}

type checksum struct {
	rowCount int64
	hashSum  string
}

// CompareRanges reports, for each range, whether the tenant's rows in it are equal on both cells.
func (pair Pair) CompareRanges(ctx context.Context, ranges []transfer.TableRange) (areEqual []bool, err error) {
	getHashSQL := getRowHashSQL
	if len(ranges) > 1 { // Only small tables are compared together.
		getHashSQL = getTextHashSQL
	}
	var sourceScript, targetScript strings.Builder
	for _, selected := range ranges {
		table := selected.Table
		sourceScript.WriteString(pair.Source.getChecksumSQL(getHashSQL(table, table.Source), table.Source, selected.Range))
		targetScript.WriteString(pair.Target.getChecksumSQL(getHashSQL(table, table.Target), table.Target, selected.Range))
	}
	var source, target []string
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { source, err = pair.Source.runScript(ctx, sourceScript.String()); return err })
	group.Go(func() (err error) { target, err = pair.Target.runScript(ctx, targetScript.String()); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index := range ranges {
		areEqual = append(areEqual, source[index] == target[index])
	}
	return areEqual, nil
}

// getChecksumSQL returns a whole transaction, so that a script holds no table's lock while it waits for the next.
func (view View) getChecksumSQL(hashSQL string, side transfer.Side, keyRange transfer.Range) string {
	return fmt.Sprintf("%sSELECT concat(%s, '/', sum(%s)) %s;COMMIT;", view.Snapshot.GetBeginSQL(), view.getCountSQL(side.OID), hashSQL, side.GetRangeSQL(keyRange))
}

// getCountSQL returns an aggregate that counts the selected rows of the table with tableOID, and paces the statement.
func (view View) getCountSQL(tableOID uint32) string {
	if view.GetPacingSQL == nil {
		return "count(*)"
	}
	return "count(" + view.GetPacingSQL(tableOID, transfer.Alias) + ")"
}

// runScript returns the first column of each row.
func (view View) runScript(ctx context.Context, script string) (values []string, err error) {
	err = view.Pool.Use(ctx, func(conn *pgx.Conn) error {
		results, err := conn.PgConn().Exec(ctx, script).ReadAll()
		for _, result := range results {
			for _, row := range result.Rows {
				values = append(values, string(row[0]))
			}
		}
		return err
	})
	return values, err
}

// DifferenceKind says how a key differs on the target.
type DifferenceKind string

// The values of DifferenceKind.
const (
	DifferenceMissing DifferenceKind = "is missing on the target"
	DifferenceExtra   DifferenceKind = "exists only on the target"
	DifferenceChanged DifferenceKind = "has other values on the target"
	// DifferenceSurplus occurs only if the key is not unique.
	DifferenceSurplus DifferenceKind = "has more rows on the target"
)

// IsMissingOnSource reports whether a repair deletes rows that the source lacks.
func (kind DifferenceKind) IsMissingOnSource() bool {
	return kind == DifferenceExtra || kind == DifferenceSurplus
}

type keyChecksum struct {
	// sortKey is the text of the key, which both cells and Go order bytewise.
	sortKey string
	values  []string
	checksum
}

// ListDifferences visits each key in keyRange whose rows differ. It merges two sorted
// streams, so its memory does not depend on the size of the range.
func (pair Pair) ListDifferences(ctx context.Context, table *transfer.Table, keyRange transfer.Range, visit func(changelog.Key, DifferenceKind) error) error {
	var sourceErr, targetErr error
	nextSource, stopSource := iter.Pull(pair.Source.listChecksums(ctx, table, table.Source, table.Source.GetRangeSQL(keyRange), &sourceErr))
	defer stopSource()
	nextTarget, stopTarget := iter.Pull(pair.Target.listChecksums(ctx, table, table.Target, table.Target.GetRangeSQL(keyRange), &targetErr))
	defer stopTarget()
	source, hasSource := nextSource()
	target, hasTarget := nextTarget()
	for (hasSource || hasTarget) && sourceErr == nil && targetErr == nil {
		var err error
		switch {
		case !hasTarget || hasSource && source.sortKey < target.sortKey:
			err = visit(changelog.NewKey(source.values...), DifferenceMissing)
			source, hasSource = nextSource()
		case !hasSource || target.sortKey < source.sortKey:
			err = visit(changelog.NewKey(target.values...), DifferenceExtra)
			target, hasTarget = nextTarget()
		default:
			if source.rowCount < target.rowCount {
				err = visit(changelog.NewKey(source.values...), DifferenceSurplus)
			} else if source.checksum != target.checksum {
				err = visit(changelog.NewKey(source.values...), DifferenceChanged)
			}
			source, hasSource = nextSource()
			target, hasTarget = nextTarget()
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return fmt.Errorf("list differences in %s: %w", table.GetName(), err)
	}
	return nil
}

func (view View) listChecksums(ctx context.Context, table *transfer.Table, side transfer.Side, fromSQL string, failure *error) iter.Seq[keyChecksum] {
	query := fmt.Sprintf(`SELECT encode(convert_to(key, 'SQL_ASCII'), 'hex') COLLATE "C", key::text[], count(*), sum(hash)::text
		FROM (SELECT (%s)::text COLLATE "C", %s %s) rows(key, hash) GROUP BY key ORDER BY 1`, side.GetKeySQL(side.Key), getRowHashSQL(table, side), fromSQL)
	return func(yield func(keyChecksum) bool) {
		*failure = view.Pool.UseSnapshot(ctx, view.Snapshot, func(conn *pgx.Conn) error {
			rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec)
			defer rows.Close()
			for rows.Next() {
				var row keyChecksum
				if err := rows.Scan(&row.sortKey, &row.values, &row.rowCount, &row.hashSum); err != nil || !yield(row) {
					return err
				}
			}
			return rows.Err()
		})
	}
}
