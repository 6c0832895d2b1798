package isolate

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// listUnownedTablesSQL returns the tables without a fence trigger, which are the reference, global and
// local ones, with their columns and a filter that omits rows which reference a fenced table,
// except its built-in rows. $2 has the predicate of those for each table in $1. $3 has the tables to omit.
const listUnownedTablesSQL = `
WITH fenced AS MATERIALIZED (
    SELECT DISTINCT COALESCE(pg_partition_root(t.tgrelid), t.tgrelid)::oid AS oid
    FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid WHERE p.pronamespace = 'cellshift'::regnamespace AND NOT starts_with(p.proname, 'global_trigger_')
      AND COALESCE(pg_partition_root(t.tgrelid), t.tgrelid) NOT IN (SELECT relation FROM cellshift.fenced_table WHERE definition ? 'is_local')
)
SELECT format('%I.%I', n.nspname, c.relname),
       columns.names,
       format('ONLY %I.%I AS child WHERE ', n.nspname, c.relname) || COALESCE((SELECT string_agg(format('(num_nulls(%s) > 0%s)', ` + childColumnsSQL + `,
                     format(' OR EXISTS (SELECT FROM %s AS parent WHERE %s AND (', k.confrelid::regclass, ` + foreignKeyJoinSQL + `)
                         || ($2::text[])[array_position($1::oid[], k.confrelid)] || '))'), ' AND ')
                 FROM pg_constraint k WHERE k.conrelid = c.oid AND k.contype = 'f' AND k.confrelid IN (SELECT oid FROM fenced)), 'true')
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace,
     LATERAL (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum)
              FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
              HAVING count(*) > 0) columns(names)
WHERE c.relkind = 'r' AND c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'cellshift')
  AND COALESCE(pg_partition_root(c.oid), c.oid) NOT IN (SELECT oid FROM fenced)
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
  AND COALESCE(pg_partition_root(c.oid), c.oid)::oid NOT IN (SELECT unnest($3::oid[]))`

// readSequencesSQL returns a query for each sequence that has no share, since the new cell gets its own shares of the others.
// That query yields the statement which positions the sequence. pg_sequences hides a value that has not been called.
const readSequencesSQL = `
SELECT format('SELECT format(''SELECT setval(%%L, %%s, %%L)'', %1$L, last_value, is_called) FROM %1$s WHERE is_called OR last_value <> %2$L', name, start_value)
FROM pg_sequences, format('%I.%I', schemaname, sequencename) AS name
WHERE schemaname <> 'cellshift' AND schemaname !~ '^pg_temp_' AND name NOT IN (SELECT sequence_name FROM cellshift.sequence_share)
  AND NOT (schemaname = 'cron' AND EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_cron'))`

// rowSelection has the rows of table Name that a FROM clause with its WHERE clause selects.
type rowSelection struct {
	Name, Columns, From string
}

// copyUnownedRows copies the rows of reference, global and local tables, under one snapshot. omittedOIDs are tables of from.
func copyUnownedRows(ctx context.Context, source Source, from, to domain.DSN, omittedOIDs []uint32) error {
	return useCopySessions(ctx, from, to, func(template, writer *pgx.Conn) error {
		tableOIDs, predicates, err := listBuiltInPredicates(ctx, source, template)
		if err != nil {
			return err
		}
		rows, _ := template.Query(ctx, listUnownedTablesSQL, tableOIDs, predicates, omittedOIDs)
		selections, err := pgx.CollectRows(rows, pgx.RowToStructByPos[rowSelection])
		if err != nil {
			return fmt.Errorf("list reference and local tables: %w", err)
		}
		if err := copySelections(ctx, template, writer, selections); err != nil {
			return err
		}
		if err := copySequenceValues(ctx, template, writer); err != nil {
			return fmt.Errorf("copy sequence values: %w", err)
		}
		return nil
	})
}

// listBuiltInPredicates returns the tables of template whose built-in rows an unowned table can reference, and the condition for such a row called parent.
func listBuiltInPredicates(ctx context.Context, source Source, template *pgx.Conn) (tableOIDs []uint32, predicates []string, err error) {
	isReferenced := func(table *tenancy.Table) bool {
		return table.GetBuiltInPredicate("parent") != "" &&
			slices.ContainsFunc(table.ReferencedBy, func(reference *tenancy.Reference) bool { return reference.Child.Kind != tenancy.KindOwned })
	}
	if !slices.ContainsFunc(source.Schema.Tables, isReferenced) {
		return nil, nil, nil
	}
	schema, err := tenancy.LoadSchema(ctx, template, source.Config)
	if err != nil {
		return nil, nil, fmt.Errorf("load the target's schema: %w", err)
	}
	for _, table := range schema.Tables {
		if isReferenced(table) {
			tableOIDs, predicates = append(tableOIDs, table.OID), append(predicates, table.GetBuiltInPredicate("parent"))
		}
	}
	return tableOIDs, predicates, nil
}

// deleteGlobalRows leaves the global tables to their first synchronization, which would take an outdated copy for a conflict.
// They were copied only for the foreign keys and the materialized views.
func deleteGlobalRows(ctx context.Context, schema *tenancy.Schema, to domain.DSN) error {
	script := "SET session_replication_role = replica;"
	for _, table := range global.ListTables(schema) {
		script += "DELETE FROM " + table.GetRelation() + ";"
	}
	writer, err := pg.Connect(ctx, to)
	if err != nil {
		return err
	}
	defer pg.Close(writer)
	if _, err := writer.Exec(ctx, script); err != nil {
		return fmt.Errorf("empty the global tables: %w", err)
	}
	return nil
}

func copySequenceValues(ctx context.Context, template, writer *pgx.Conn) error {
	rows, _ := template.Query(ctx, readSequencesSQL)
	queries, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, query := range queries {
		if err := executeGenerated(ctx, template, writer, query); err != nil {
			return err
		}
	}
	return err
}

// useCopySessions runs work with a reader that keeps one snapshot, and a writer that fires no trigger.
func useCopySessions(ctx context.Context, from, to domain.DSN, work func(reader, writer *pgx.Conn) error) error {
	reader, err := pg.Connect(ctx, from)
	if err != nil {
		return err
	}
	defer pg.Close(reader)
	writer, err := pg.Connect(ctx, to)
	if err != nil {
		return err
	}
	defer pg.Close(writer)
	if _, err := writer.Exec(ctx, `SET session_replication_role = replica`); err != nil {
		return err
	}
	return pgx.BeginTxFunc(ctx, reader, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(pgx.Tx) error { return work(reader, writer) })
}

func copySelections(ctx context.Context, reader, writer *pgx.Conn, selections []rowSelection) error {
	contexts, err := pg.ReadExpressionContexts(ctx, writer)
	if err != nil {
		return err
	}
	for _, selection := range selections {
		if err := runInExpressionContext(ctx, writer, contexts, selection.Name, func() error { return selection.copyRows(ctx, reader, writer) }); err != nil {
			return fmt.Errorf("copy rows of %s: %w", selection.Name, err)
		}
	}
	return nil
}

// refreshViews fills the materialized views that are populated in template.
func refreshViews(ctx context.Context, template *pgx.Conn, to domain.DSN) error {
	rows, _ := template.Query(ctx, "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm' AND relispopulated ORDER BY pg_class.oid")
	viewNames, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(viewNames) == 0 {
		return err
	}
	writer, err := pg.Connect(ctx, to)
	if err != nil {
		return err
	}
	defer pg.Close(writer)
	contexts, err := pg.ReadExpressionContexts(ctx, writer)
	if err != nil {
		return err
	}
	for postponedCount := 0; len(viewNames) > 0; viewNames = viewNames[1:] {
		name := viewNames[0]
		// The server itself makes a refresh a security-restricted operation.
		err := runInExpressionContext(ctx, writer, contexts, name, func() error {
			return writer.PgConn().Exec(ctx, "REFRESH MATERIALIZED VIEW "+name).Close()
		})
		switch {
		case err == nil:
			postponedCount = 0
		case pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState) && postponedCount < len(viewNames): // It reads a view that is not populated yet.
			viewNames, postponedCount = append(viewNames, name), postponedCount+1
		default:
			return fmt.Errorf("refresh materialized view %s: %w", name, err)
		}
	}
	return nil
}

// runInExpressionContext runs work in a transaction of writer, with the one of contexts that belongs to relationName.
func runInExpressionContext(ctx context.Context, writer *pgx.Conn, contexts map[uint32]pg.ExpressionContext, relationName string, work func() error) error {
	var oid uint32
	if err := writer.QueryRow(ctx, "SELECT $1::text::regclass::oid", relationName).Scan(&oid); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, writer, func(pgx.Tx) error {
		return pg.UseExpressionContext(ctx, writer, contexts[oid].WithoutSetting("lc_monetary"), work)
	})
}

func (selection rowSelection) copyRows(ctx context.Context, from, to *pgx.Conn) error {
	reader, writer := io.Pipe()
	var group errgroup.Group
	group.Go(func() error {
		_, err := from.PgConn().CopyTo(ctx, writer, fmt.Sprintf("COPY (SELECT %s FROM %s) TO STDOUT", selection.Columns, selection.From))
		writer.CloseWithError(err)
		return err
	})
	group.Go(func() error {
		_, err := to.PgConn().CopyFrom(ctx, reader, fmt.Sprintf("COPY %s (%s) FROM STDIN", selection.Name, selection.Columns))
		reader.CloseWithError(err)
		return err
	})
	return group.Wait()
}
