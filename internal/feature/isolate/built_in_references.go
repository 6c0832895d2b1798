package isolate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrDifferentBuiltInRow means that a row of the target would reference another built-in row in the new database.
var ErrDifferentBuiltInRow = errors.New("a row of the target references a built-in row that differs on the source")

// checkBuiltInReferences is needed because the copied children are the target's, and their built-in parents the source's.
// Each referenced parent must equal one of the target, unless the source has the same child with that parent.
func checkBuiltInReferences(ctx context.Context, source Source, template, to domain.DSN) error {
	for _, table := range source.Schema.Tables {
		for _, reference := range table.ReferencedBy {
			isCopied := reference.Child.Kind == tenancy.KindLocal || reference.Child.Kind == tenancy.KindReference
			if !isCopied || reference.AllowsDangling || table.GetBuiltInPredicate("parent") == "" {
				continue
			}
			key, err := findDifferentParent(ctx, reference, source.DSN, template, to)
			if err != nil {
				return fmt.Errorf("compare the parents of the %s: %w", reference, err)
			}
			if key != "" {
				return fmt.Errorf("%w: the %s, with key %s. Make that row equal on both cells, or list the columns that identify it in `compare` of that reference in the tenancy file",
					ErrDifferentBuiltInRow, reference, key)
			}
		}
	}
	return nil
}

// findDifferentParent returns "" if there is none. Dates and times are not compared, since each cell's seed has its own.
func findDifferentParent(ctx context.Context, reference *tenancy.Reference, source, template, to domain.DSN) (key string, err error) {
	parentColumns := slices.Concat(reference.ParentColumns, slices.DeleteFunc(slices.Clone(reference.ComparedColumns), tenancy.Column.IsTime))
	parentSQL, childSQL := getRowTextSQL("parent", parentColumns), getRowTextSQL("child", slices.DeleteFunc(slices.Clone(reference.Child.Columns), tenancy.Column.IsTime))
	parentsSQL := fmt.Sprintf("%s AS parent WHERE (%s)", reference.Parent.GetRelation(), reference.Parent.GetBuiltInPredicate("parent"))
	pairsSQL := fmt.Sprintf("%s AS child, %s AND (%s) AND (%s)", reference.Child.GetRelation(), parentsSQL, reference.GetNamingPredicate("child"), reference.GetJoinCondition("child", "parent"))
	pairSQL := parentSQL + " || " + childSQL

	err = useCopySessions(ctx, template, to, func(templateReader, writer *pgx.Conn) error {
		if _, err := writer.Exec(ctx, createDigestTableSQL); err != nil {
			return err
		}
		findKey := func() error {
			return writer.QueryRow(ctx, fmt.Sprintf("SELECT coalesce(min(%s), '') FROM %s AND NOT %s AND NOT %s",
				getRowTextSQL("parent", reference.ParentColumns), pairsSQL, getDigestLookupSQL(parentSQL), getDigestLookupSQL(pairSQL))).Scan(&key)
		}
		if err := copyDigests(ctx, templateReader, writer, parentSQL, parentsSQL); err != nil {
			return err
		}
		if err := findKey(); err != nil || key == "" {
			return err
		}
		sourceReader, err := pg.Connect(ctx, source)
		if err != nil {
			return err
		}
		defer pg.Close(sourceReader)
		if err := copyDigests(ctx, sourceReader, writer, pairSQL, pairsSQL); err != nil {
			return err
		}
		return findKey()
	})
	return key, err
}

func getRowTextSQL(alias string, columns []tenancy.Column) string {
	return "ROW(" + strings.Join(sliceutil.Map(columns, func(column tenancy.Column) string { return column.Qualify(alias) }), ", ") + ")::text"
}
