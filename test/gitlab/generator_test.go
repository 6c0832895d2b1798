package gitlab_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	namespacesTable = "public.namespaces"
	rowsPerTable    = 3
	maxAttempts     = 20
)

// row has the values of a row as text. A NULL column is absent.
type row map[string]string

// errRejected means that a random row violates a constraint, or needs a parent that does not exist yet.
var errRejected = errors.New("row rejected")

// generator writes random rows for one tenant. They reference only that tenant's rows and reference tables.
type generator struct {
	conn    *pgx.Conn
	random  *rand.Rand
	counter *int // makes values unique among tenants
	rows    map[string][]row
}

// fillTables inserts rowsPerTable rows into each table of the kinds, in passes, since parents must come first.
func (generator *generator) fillTables(ctx context.Context, tables []*table, kinds ...string) error {
	attempts := map[*table]int{}
	for range 2 * maxAttempts {
		for _, current := range tables {
			if !slices.Contains(kinds, current.kind) || current.Name == namespacesTable || len(generator.rows[current.Name]) >= rowsPerTable || attempts[current] == maxAttempts {
				continue
			}
			if values := generator.generateRow(current); values != nil {
				attempts[current]++
				if _, err := generator.insertRow(ctx, current.Name, values); err != nil && !errors.Is(err, errRejected) {
					return err
				}
			}
		}
	}
	return nil
}

// createTree creates a top-level group with two levels of subgroups, and returns its key.
func (generator *generator) createTree(ctx context.Context) (string, error) {
	parentID := ""
	for range 3 {
		values := row{"name": generator.generateValue("text"), "path": generator.generateValue("text"), "type": "Group"}
		if parentID != "" {
			values["parent_id"] = parentID
		}
		inserted, err := generator.insertRow(ctx, namespacesTable, values)
		if err != nil {
			return "", err
		}
		parentID = inserted["id"]
	}
	return generator.rows[namespacesTable][0]["id"], nil
}

// generateRow returns nil if a mandatory parent has no rows.
func (generator *generator) generateRow(current *table) row {
	values := row{}
	references := map[string]foreignKey{}
	for _, key := range current.ForeignKeys {
		references[key.Column] = key
	}
	var chosen rule
	if len(current.rules) > 0 {
		chosen = current.rules[generator.random.IntN(len(current.rules))]
		for _, other := range append(slices.Clone(current.rules), chosen) {
			references[other.Parent.Column] = other.Parent
		}
	}
	for _, column := range current.Columns {
		reference, isReference := references[column.Name]
		isMandatory := column.NotNull && !column.HasDefault || column.Name == chosen.Parent.Column
		candidates := generator.rows[reference.Table]
		switch {
		case !isMandatory && (column.IsSequence && !isReference || generator.random.IntN(3) > 0):
		case isReference && len(candidates) > 0:
			values[column.Name] = candidates[generator.random.IntN(len(candidates))][reference.Key]
		case isReference && isMandatory:
			return nil
		case !isReference:
			values[column.Name] = generator.generateValue(column.Type)
		}
	}
	maps.Copy(values, chosen.When)
	return values
}

func (generator *generator) generateValue(typeName string) string {
	*generator.counter++
	number := *generator.counter
	switch {
	case strings.HasSuffix(typeName, "[]") || strings.HasPrefix(typeName, "json"):
		return "{}"
	case typeName == "smallint":
		return fmt.Sprint(number % 30000)
	case typeName == "boolean":
		return fmt.Sprint(number%2 == 0)
	case typeName == "uuid":
		return fmt.Sprintf("%032x", number)
	case typeName == "inet":
		return fmt.Sprintf("192.0.2.%d", number%256)
	case typeName == "date" || strings.HasPrefix(typeName, "time"):
		return time.Date(2020, 1, 1, number, 0, 0, 0, time.UTC).Format(time.DateTime)
	default:
		return fmt.Sprint(number)
	}
}

func (generator *generator) insertRow(ctx context.Context, tableName string, values row) (row, error) {
	var names, placeholders []string
	arguments := []any{pgx.QueryExecModeSimpleProtocol}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		names = append(names, pgx.Identifier{name}.Sanitize())
		placeholders = append(placeholders, fmt.Sprint("$", len(arguments)))
		arguments = append(arguments, values[name])
	}
	source := "DEFAULT VALUES"
	if len(names) > 0 {
		source = "(" + strings.Join(names, ", ") + ") VALUES (" + strings.Join(placeholders, ", ") + ")"
	}
	var inserted row
	err := generator.conn.QueryRow(ctx, "INSERT INTO "+tableName+" AS inserted "+source+
		" RETURNING (SELECT json_object_agg(key, value) FROM json_each_text(to_json(inserted)) WHERE value IS NOT NULL)", arguments...).Scan(&inserted)
	if err != nil {
		return nil, classifyError(tableName, err)
	}
	generator.rows[tableName] = append(generator.rows[tableName], inserted)
	return inserted, nil
}

// classifyError returns errRejected for a data exception or an integrity constraint violation.
func classifyError(tableName string, err error) error {
	var serverError *pgconn.PgError
	if errors.As(err, &serverError) && (strings.HasPrefix(serverError.Code, "22") || strings.HasPrefix(serverError.Code, "23")) {
		return errRejected
	}
	return fmt.Errorf("write %s: %w", tableName, err)
}

// writeRandomRow inserts, updates or deletes one row of an owned table.
func (generator *generator) writeRandomRow(ctx context.Context, current *table) error {
	rows := generator.rows[current.Name]
	if current.kind != "owned" || current.Name == namespacesTable || len(rows) == 0 {
		return errRejected
	}
	index := generator.random.IntN(len(rows))
	id := rows[index]["id"]
	var statement string
	switch choice := generator.random.IntN(3); {
	case choice == 0 && id != "" && rows[index]["updated_at"] != "":
		statement = "UPDATE " + current.Name + " SET updated_at = clock_timestamp() WHERE id = " + id
	case choice == 1 && id != "" && !current.isParent && len(rows) > 1: // Deleting a parent can leave rows with no owner.
		statement = "DELETE FROM " + current.Name + " WHERE id = " + id
		generator.rows[current.Name] = slices.Delete(rows, index, index+1)
	default:
		values := generator.generateRow(current)
		if values == nil {
			return errRejected
		}
		_, err := generator.insertRow(ctx, current.Name, values)
		return err
	}
	if _, err := generator.conn.Exec(ctx, statement); err != nil {
		return classifyError(current.Name, err)
	}
	return nil
}
