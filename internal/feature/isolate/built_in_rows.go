package isolate

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Source is the cell that the tenant leaves.
type Source struct {
	DSN    domain.DSN
	Schema *tenancy.Schema
	Config *tenancy.Config
	// CheckCurrent, unless it is nil, fails if the cells can have changed since the call of CreateDatabase, which then discards its copy.
	CheckCurrent func(context.Context) error
}

// copyBuiltInRows copies the rows of owned tables that belong to no tenant. They come from the source, where none has a key of the tenant.
func copyBuiltInRows(ctx context.Context, source Source, to domain.DSN) error {
	const alias = "cellshift_row"
	var selections []rowSelection
	var deletions []string
	for _, table := range source.Schema.Tables {
		predicate := table.GetBuiltInPredicate(alias)
		if predicate == "" {
			continue
		}
		var columns []string
		for _, column := range table.Columns {
			if !column.Generated {
				columns = append(columns, column.Quote())
			}
		}
		selections = append(selections, rowSelection{table.Name.Quote(), strings.Join(columns, ", "), table.GetRelation() + " AS " + alias + " WHERE " + predicate})
		for _, reference := range table.References {
			if reference.ForeignKey != nil || reference.Link != nil {
				deletions = append(deletions, fmt.Sprintf("DELETE FROM %s AS %s WHERE %s AND NOT EXISTS (SELECT FROM %s AS cellshift_parent WHERE %s)", table.GetRelation(), alias,
					reference.GetNamingPredicate(alias), reference.Parent.GetRelation(), reference.GetJoinCondition(alias, "cellshift_parent")))
			}
		}
	}
	return useCopySessions(ctx, source.DSN, to, func(reader, writer *pgx.Conn) error {
		if err := copySelections(ctx, reader, writer, selections); err != nil {
			return err
		}
		return deleteOrphans(ctx, writer, deletions)
	})
}

// deleteOrphans repeats deletions until none finds a row, since a copied row can descend from one that was left out.
func deleteOrphans(ctx context.Context, writer *pgx.Conn, deletions []string) error {
	for hasDeleted := true; hasDeleted; {
		hasDeleted = false
		for _, deletion := range deletions {
			tag, err := writer.Exec(ctx, deletion)
			if err != nil {
				return fmt.Errorf("delete rows whose parent was not copied: %w", err)
			}
			hasDeleted = hasDeleted || tag.RowsAffected() > 0
		}
	}
	return nil
}
