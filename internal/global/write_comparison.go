package global

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// writeID is the key of cellshift.global_trigger_write.
type writeID string

// writeEffect is what two cells must agree in: an inserted row, a deleted row, or an updated column with its numeric difference.
// Keys and other values can depend on the cell's sequences, clock and session.
type writeEffect struct {
	tenant                               domain.TenantKey
	table, operation, column, difference string
}

type triggerWrite struct {
	id      writeID
	isOwner bool
	// isReplicated is true if every cell had applied the write's deletion before its own writes were read.
	isReplicated bool
	effects      []writeEffect
	// results has, by column, the value after an UPDATE. For an owner's write it has only the unchanged columns.
	results map[string]writeResult
}

// writeResult is the value of a column after an UPDATE.
type writeResult struct {
	tenant        domain.TenantKey
	table, column string
	valueDigest   [sha256.Size]byte
}

// effectCounts has how often the owners have recorded each effect.
type effectCounts struct {
	replicated, total map[writeEffect]int
	// isUnchanged is true for a value that an owner's row had both before and after an UPDATE. The owner can have assigned it.
	isUnchanged map[writeResult]bool
}

func newEffectCounts() effectCounts {
	return effectCounts{map[writeEffect]int{}, map[writeEffect]int{}, map[writeResult]bool{}}
}

// CompareTriggerWrites deletes the recorded writes to departed tenants that their owners have made too, and marks the others as conflicts.
// cells must have a session on every cell. It returns ErrNotCurrent if a replica does not catch up within timeout.
func CompareTriggerWrites(ctx context.Context, cells []pg.Querier, timeout time.Duration) error {
	writes, err := collectTriggerWrites(ctx, cells, timeout)
	if err != nil {
		return fmt.Errorf("read cellshift.global_trigger_write: %w", err)
	}
	counts := newEffectCounts()
	ownerIDs := make([][]writeID, len(cells))
	for index := range cells {
		ownerIDs[index] = counts.addOwnerWrites(writes[index])
	}
	for index, cell := range cells {
		matchedIDs, conflictIDs := counts.matchWrites(writes[index])
		if err := resolveTriggerWrites(ctx, cell, matchedIDs, conflictIDs); err != nil {
			return err
		}
	}
	// The owners' records are deleted last, so that a failure causes no conflict.
	for index, cell := range cells {
		if err := resolveTriggerWrites(ctx, cell, ownerIDs[index], nil); err != nil {
			return err
		}
	}
	return nil
}

// collectTriggerWrites returns the unresolved writes of each of cells.
func collectTriggerWrites(ctx context.Context, cells []pg.Querier, timeout time.Duration) (writes [][]triggerWrite, err error) {
	isReplicated := map[writeID]bool{}
	for _, cell := range cells {
		var ids []writeID
		if err := cell.QueryRow(ctx, `SELECT ARRAY(SELECT id::text FROM cellshift.global_trigger_write WHERE NOT is_conflict)`).Scan(&ids); err != nil {
			return nil, err
		}
		for _, id := range ids {
			isReplicated[id] = true
		}
	}
	writes = make([][]triggerWrite, len(cells))
	for index, cell := range cells {
		if err := WaitUntilCurrent(ctx, cell, 1, timeout); err != nil {
			return nil, err
		}
		if writes[index], err = readTriggerWrites(ctx, cell, isReplicated); err != nil {
			return nil, err
		}
	}
	return writes, nil
}

func readTriggerWrites(ctx context.Context, cell pg.Querier, isReplicated map[writeID]bool) ([]triggerWrite, error) {
	rows, _ := cell.Query(ctx, `SELECT id::text, is_owner, tenant, table_name, CASE WHEN old_row IS NULL THEN 'INSERT' WHEN new_row IS NULL THEN 'DELETE' ELSE 'UPDATE' END,
		column_names, numeric_column_names, coalesce(old_row, ''), coalesce(new_row, '')
		FROM cellshift.global_trigger_write WHERE NOT is_conflict ORDER BY created_at`) // CollectRows reports the error.
	type assignment struct {
		effect       writeEffect
		oldRowDigest [sha256.Size]byte
	}
	assignmentCounts := map[assignment]int{}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (write triggerWrite, err error) {
		var effect writeEffect
		var columnNames, numericColumnNames []string
		var oldRow, newRow string
		err = row.Scan(&write.id, &write.isOwner, &effect.tenant, &effect.table, &effect.operation, &columnNames, &numericColumnNames, &oldRow, &newRow)
		write.isReplicated = isReplicated[write.id]
		write.addEffects(effect, columnNames, numericColumnNames, convertRecordFields(oldRow), convertRecordFields(newRow))
		// An exempt copy skips its writes, so a repeated assignment differs from the same old row each time. On the owner only the first one does.
		write.effects = slices.DeleteFunc(write.effects, func(effect writeEffect) bool {
			if write.isOwner || effect.column == "" || effect.difference != "" {
				return false
			}
			key := assignment{effect, sha256.Sum256([]byte(oldRow))}
			assignmentCounts[key]++
			return assignmentCounts[key] > 1
		})
		return write, err
	})
}

// addEffects adds one effect for each column that an UPDATE has changed, and the effect itself if a row image is absent.
func (write *triggerWrite) addEffects(effect writeEffect, columnNames, numericColumnNames, oldFields, newFields []string) {
	if len(oldFields) != len(columnNames) || len(newFields) != len(columnNames) {
		write.effects = append(write.effects, effect)
		return
	}
	write.results = map[string]writeResult{}
	for index, name := range columnNames {
		isUnchanged := oldFields[index] == newFields[index]
		if isUnchanged || !write.isOwner {
			write.results[name] = writeResult{effect.tenant, effect.table, name, sha256.Sum256([]byte(newFields[index]))}
		}
		if isUnchanged {
			continue
		}
		effect.column, effect.difference = name, ""
		if slices.Contains(numericColumnNames, name) {
			effect.difference = formatDifference(oldFields[index], newFields[index])
		}
		write.effects = append(write.effects, effect)
	}
}

// formatDifference subtracts two results of convertRecordFields. It returns "" unless both are finite numbers.
func formatDifference(oldField, newField string) string {
	oldValue, isOldValid := new(big.Rat).SetString(strings.Trim(oldField, `"`))
	newValue, isNewValid := new(big.Rat).SetString(strings.Trim(newField, `"`))
	if !isOldValid || !isNewValid {
		return ""
	}
	return newValue.Sub(newValue, oldValue).RatString()
}

// addOwnerWrites counts the effects of the owners' writes, and returns the IDs of the replicated ones.
func (counts effectCounts) addOwnerWrites(writes []triggerWrite) (replicatedIDs []writeID) {
	for _, write := range writes {
		if !write.isOwner {
			continue
		}
		for _, result := range write.results {
			counts.isUnchanged[result] = true
		}
		for _, effect := range write.effects {
			counts.total[effect]++
			if write.isReplicated {
				counts.replicated[effect]++
			}
		}
		if write.isReplicated {
			replicatedIDs = append(replicatedIDs, write.id)
		}
	}
	return replicatedIDs
}

// matchWrites pairs each effect of one cell's writes to departed tenants with one of an owner. A write in neither result awaits the next comparison.
func (counts effectCounts) matchWrites(writes []triggerWrite) (matchedIDs, conflictIDs []writeID) {
	usedCounts := map[writeEffect]int{}
	for _, write := range writes {
		if write.isOwner {
			continue
		}
		for _, effect := range write.effects {
			usedCounts[effect]++
		}
		exceedsCounts := func(available map[writeEffect]int) bool {
			return slices.ContainsFunc(write.effects, func(effect writeEffect) bool {
				return usedCounts[effect] > available[effect] && !counts.isUnchanged[write.results[effect.column]]
			})
		}
		if !exceedsCounts(counts.replicated) {
			matchedIDs = append(matchedIDs, write.id)
		} else if write.isReplicated && exceedsCounts(counts.total) {
			conflictIDs = append(conflictIDs, write.id)
		}
	}
	return matchedIDs, conflictIDs
}

func resolveTriggerWrites(ctx context.Context, cell pg.Querier, deletedIDs, conflictIDs []writeID) error {
	_, err := cell.Exec(ctx, `WITH deleted AS (DELETE FROM cellshift.global_trigger_write WHERE id = ANY ($1::text[]::uuid[]))
		UPDATE cellshift.global_trigger_write SET is_conflict = true WHERE id = ANY ($2::text[]::uuid[])`, deletedIDs, conflictIDs)
	if err != nil {
		return fmt.Errorf("resolve the rows of cellshift.global_trigger_write: %w", err)
	}
	return nil
}

// CheckTriggerWrites reports whether the cell has writes for CompareTriggerWrites. It also returns an error while the cell has a conflict.
func CheckTriggerWrites(ctx context.Context, cell pg.Querier) (needsComparison bool, err error) {
	var conflictCount int
	var example string
	err = cell.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.global_trigger_write WHERE NOT is_conflict), count(*), coalesce(min(format('%s of tenant %s', table_name, tenant)), '')
		FROM cellshift.global_trigger_write WHERE is_conflict`).Scan(&needsComparison, &conflictCount, &example)
	if err != nil {
		return false, fmt.Errorf("count the rows of cellshift.global_trigger_write: %w", err)
	} else if conflictCount > 0 {
		err = fmt.Errorf("conflict: the triggers of global deletions have made %d writes to departed tenants that their owners have not made, such as to %s; "+
			"read them in cellshift.global_trigger_write WHERE is_conflict, repeat on the owner those that it needs, and delete them", conflictCount, example)
	}
	return needsComparison, err
}
