package preflight

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/consumers"
	"github.com/cellshift/cellshift/internal/domain"
)

// checkLogicalSlots covers the target too, from which an abort deletes the copy. A revert adds no copy, and its purge repeats the check.
func (r *run) checkLogicalSlots(ctx context.Context) (problems []*problem, err error) {
	if r.IsRevert {
		return nil, nil
	}
	addProblems := func(conn *pgx.Conn, name domain.CellName) error {
		slots, err := consumers.ListUndeclaredSlots(ctx, conn, name, r.SourceSchema)
		for _, slot := range slots {
			problems = append(problems, newUndeclared("logical-slot", slot.Describe(), slot.DescribeRemedy(), slot.GetDeclaration()))
		}
		return err
	}
	err = r.sessions.useSession(ctx, func(current session) error {
		if err := addProblems(current.source, r.SourceName); err != nil {
			return err
		}
		return addProblems(current.target, r.TargetName)
	})
	return problems, err
}
