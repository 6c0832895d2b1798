package transfer

import (
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// loggedValue is one value in the key of a change.
type loggedValue struct {
	change changelog.Change
	text   string
}

// RemoveInvalidChanges deletes the changes whose key has a value that its column's type refuses, or names no link. Such a key
// names no row: it is forged, or older than a migration, after which its table is verified again.
// Keys of the common types cost no round trip.
func (applier *Applier) RemoveInvalidChanges(ctx context.Context, changes changelog.Set) error {
	uncheckedByType := map[string][]loggedValue{}
	for change := range changes {
		if !utf8.ValidString(string(change.Key)) || change.Kind != changelog.KindRow && len(applier.Catalog.listLinks(change)) == 0 {
			delete(changes, change)
			continue
		}
		columns, values := applier.Catalog.getKeyValues(change)
		for index, column := range columns {
			isNull := change.Kind == changelog.KindRow && !column.NotNull && values[index] == ""
			if !isNull && !column.IsKnownValidText(values[index], applier.isSourceUTF8) {
				uncheckedByType[column.GetBaseType()] = append(uncheckedByType[column.GetBaseType()], loggedValue{change, values[index]})
			}
		}
	}
	if len(uncheckedByType) == 0 {
		return nil
	}
	err := applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		var queries pgx.Batch
		for typeName, values := range uncheckedByType {
			queueValidation(&queries, pg.GetEncoding(conn), typeName, values, changes)
		}
		return conn.SendBatch(ctx, &queries).Close()
	})
	if err != nil {
		return fmt.Errorf("validate logged keys: %w", err)
	}
	return nil
}

// queueValidation adds a query that deletes from changes those with one of values that is not of the type.
func queueValidation(queries *pgx.Batch, encoding *pg.Encoding, typeName string, values []loggedValue, changes changelog.Set) {
	candidates := make([][]byte, len(values))
	for index, value := range values {
		var err error
		candidates[index], err = encoding.Encode([]byte(value.text))
		if err != nil {
			delete(changes, value.change)
		}
	}
	queries.Queue("SELECT cellshift.list_invalid_values($1, $2::text::regtype)", candidates, typeName).Query(func(rows pgx.Rows) error {
		var position int
		_, err := pgx.ForEachRow(rows, []any{&position}, func() error {
			delete(changes, values[position-1].change)
			return nil
		})
		return err
	})
}

// getKeyValues returns the values in a change's key with their columns, or nothing if rounds ignore the change.
func (catalog *Catalog) getKeyValues(change changelog.Change) ([]tenancy.Column, []string) {
	table, values := catalog.GetTable(change.TableOID), change.Key.GetValues()
	switch {
	case table == nil:
	case change.Kind == changelog.KindRow && len(values) == len(table.Source.Key):
		return table.Source.Key, values
	case change.Kind != changelog.KindRow && len(values) == 2:
		if index := slices.IndexFunc(table.Source.Columns, func(column tenancy.Column) bool { return column.Name == values[0] }); index >= 0 {
			return table.Source.Columns[index : index+1], values[1:]
		}
	}
	return nil, nil
}

// DeleteInvalidParentKeys deletes the tenant's recorded parent keys that are older than a change of their column's type.
func DeleteInvalidParentKeys(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, tenant domain.TenantKey) error {
	var recordedNames []string
	err := conn.QueryRow(ctx, "SELECT array_agg(DISTINCT relation) FROM cellshift.detached_parent WHERE tenant = $1", tenant).Scan(&recordedNames)
	var statements pgx.Batch
	for _, table := range schema.Tables {
		parent := Side{Table: table, Tenant: tenant}
		if !slices.Contains(recordedNames, parent.Name.String()) {
			continue
		}
		for _, column := range parent.getParentColumns() {
			statements.Queue(pg.FormatSQL(`WITH recorded AS (
					SELECT array_agg(key) AS keys, array_agg(convert_to(key, 'SQL_ASCII')) AS candidates FROM cellshift.detached_parent d WHERE @is_recorded@)
				DELETE FROM cellshift.detached_parent d WHERE @is_recorded@
				AND key IN (SELECT keys[invalid_index] FROM recorded, cellshift.list_invalid_values(candidates, @type@) invalid_index)`, pg.Operands{
				"is_recorded": parent.getCheckpointPredicate("d") + " AND d.parent_column = " + pg.QuoteLiteral(column.Name),
				"type":        pg.QuoteLiteral(column.GetBaseType()),
			}))
		}
	}
	if err == nil && statements.Len() > 0 {
		err = conn.SendBatch(ctx, &statements).Close()
	}
	if err != nil {
		return fmt.Errorf("validate recorded parent keys: %w", err)
	}
	return nil
}
