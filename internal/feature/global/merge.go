package global

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
)

// mergeRows ends both transactions, and inserts the replica's rows with the given keys on the home, all or none.
func (batch *batch) mergeRows(ctx context.Context, keys map[*table][]rowKey) error {
	if _, err := batch.replica.Exec(ctx, "ROLLBACK"); err != nil {
		return err
	}
	if _, err := batch.home.Exec(ctx, "COMMIT; BEGIN"); err != nil {
		return err
	}
	contexts, err := pg.ReadExpressionContexts(ctx, batch.home)
	if err != nil {
		return err
	}
	for current, tableKeys := range keys {
		if err := batch.insertOnHome(ctx, current, tableKeys, contexts[current.home.OID]); err != nil {
			if !isRefusalOfRow(err) {
				return fmt.Errorf("insert the rows of global table %s that only cell %s has on the home: %w", current.home.Name, batch.Replica.Name, err)
			}
			return fmt.Errorf("%w: the home cannot take the rows of global table %s that only cell %s has: %w", ErrConflict, current.home.Name, batch.Replica.Name, explainError(err))
		}
	}
	for current, tableKeys := range keys {
		if err := batch.requireParents(ctx, current, tableKeys); err != nil {
			return err
		}
		if err := batch.requireUniqueValues(ctx, current); err != nil {
			return err
		}
	}
	if _, err := batch.home.Exec(ctx, "COMMIT"); err != nil {
		return err
	}
	for current, tableKeys := range keys {
		if batch.mergedKeys[current.replica.Name] == nil {
			batch.mergedKeys[current.replica.Name] = map[rowKey]bool{}
		}
		for _, key := range tableKeys {
			batch.mergedKeys[current.replica.Name][key] = true
		}
	}
	return nil
}

// isRefusalOfRow is false for an error that a repetition can avoid, such as that of an unconfirmed server, a lock timeout or a lost connection.
func isRefusalOfRow(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !pgerrcode.IsTransactionRollback(serverError.Code) && !pgerrcode.IsOperatorIntervention(serverError.Code) &&
		serverError.Code != pgerrcode.LockNotAvailable && serverError.Code != pgerrcode.AssertFailure
}

// insertOnHome fails if the home has gained one of keys since the comparison.
func (batch *batch) insertOnHome(ctx context.Context, table *table, keys []rowKey, scope pg.ExpressionContext) error {
	sql := table.formatSQL(table.home, `INSERT INTO @name@ (@columns@) OVERRIDING SYSTEM VALUE SELECT @values@ FROM @input@ RETURNING ''`)
	if err := table.readRows(ctx, batch.replica, table.replica, keys, func(rows []rowText) error {
		return runWithCode(ctx, batch.home, scope, func() error {
			_, err := queryTexts(ctx, batch.home, sql, rows)
			return err
		})
	}); err != nil {
		return err
	}
	_, err := batch.home.Exec(ctx, "SELECT cellshift.advance_global_sequences($1::oid)", table.home.OID)
	return err
}

// requireParents checks the foreign keys of merged rows, which replica role has skipped.
func (batch *batch) requireParents(ctx context.Context, table *table, keys []rowKey) error {
	for _, parent := range table.home.Definition.Parents {
		orphans, err := queryTexts(ctx, batch.home, table.selectByReference(table.home, childAlias,
			pg.FormatSQL(`@names_parent@ AND NOT EXISTS (SELECT FROM @parent@ cellshift_parent WHERE @join@ FOR KEY SHARE)`,
				pg.Operands{"names_parent": parent.NamingPredicate, "parent": parent.Relation, "join": parent.Join})), keys)
		if err != nil {
			return err
		}
		if len(orphans) > 0 {
			return newConflictError(orphans, "rows that only cell %s has would violate the %s on the home", batch.Replica.Name, parent.Description)
		}
	}
	return nil
}

// requireUniqueValues checks the deferrable constraints, which replica role has skipped. The lock waits for the writers whose rows it could not see.
func (batch *batch) requireUniqueValues(ctx context.Context, table *table) error {
	for _, index := range table.home.Definition.DeferrableIndexes {
		var values, conditions string
		for position, expression := range index.Expressions {
			values += fmt.Sprintf(", %s AS value_%d", expression, position)
			conditions += pg.FormatSQL(" AND one.value_@position@ @operator@ other.value_@position@", pg.Operands{
				"position": fmt.Sprint(position), "operator": index.Operators[position],
			})
		}
		if _, err := batch.home.Exec(ctx, "LOCK TABLE "+table.home.Relation+" IN SHARE ROW EXCLUSIVE MODE"); err != nil {
			return err
		}
		rows, _ := batch.home.Query(ctx, table.formatSQL(table.home, `WITH indexed AS NOT MATERIALIZED (SELECT @key@ AS key, ctid`)+values+
			" FROM "+table.home.Relation+" cellshift_row WHERE "+cmp.Or(index.Predicate, "true")+
			") SELECT one.key FROM indexed one JOIN indexed other ON (one.key, one.ctid) <> (other.key, other.ctid)"+conditions+" ORDER BY 1", pgx.QueryExecModeExec) // CollectRows reports the error.
		duplicates, err := pgx.CollectRows(rows, pgx.RowTo[rowKey])
		if err != nil {
			return err
		}
		if len(duplicates) > 0 {
			return newConflictError(duplicates, "rows that only cell %s has would violate constraint %s on the home", batch.Replica.Name, index.Name)
		}
	}
	return nil
}

// explainError adds the detail of a unique violation, which names the key.
func explainError(err error) error {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == pgerrcode.UniqueViolation {
		return fmt.Errorf("%w: %s", err, serverError.Detail)
	}
	return err
}
