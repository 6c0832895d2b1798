package preflight

import (
	"context"
	"fmt"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// CheckFirstIDRanges refuses a new cell whose shares would exceed the range of an undeclared integer column that can hold their IDs,
// or that would get no share of a sequence.
// It also reports the objects that may not accept the values of its shares.
func CheckFirstIDRanges(ctx context.Context, store idrange.Store, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) ([]*cellshiftv1.Problem, error) {
	jumpProblems, err := checkSequenceJumps(ctx, name, dsn, schema)
	if err != nil {
		return nil, err
	}
	rangeProblems, err := checkRemainingRanges(ctx, store, name, dsn, schema)
	return append(jumpProblems, rangeProblems...), err
}

func checkRemainingRanges(ctx context.Context, store idrange.Store, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) ([]*problem, error) {
	exceedingNames, err := idrange.ListSequencesBeyondCommonLimit(ctx, store, name, dsn, schema)
	if err != nil {
		return nil, err
	}
	if len(exceedingNames) > 0 {
		return []*problem{newBlocker("sequences",
			fmt.Sprintf("on cell %s, the values of %s lie above the limit of another cell, which would get no further share", name, strings.Join(exceedingNames, ", ")),
			"give each such sequence and its columns the same range on every cell, as with ALTER SEQUENCE ... NO MAXVALUE, and repeat the command after 10 s; shares keep the cells' IDs apart")}, nil
	}
	exhaustedNames, err := idrange.ListExhaustedSequences(ctx, store, name, dsn, schema)
	if err != nil {
		return nil, err
	}
	if len(exhaustedNames) > 0 {
		return []*problem{newBlocker("sequences",
			fmt.Sprintf("too little of the range of %s is left for a share, so cell %s would repeat the IDs of other cells", strings.Join(exhaustedNames, ", "), name),
			"on every cell, widen each such sequence and the columns that hold its values, or give it CYCLE if its values may repeat; if a constraint, a format or a partition bound limits it in error, list it under "+tenancy.AllowedSequenceJumpsKey)}, nil
	}
	columns := idrange.ListUnnamedReferences(schema)
	if len(columns) == 0 {
		return nil, nil
	}
	names, err := idrange.ListOverflowingSequences(ctx, store, name, dsn, schema)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return []*problem{newUndeclared("sequences",
		fmt.Sprintf("the share of cell %s would take %s past 2147483647, and an undeclared integer column that holds those IDs would overflow", name, strings.Join(names, ", ")),
		"convert each such column to bigint, or give it an entry under `references`",
		sliceutil.Map(columns, func(column tenancy.UndeclaredColumn) tenancy.Declaration {
			return tenancy.Declaration{Section: "references", Entry: column.FormatEntry(nil), Comment: "This column holds no table's IDs. If it does, write that table instead of none."}
		})...)}, nil
}

func checkSequenceJumps(ctx context.Context, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) ([]*problem, error) {
	hazards, err := idrange.ListJumpHazards(ctx, name, dsn, schema)
	return sliceutil.Map(hazards, func(hazard idrange.JumpHazard) *problem {
		return newUndeclared("sequences", fmt.Sprintf("the share of cell %s would advance sequence %s, possibly past the values that %s accepts", name, hazard.Sequence, hazard.Object),
			"make that object accept any value, as with a last partition up to MAXVALUE; or state the highest value on every cell with ALTER SEQUENCE ... MAXVALUE; or list the sequence under "+tenancy.AllowedSequenceJumpsKey,
			tenancy.NewListDeclaration(tenancy.AllowedSequenceJumpsKey, hazard.Sequence, "Everything that uses its values accepts the whole range of its type."))
	}), err
}
