package idrange

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

//go:embed install.sql
var installTemplate string

var (
	undigestedInstallSQL = strings.NewReplacer("@functions@", functionsSQL,
		"@dependents@", formatDependentsSQL("candidate.table_oids", "candidate.column_names")).Replace(installTemplate)
	installDigest = fmt.Sprintf("%.16x", sha256.Sum256([]byte(undigestedInstallSQL)))
	installSQL    = strings.ReplaceAll(undigestedInstallSQL, "@digest@", installDigest)
)

const (
	functionsSQL = `cellshift.list_sequence_users, cellshift.alter_sequence, cellshift.record_declared_limits, cellshift.set_sequence_limits, cellshift.restore_declared_limits,
		cellshift.record_issued_range, cellshift.advance_sequence, cellshift.apply_share, cellshift.exclude_values, cellshift.run_limit_changes, cellshift.find_initial_range, cellshift.limit_new_sequence, cellshift.offset_sequences, cellshift.get_sequence_position,
		cellshift.is_tenant_table, cellshift.list_table_sequences, cellshift.list_member_tables,
		cellshift.record_column_counts, cellshift.reconcile_column_counts, cellshift.is_new_column, cellshift.refuse_sequence`
	uninstallSQL = `DROP FUNCTION IF EXISTS ` + functionsSQL + `, cellshift.offset_new_sequences CASCADE;
		DROP VIEW IF EXISTS cellshift.supplied_column;
		DROP TABLE IF EXISTS cellshift.table_column_count, cellshift.sequence_share, cellshift.sequence_column, cellshift.sequence_setting, cellshift.purged_position, cellshift.sequence_limit, cellshift.issued_range CASCADE`
)

// idRangeLockKey is the advisory lock that serialises changes of a cell's shares. It is only taken
// in a pipeline that also commits, so a paused client cannot hold it.
const idRangeLockKey = 0x63656c6c5f736571 // "cell_seq"

// storeIDRangeSQL stores a share if it ends above the stored one, so a delayed call has no effect.
const storeIDRangeSQL = `
	INSERT INTO cellshift.sequence_share AS stored (sequence_name, is_descending, holder, first_value, last_value, base_value, remap_base_value, is_ordered) VALUES (%s, %t, %s, %d, %d, %d, %d, %t)
	ON CONFLICT (sequence_name, is_descending) DO UPDATE
	SET holder = excluded.holder, first_value = excluded.first_value, last_value = excluded.last_value, base_value = excluded.base_value, remap_base_value = excluded.remap_base_value
	WHERE CASE WHEN stored.is_descending THEN excluded.last_value < stored.last_value ELSE excluded.last_value > stored.last_value END;`

// listChanges returns what makes the limits of the cell's sequences those of decided.
func (decided allocation) listChanges(current *survey) (changes []limitChange) {
	for _, granted := range decided.grants {
		state := granted.sequence
		storeSQL := fmt.Sprintf(storeIDRangeSQL, pg.QuoteLiteral(state.name), state.isDescending, pg.QuoteLiteral(current.holder),
			state.toValue(granted.cellRange.first), state.toValue(granted.cellRange.last), state.toValue(granted.cellRange.base), state.toValue(granted.cellRange.remapBase),
			slices.Contains(decided.orderedNames, state.name))
		changes = append(changes, limitChange{state.name, state.needsUrgentGrant(), storeSQL + state.formatIDRangeLimits()})
	}
	for _, state := range decided.retained {
		if !state.hasIDRangeLimits() {
			changes = append(changes, limitChange{state.name, false, state.formatIDRangeLimits()})
		}
	}
	for _, state := range current.sequences {
		switch {
		case !slices.Contains(decided.exhaustedNames, state.name) || !slices.Contains(current.limitedNames, state.name):
		case !decided.hasOtherCells || !state.hasAppliedLimits:
			changes = append(changes, newRestoration(state.name))
		case !state.isMarkedExhausted:
			changes = append(changes, limitChange{state.name, false, fmt.Sprintf(`UPDATE cellshift.sequence_limit SET is_exhausted = true WHERE relation = %s::regclass`, pg.QuoteLiteral(state.name))})
		}
	}
	for _, name := range current.limitedNames {
		if !current.supplyingNames[name] {
			changes = append(changes, newRestoration(name))
		}
	}
	return changes
}

func newRestoration(sequenceName string) limitChange {
	return limitChange{sequenceName, false, fmt.Sprintf(`SELECT cellshift.restore_declared_limits(%s)`, pg.QuoteLiteral(sequenceName))}
}

// formatIDRangeLimits returns the statements that make the stored share the limits of the sequence.
func (s *sequence) formatIDRangeLimits() (script string) {
	name := pg.QuoteLiteral(s.name)
	if s.hasDumpedLimits {
		first, last := s.toValue(s.declared.First), s.toValue(s.declared.Last)
		script = fmt.Sprintf(`SELECT cellshift.record_declared_limits(%s, %d, %d, %d);`, name, min(first, last), max(first, last), s.toValue(s.declared.Start))
	}
	return script + fmt.Sprintf(`SELECT cellshift.apply_share(%[1]s); UPDATE cellshift.sequence_limit SET granted_name = %[1]s WHERE relation = %[1]s::regclass;
		INSERT INTO cellshift.sequence_column SELECT DISTINCT unnest(%[2]s::text[]), %[1]s
		ON CONFLICT (column_key) DO UPDATE SET sequence_name = excluded.sequence_name`, name, pg.QuoteArray(s.columns))
}

func applyAllocation(ctx context.Context, current *survey, decided allocation) error {
	if len(decided.exhaustedNames) > 0 {
		slog.WarnContext(ctx, "sequences have no unused range left, so nextval will fail at the end of their shares, and IDs without a share can collide; convert their columns to bigint",
			"cell", current.cellName, "sequences", decided.exhaustedNames)
	}
	if len(decided.overflowingNames) > 0 {
		slog.WarnContext(ctx, "sequences will soon pass 2147483647; convert the integer columns that hold their IDs to bigint, and give the others an entry under references",
			"cell", current.cellName, "sequences", decided.overflowingNames)
	}
	if jumps := decided.listJumps(current.cellName); len(jumps) > 0 {
		slog.InfoContext(ctx, "sequences jump to new shares", "cell", current.cellName, "jumps", fmt.Sprint(jumps))
	}
	changes := decided.listChanges(current)
	if len(changes) == 0 && current.cellIndex == decided.cellIndex && slices.Equal(current.orderedNames, decided.orderedNames) && current.hasCurrentSettings {
		return current.getBlockedError()
	}
	err := current.applyChanges(ctx, changes)

	// Unlike those of the changes, this commit waits for the standbys.
	batch := newExclusiveBatch()
	batch.Queue(`UPDATE cellshift.sequence_share SET is_ordered = NOT is_ordered
		WHERE is_ordered <> COALESCE(sequence_name = ANY($1::text[]), false)`, decided.orderedNames)
	batch.Queue(`INSERT INTO cellshift.sequence_setting (cell_index, allowed_jumps) VALUES ($1, coalesce($2::text[], '{}'))
		ON CONFLICT (singleton) DO UPDATE SET cell_index = excluded.cell_index, allowed_jumps = excluded.allowed_jumps`, decided.cellIndex, current.allowedJumps)
	batch.Queue(`DELETE FROM cellshift.sequence_limit WHERE relation NOT IN (SELECT seqrelid FROM pg_sequence)`)
	batch.Queue(`DELETE FROM cellshift.issued_range WHERE relation NOT IN (SELECT relation FROM cellshift.sequence_limit)`)
	return errors.Join(err, current.conn.SendBatch(ctx, batch).Close(), current.getBlockedError())
}

func newExclusiveBatch() *pgx.Batch {
	batch := &pgx.Batch{}
	batch.Queue(`SELECT pg_advisory_xact_lock($1)`, idRangeLockKey)
	return batch
}

// getJump returns the distance to the position that cellshift.apply_share will choose.
func (g grant) getJump() ordinal {
	if g.cellRange.contains(g.sequence.position) {
		return 0
	}
	step := g.sequence.step
	return (getDistance(g.sequence.position, g.cellRange.first)/step + 1) * step
}
