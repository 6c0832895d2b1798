package global

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

type rowVisitor func(view *table, rows []rowText) error

// deletion is a tombstone with its table.
type deletion struct {
	table *table
	entry
	// settings has the values that the statement's session had.
	settings map[string]string
}

// hasDeletionTriggersSQL is true if the deletion of a global row, or its referential actions, can fire a trigger of the application. The bits of tgtype are delete 8 and update 16.
const hasDeletionTriggersSQL = `
	WITH RECURSIVE reached(table_oid, event) AS (
		SELECT cellshift.list_members(relation), 8 FROM cellshift.global_table
		UNION SELECT conrelid, CASE confdeltype WHEN 'c' THEN 8 ELSE 16 END FROM reached JOIN pg_constraint ON confrelid = table_oid WHERE event = 8 AND confdeltype IN ('c', 'n'))
	SELECT EXISTS (SELECT FROM reached JOIN pg_trigger ON tgrelid = table_oid AND tgtype & event <> 0 JOIN pg_proc ON pg_proc.oid = tgfoid
		WHERE NOT tgisinternal AND pronamespace <> 'cellshift'::regnamespace)`

// applyTombstones deletes the rows of the tombstones in deleting, with their referential actions and the application's triggers.
func (batch *batch) applyTombstones(ctx context.Context, deleting []*table) error {
	if len(deleting) == 0 {
		return nil
	}
	var hasTriggers bool
	if err := batch.replica.QueryRow(ctx, hasDeletionTriggersSQL).Scan(&hasTriggers); err != nil {
		return err
	}
	// One statement is equivalent to the home's, unless a trigger observes their order or no role may run it.
	repeatsStatements := hasTriggers || slices.ContainsFunc(deleting, func(current *table) bool { return current.replica.Owner != deleting[0].replica.Owner })
	if repeatsStatements {
		if err := batch.visitChangedTables(func(table *table) error { return batch.writeEarlierChanges(ctx, table) }); err != nil {
			return err
		}
	}
	if err := batch.visitChangedTables(func(table *table) error { return batch.detachRows(ctx, table, deleting) }); err != nil {
		return err
	}
	if err := batch.runReferentialActions(ctx, deleting, repeatsStatements); err != nil {
		return fmt.Errorf("run the referential actions of deleted global rows: %w", err)
	}
	return nil
}

// writeEarlierChanges writes the rows that a deletion's triggers can read, as far as the constraints admit: the deleted rows' last versions, and the live rows.
func (batch *batch) writeEarlierChanges(ctx context.Context, current *table) error {
	write := func(view *table, rows []rowText) error {
		if err := batch.tryUpdateRows(ctx, view, rows); err != nil {
			return err
		}
		return batch.tryInsertRows(ctx, view, rows)
	}
	if err := current.visitOldRows(slices.Collect(maps.Values(current.tombstones)), write); err != nil {
		return err
	}
	return current.readRows(ctx, batch.home, current.home, current.selectLiveKeys(slices.Sorted(maps.Keys(current.changed))), func(rows []rowText) error { return write(current, rows) })
}

func (batch *batch) tryInsertRows(ctx context.Context, table *table, rows []rowText) error {
	_, err := batch.tryWriteRows(ctx, rows, func(page []rowText) error { return batch.insertRows(ctx, table, page) })
	return err
}

func (batch *batch) runReferentialActions(ctx context.Context, tables []*table, repeatsStatements bool) error {
	if _, err := batch.replica.Exec(ctx, "SELECT "+markDeletionSQL); err != nil {
		return err
	}
	var firstDeletions, laterDeletions []*deletion
	for _, current := range tables {
		for _, tombstone := range current.tombstones {
			firstDeletions = append(firstDeletions, &deletion{table: current, entry: tombstone})
		}
		for _, tombstone := range current.laterTombstones {
			if _, hasTombstone := current.tombstones[tombstone.Key]; hasTombstone && !current.isJoining() {
				laterDeletions = append(laterDeletions, &deletion{table: current, entry: tombstone})
			}
		}
	}
	deletions := slices.Concat(firstDeletions, laterDeletions)
	if err := batch.prepareSettings(ctx, deletions); err != nil {
		return err
	}
	if repeatsStatements {
		// A row's last version can reference the successor of a row that is still present.
		isRefused, err := runInSavepoint(ctx, batch.replica, func(err error) bool {
			return pg.HasCode(err, pgerrcode.ForeignKeyViolation, pgerrcode.RestrictViolation)
		}, func() error {
			return batch.repeatStatements(ctx, deletions)
		})
		if !isRefused {
			return err
		}
	}
	return batch.deleteRows(ctx, firstDeletions)
}

// repeatStatements runs deletions in the home's order. After each statement it inserts the next row with each key, which a later one's trigger can reference.
func (batch *batch) repeatStatements(ctx context.Context, deletions []*deletion) error {
	slices.SortFunc(deletions, func(left, right *deletion) int {
		return cmp.Or(cmp.Compare(left.DeletionNumber, right.DeletionNumber), cmp.Compare(left.Key, right.Key))
	})
	type tableKey struct {
		table *table
		key   rowKey
	}
	successors := map[int64]entry{}
	for _, sameKey := range sliceutil.GroupBy(deletions, func(current *deletion) tableKey { return tableKey{current.table, current.Key} }) {
		for index, next := range sameKey[1:] {
			successors[sameKey[index].Token] = next.entry
		}
	}
	for _, statement := range sliceutil.GroupBy(deletions, (*deletion).getStatementID) {
		if err := batch.deleteRows(ctx, statement); err != nil {
			return err
		}
		for _, group := range sliceutil.GroupBy(statement, func(current *deletion) *table { return current.table }) {
			if err := batch.insertSuccessors(ctx, group, successors); err != nil {
				return err
			}
		}
	}
	return nil
}

// insertSuccessors takes the deletions of one table, and the next tombstone of a key by the token of the previous one.
func (batch *batch) insertSuccessors(ctx context.Context, deletions []*deletion, successors map[int64]entry) error {
	var tombstones []entry
	var keys []rowKey
	for _, current := range deletions {
		if next, exists := successors[current.Token]; exists {
			tombstones = append(tombstones, next)
		} else if strings.ContainsAny(current.table.operations[current.Key], "IM") {
			keys = append(keys, current.Key)
		}
	}
	current := deletions[0].table
	if err := current.visitOldRows(tombstones, func(view *table, rows []rowText) error { return batch.tryInsertRows(ctx, view, rows) }); err != nil {
		return err
	}
	return current.readRows(ctx, batch.home, current.home, keys, func(rows []rowText) error { return batch.tryInsertRows(ctx, current, rows) })
}

// deleteRows uses one statement for all tables of an owner, and equal settings, so that the foreign keys between them are checked at its end.
func (batch *batch) deleteRows(ctx context.Context, deletions []*deletion) error {
	for _, owned := range sliceutil.GroupBy(deletions, func(current *deletion) string {
		return fmt.Sprintf("%d %q", current.table.replica.Owner, current.settings)
	}) {
		if err := batch.switchSettings(ctx, owned[0]); err != nil {
			return err
		}
		var queries []string
		var arguments []any
		for index, group := range sliceutil.GroupBy(owned, func(current *deletion) *table { return current.table }) {
			input := fmt.Sprintf("(SELECT pg_catalog.unnest($%d::pg_catalog.text[])::pg_catalog.text[] AS fields OFFSET 0) cellshift_input", index+1)
			queries = append(queries, group[0].table.formatSQL(group[0].table.replica, fmt.Sprintf("deleted_%d AS (DELETE FROM @relation@ cellshift_row USING %s WHERE @matches_key@)", index, input)))
			arguments = append(arguments, sliceutil.Map(group, func(current *deletion) rowKey { return current.Key }))
		}
		if err := batch.runInOriginRole(ctx, owned[0].table, "WITH "+strings.Join(queries, ", ")+" SELECT", arguments...); err != nil {
			return err
		}
	}
	for _, group := range sliceutil.GroupBy(deletions, func(current *deletion) *table { return current.table }) {
		current := group[0].table
		kept, err := queryTexts(ctx, batch.replica, current.selectByReference(current.replica, parentAlias, "true"), sliceutil.Map(group, func(deleted *deletion) rowKey { return deleted.Key }))
		if err != nil {
			return err
		}
		if len(kept) > 0 {
			return newConflictError(kept, "a trigger on global table %s skips the deletion of rows that the home has deleted; remove its cause on cell %s", current.replica.Name, batch.Replica.Name)
		}
	}
	return nil
}

// discardUnprovenTombstones keeps only those of tombstones whose deleted row equals the replica's, or for which a replica that is not joining has no row.
func (batch *batch) discardUnprovenTombstones(ctx context.Context, current *table, tombstones []entry) (err error) {
	var kept []rowKey
	if !current.isJoining() {
		if kept, err = current.listAbsentKeys(ctx, batch.replica, current.replica, sliceutil.Map(tombstones, func(tombstone entry) rowKey { return tombstone.Key })); err != nil {
			return err
		}
	}
	if err := current.visitOldRows(tombstones, func(view *table, rows []rowText) error {
		keys, err := queryTexts(ctx, batch.replica, view.formatSQL(view.replica, `SELECT @key@ FROM @input@ JOIN @relation@ cellshift_row ON @matches_row@ WHERE @row@ = `)+
			formatArray(sliceutil.Map(view.columns, func(part column) string { return view.getValue(view.replica, part.Name) })), rows)
		kept = append(kept, keys...)
		return err
	}); err != nil {
		return err
	}
	slices.Sort(kept)
	for _, tombstone := range tombstones {
		if _, isKept := slices.BinarySearch(kept, tombstone.Key); isKept {
			current.changed[tombstone.Key] = true
		} else {
			delete(current.tombstones, tombstone.Key)
		}
	}
	return nil
}

// visitOldRows calls visit with the deleted rows that tombstones still have, and a view with the columns that the table had at their deletion.
func (table *table) visitOldRows(tombstones []entry, visit rowVisitor) error {
	for _, group := range sliceutil.GroupBy(tombstones, func(tombstone entry) string { return strings.Join(tombstone.OldColumns, "\x00") }) {
		names := group[0].OldColumns
		if slices.ContainsFunc(table.replica.Definition.Key, func(part keyColumn) bool { return !slices.Contains(names, part.Name) }) {
			continue
		}
		view := table.withColumns(func(candidate column) bool { return slices.Contains(names, candidate.Name) })
		if err := visit(view, sliceutil.Map(group, func(tombstone entry) rowText {
			elements := convertRecordFields(tombstone.OldRow)
			return "{" + joinItems(view.columns, ",", func(part column) string { return elements[slices.Index(names, part.Name)] }) + "}"
		})); err != nil {
			return err
		}
	}
	return nil
}

// convertRecordFields returns each field of a record's text as an element of an array's text.
func convertRecordFields(record string) (elements []string) {
	var element []byte
	isNull, isQuoted := true, false
	for index := 1; index < len(record); index++ {
		switch character := record[index]; {
		case !isQuoted && (character == ',' || character == ')'):
			if isNull {
				elements = append(elements, "NULL")
			} else {
				elements = append(elements, `"`+string(element)+`"`)
			}
			element, isNull = element[:0], true
		case isQuoted && (character == '\\' || character == '"' && record[index+1] == '"'):
			index++
			element = append(element, '\\', record[index])
		case character == '"':
			isNull, isQuoted = false, !isQuoted
		default:
			element, isNull = append(element, character), false
		}
	}
	return elements
}
