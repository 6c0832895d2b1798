package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// isTypeIndexedSQL is true if an index of table $1 has all of its rows in the default order of column $2.
	isTypeIndexedSQL = `SELECT EXISTS (SELECT FROM pg_index
		JOIN pg_attribute ON (attrelid, attnum, attcollation) = (indrelid, indkey[0], indcollation[0])
		JOIN pg_opclass ON pg_opclass.oid = indclass[0] JOIN pg_am ON pg_am.oid = opcmethod
		WHERE indrelid = $1::oid AND attname = $2 AND indisvalid AND indpred IS NULL AND indoption[0] = 0 AND amname = 'btree' AND opcdefault)`

	// seekTypesSQL takes one index seek for each type.
	seekTypesSQL = `
		WITH RECURSIVE found(value, name) AS (
			(SELECT @value@, @type@ FROM @table@ @alias@ WHERE @value@ IS NOT NULL ORDER BY 1 LIMIT 1)
			UNION ALL
			SELECT next.* FROM found, LATERAL (SELECT @value@, @type@ FROM @table@ @alias@ WHERE @is_greater@ ORDER BY 1 LIMIT 1) next)
		SELECT name FROM found`

	// hasUnownedRowSQL is true if a row of type $1 has a key that nothing declares, and no tenant.
	hasUnownedRowSQL = `SELECT EXISTS (SELECT FROM @table@ @alias@ WHERE @type@ = $1 AND @is_undeclared@ AND (@owner@) IS NULL)`

	scanTypesSQL = `SELECT DISTINCT @type@ FROM @table@ @alias@ WHERE @type@ IS NOT NULL AND @filter@`
)

// CheckNewTypes repeats checkPolymorphicTypes before a cutover.
func CheckNewTypes(ctx context.Context, request Request) ([]*cellshiftv1.Problem, error) {
	sessions := newSessionPool(request)
	defer sessions.close()
	return (&run{Request: request, sessions: sessions}).checkPolymorphicTypes(ctx)
}

// checkPolymorphicTypes refuses a type that the application has begun to use since the tenancy file was written.
// Its rows have no tenant, so no chunk and no round reads them, and the move would leave them behind.
func (r *run) checkPolymorphicTypes(ctx context.Context) ([]*problem, error) {
	return collectProblems(ctx, r.SourceSchema.ListPolymorphicKeys(), func(ctx context.Context, key tenancy.PolymorphicKey) (problems []*problem, err error) {
		typeNames, err := r.listTypes(ctx, key)
		if err != nil {
			return nil, fmt.Errorf("list the values of column %s of table %s: %w", key.TypeColumn.Name, key.Table.Name, err)
		}
		for _, typeName := range slices.Compact(slices.Sorted(slices.Values(typeNames))) {
			if key.IsTypeDeclared(typeName) {
				continue
			}
			hasUnownedRow, err := r.hasUnownedRow(ctx, key, typeName)
			if err != nil {
				return nil, fmt.Errorf("search table %s for rows of type %q without a tenant: %w", key.Table.Name, typeName, err)
			}
			if hasUnownedRow {
				problems = append(problems, r.describeUndeclaredType(key, typeName))
			}
		}
		return problems, nil
	})
}

func (r *run) describeUndeclaredType(key tenancy.PolymorphicKey, typeName string) *problem {
	owner, rule, entry := "a tenant", "add a rule for the type to the table's any_of", key.FormatOpaqueEntry(typeName)
	if implied := r.SourceSchema.GuessReference(key, typeName); implied != nil {
		owner, rule, entry = "the owner of their row of "+implied.Parent.Name.String(), "write under tables: `"+implied.FormatRuleWithType()+"`", implied.FormatEntry("dangling: true")
	}
	return newBlocker("reference",
		fmt.Sprintf("table %s has rows with %s = %q, which no rule gives to %s, so they would stay on cell %s", key.Table.Name, key.TypeColumn.Name, typeName, owner, r.SourceName),
		"to move the rows with the tenant, "+rule+"; or if they may stay, add under references: `"+entry+"`")
}

// hasUnownedRow reports whether a row of typeName, which is a result of listTypes, has no tenant.
func (r *run) hasUnownedRow(ctx context.Context, key tenancy.PolymorphicKey, typeName string) (exists bool, err error) {
	query := pg.FormatSQL(hasUnownedRowSQL, pg.Operands{
		"table": key.Table.GetRelation(), "alias": rowAlias, "type": key.TypeColumn.GetText(rowAlias),
		"is_undeclared": key.GetUndeclaredPredicate(rowAlias), "owner": key.Table.GetOwnerExpression(rowAlias),
	})
	err = r.useSource(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, query, typeName).Scan(&exists) })
	return exists, err
}

// listTypes returns the values of key.TypeColumn on the source, possibly with duplicates.
func (r *run) listTypes(ctx context.Context, key tenancy.PolymorphicKey) (typeNames []string, err error) {
	table, column := key.Table, key.TypeColumn
	formatQuery := func(template string, filter tenancy.RowFilter) string {
		return pg.FormatSQL(template, pg.Operands{
			"table": table.GetRelation(), "alias": rowAlias, "type": column.GetText(rowAlias), "value": column.GetBaseValue(rowAlias),
			"is_greater": column.GetComparison(rowAlias, ">", "found.value"), "filter": filter(rowAlias),
		})
	}
	var ranges []tenancy.RowFilter
	err = r.useSource(ctx, func(conn *pgx.Conn) (err error) {
		var isIndexed bool
		if err := conn.QueryRow(ctx, isTypeIndexedSQL, table.OID, column.Name).Scan(&isIndexed); err != nil {
			return err
		}
		if isIndexed {
			typeNames, err = queryTexts(ctx, conn, formatQuery(seekTypesSQL, acceptAllRows))
		} else {
			ranges, err = keySet{table: table, relation: table.GetRelation(), expressions: []string{column.GetText(rowAlias)}}.splitIntoRanges(ctx, conn)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	scanned := make([][]string, len(ranges))
	err = runConcurrently(ctx, ranges, func(ctx context.Context, index int, filter tenancy.RowFilter) error {
		return r.useSource(ctx, func(conn *pgx.Conn) (err error) {
			scanned[index], err = queryTexts(ctx, conn, formatQuery(scanTypesSQL, filter))
			return err
		})
	})
	return append(typeNames, slices.Concat(scanned...)...), err
}

func (r *run) useSource(ctx context.Context, work func(*pgx.Conn) error) error {
	return r.sessions.useCapacity(ctx, func() error { return r.Source.Use(ctx, work) })
}

func queryTexts(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) ([]string, error) {
	rows, _ := conn.Query(ctx, query, arguments...)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
