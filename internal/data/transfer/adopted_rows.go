package transfer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// getImageSQL returns the text of the selected row.
func (side Side) getImageSQL() string { return side.GetStoredRowSQL(Alias) + `::text COLLATE "C"` }

// GetSaveAdoptedSQL returns a statement that adds to cellshift.adopted_row the adopted rows of relation whose assignment, called a, satisfies condition.
func (side Side) GetSaveAdoptedSQL(relation, condition string) string {
	return pg.FormatSQL(`INSERT INTO cellshift.adopted_row SELECT @tenant@, @oid@::oid, a.key, @image@, ARRAY[@values@], @layout@
		FROM @relation@ @alias@ JOIN cellshift.row_assignment a ON a.relation = @name@ AND a.key = (@key@ COLLATE "C")
		WHERE a.tenant = @tenant@ AND a.is_adopted AND @condition@ ON CONFLICT DO NOTHING`, pg.Operands{
		"tenant": pg.QuoteLiteral(side.Tenant), "oid": fmt.Sprint(side.OID), "image": side.getImageSQL(), "layout": side.GetLayoutSQL(),
		"values":   JoinColumns(side.Columns, func(column tenancy.Column) string { return column.GetStoredSQL(Alias) + `::text COLLATE "C"` }),
		"relation": relation, "alias": Alias, "name": side.GetAssignmentRelation(), "key": side.GetAssignmentKey(Alias), "condition": condition,
	})
}

// getSavedRowsSQL returns the FROM and WHERE clauses for the table's records in cellshift.adopted_row.
func (side Side) getSavedRowsSQL() string {
	return fmt.Sprintf("FROM cellshift.adopted_row saved WHERE saved.tenant = %s AND saved.relation = %d::oid", pg.QuoteLiteral(side.Tenant), side.OID)
}

// getDiscardUnchangedSQL returns a statement, or "", that deletes the images of the adopted rows which the transaction has only replaced with equal ones.
// An older image whose xmin has wrapped around is deleted only while it equals its row, and the next change saves it again.
func (side Side) getDiscardUnchangedSQL() string {
	if !side.canAdoptRows() {
		return ""
	}
	return fmt.Sprintf("DELETE %s AND saved.xmin = pg_current_xact_id()::xid AND EXISTS (SELECT %s OFFSET 0);",
		side.getSavedRowsSQL(), side.getFromSQL(side.GetAssignmentKeyMatch(Alias, "saved.key")+" AND "+side.getImageSQL()+" = saved.image"))
}

func (side Side) canAdoptRows() bool { return side.IsAssigned && side.KeyIsUnique }

// ListSavedKeys returns the table's keys in cellshift.adopted_row.
func (side Side) ListSavedKeys(ctx context.Context, pool *pg.Pool) ([]changelog.Key, error) {
	return queryKeys(ctx, pool, "SELECT saved.key "+side.getSavedRowsSQL())
}

// RestoreAdoptedRow inserts the saved row with key, in conn's transaction, unless the table refuses it. A column that was
// added since gets its default. It deletes the record if the row has been inserted. scope is the table's.
func (side Side) RestoreAdoptedRow(ctx context.Context, conn *pgx.Conn, key changelog.Key, scope pg.ExpressionContext) (isRestored bool, err error) {
	recordSQL := side.getSavedRowsSQL() + " AND saved.key = " + pg.QuoteArray(key.GetValues()) + "::text[]"
	var columns, values string
	// As in GetLayoutMatchSQL, numbers follow a rename, and names a restored dump.
	err = conn.QueryRow(ctx, `SELECT coalesce(string_agg(quote_ident(attname), ', '), ''), coalesce(string_agg(quote_nullable(column_values[i]), ', '), '')
		FROM (SELECT * `+recordSQL+`) saved, generate_subscripts(column_values, 1) i, pg_attribute WHERE attrelid = relation AND NOT attisdropped AND attgenerated = ''
			AND CASE WHEN layout ->> 'table' = attrelid::text THEN layout -> 'numbers' ->> (i - 1) = attnum::text ELSE layout -> 'names' ->> (i - 1) = attname::text END`,
		pgx.QueryExecModeExec).Scan(&columns, &values)
	if err != nil || columns == "" {
		return false, err
	}
	scope = scope.WithoutSetting("lc_monetary") // The input of money must have the settings of the output.
	_, err = conn.Exec(ctx, pg.FormatSQL(`SAVEPOINT insertion; @enter@
		INSERT INTO @table@ (@columns@) OVERRIDING SYSTEM VALUE VALUES (@values@); @leave@ DELETE @record@; RELEASE insertion`, pg.Operands{
		"enter": scope.GetEnterSQL(), "leave": scope.GetLeaveSQL(), "table": side.Name.Quote(), "columns": columns, "values": values, "record": recordSQL,
	}))
	if IsDataError(err) || pg.HasCode(err, pgerrcode.UniqueViolation, pgerrcode.ExclusionViolation) {
		_, err = conn.Exec(ctx, "ROLLBACK TO insertion; RELEASE insertion")
		return false, err
	}
	return err == nil, err
}

// ListViolatingKeys returns those keys of restored rows that fail a check which the replica role has skipped.
func (side Side) ListViolatingKeys(ctx context.Context, conn *pgx.Conn, keys []changelog.Key) ([]changelog.Key, error) {
	violations, err := side.ListViolationPredicates(ctx, conn)
	if err != nil || len(violations) == 0 {
		return nil, err
	}
	values := sliceutil.Map(keys, func(key changelog.Key) string { return "(" + pg.QuoteArray(key.GetValues()) + "::text[])" })
	return collectKeys(ctx, conn, fmt.Sprintf("SELECT restored.key FROM (VALUES %s) restored(key) WHERE EXISTS (SELECT %s)", strings.Join(values, ", "),
		side.getFromSQL(side.GetAssignmentKeyMatch(Alias, "restored.key")+" AND ("+strings.Join(slices.Collect(maps.Values(violations)), " OR ")+")")))
}
