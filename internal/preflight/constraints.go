package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// rowConstraintsSQL lists the enforced CHECK and NOT NULL constraints of the tables in $1 and their partitions.
// Valid NOT NULL constraints are compared with the schemas. A partition's condition includes its bounds.
const rowConstraintsSQL = `
	SELECT COALESCE(pg_partition_root(conrelid), conrelid)::oid, quote_ident(conname), convalidated,
		concat('(', COALESCE(pg_get_expr(conbin, conrelid), (SELECT format('num_nulls(%I) = 0', attname) FROM pg_attribute WHERE (attrelid, attnum) = (conrelid, conkey[1]))),
			') OR NOT (' || pg_get_partition_constraintdef(conrelid), ')')
	FROM pg_constraint c
	WHERE (contype = 'c' OR contype = 'n' AND NOT convalidated) AND conrelid <> 0 AND (coninhcount = 0 OR pg_partition_root(conrelid) IS NULL)
		AND COALESCE(pg_partition_root(conrelid), conrelid) = ANY ($1::oid[])
		AND (convalidated OR to_jsonb(c) ->> 'conenforced' IS DISTINCT FROM 'false')`

// rowConstraint is a constraint that COPY checks. Condition is false for a row that violates it.
type rowConstraint struct {
	TableOID  uint32
	Name      string
	IsValid   bool
	Condition string
}

// checkConstraints evaluates, for the tenant's rows, each constraint of the target that the source has not validated.
// PostgreSQL checks a NOT VALID constraint for every new row, and so for the copy of an old one.
func (r *run) checkConstraints(ctx context.Context) ([]*problem, error) {
	var sourceConstraints, targetConstraints []rowConstraint
	if err := r.sessions.useSession(ctx, func(current session) (err error) {
		sourceConstraints, err = listRowConstraints(ctx, current.source, r.SourceSchema)
		if err == nil {
			targetConstraints, err = listRowConstraints(ctx, current.target, r.TargetSchema)
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("list constraints: %w", err)
	}
	return collectProblems(ctx, listTables(r.SourceSchema, tenancy.KindOwned), func(ctx context.Context, table *tenancy.Table) (problems []*problem, err error) {
		targetOID := r.TargetSchema.GetTable(table.Name).OID
		for _, constraint := range targetConstraints {
			if constraint.TableOID != targetOID || slices.ContainsFunc(sourceConstraints, func(other rowConstraint) bool {
				return other.TableOID == table.OID && other.IsValid && other.Condition == constraint.Condition
			}) {
				continue
			}
			found, err := r.findViolation(ctx, table, constraint)
			if err != nil {
				return nil, fmt.Errorf("check constraint %s of %s: %w", constraint.Name, table.Name, err)
			}
			problems = append(problems, found...)
		}
		return problems, nil
	})
}

func listRowConstraints(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema) ([]rowConstraint, error) {
	rows, _ := conn.Query(ctx, rowConstraintsSQL, listMovedOIDs(schema))
	return pgx.CollectRows(rows, pgx.RowToStructByPos[rowConstraint])
}

var errViolationFound = errors.New("a row violates the constraint")

// findViolation scans the tenant's rows in ranges, each under its own snapshot, and reports one that violates constraint.
func (r *run) findViolation(ctx context.Context, table *tenancy.Table, constraint rowConstraint) ([]*problem, error) {
	side, set := transfer.Side{Table: table, Tenant: r.Tenant}, r.newOwnedSet(table)
	set.expressions, set.predicate = []string{side.GetKeySQL(table.Key)}, "NOT ("+constraint.Condition+")"
	callsApplicationCode := r.targetContexts[constraint.TableOID].CallsApplicationCode
	useSession := func(work func(session) error) error {
		if callsApplicationCode {
			return r.useOwnerSession(ctx, table.Name, work)
		}
		// A CHECK, unlike an index, can use built-in functions that depend on settings.
		return r.sessions.useSession(ctx, func(current session) error {
			return pgx.BeginFunc(ctx, current.source, func(pgx.Tx) error {
				return pg.UseExpressionContext(ctx, current.source, r.sourceContexts[table.OID].WithoutRole(), func() error { return work(current) })
			})
		})
	}
	var ranges []tenancy.RowFilter
	err := useSession(func(current session) (err error) {
		ranges, err = set.splitIntoRanges(ctx, current.source)
		return err
	})
	if len(ranges) > 2 && !r.reserveScan(table.GetEstimatedRows()) {
		ranges = sampleRanges(ranges)
	}
	var key changelog.Key
	for _, filter := range ranges {
		if err != nil {
			break
		}
		err = useSession(func(current session) error {
			return runQuery(ctx, current.source, set.getScanSQL(filter)+" LIMIT 1", func(rows pgx.Rows) error {
				if !rows.Next() {
					return rows.Err()
				}
				var values []string
				err := current.source.TypeMap().Scan(pgtype.TextArrayOID, rows.FieldDescriptions()[0].Format, rows.RawValues()[0], &values)
				key = changelog.NewKey(values...)
				return cmp.Or(err, errViolationFound)
			})
		})
	}
	switch {
	case errors.Is(err, errViolationFound):
		return []*problem{newBlocker("constraint",
			fmt.Sprintf("row %s of table %s violates constraint %s, which cell %s checks for every copied row", transfer.DescribeKey(side, key), table.Name, constraint.Name, r.TargetName),
			"correct the tenant's rows, or drop the constraint on the target and add it again as NOT VALID after the move")}, nil
	case pg.IsDataError(err) || pg.HasCode(err, pgerrcode.UndefinedFunction, pgerrcode.UndefinedObject, pgerrcode.UndefinedTable, pgerrcode.InvalidSchemaName):
		return nil, nil // The source lacks what the condition uses, or a neighbour's row has failed it. The copy decides.
	}
	return nil, err
}
