package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/isolate"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// openUnregistered opens a session with a DSN that an operator has entered.
func openUnregistered(ctx context.Context, name string, dsn domain.DSN) (session, error) {
	if err := pg.CheckDSN(dsn); err != nil {
		return session{}, authority.NewError(authority.ErrInvalidArgument, "%w", err)
	}
	return openSession(ctx, name, dsn)
}

// PlanCell returns what the database of dsn lacks for moves with the WAL budget walBudgetBytes. It reads only the catalogs.
func PlanCell(ctx context.Context, dsn domain.DSN, walBudgetBytes int64) ([]*cellshiftv1.Problem, error) {
	s, err := openUnregistered(ctx, "to check", dsn)
	if err != nil {
		return nil, err
	}
	defer pg.Close(s.Conn)
	return preflight.CheckReadiness(ctx, s.Conn, walBudgetBytes)
}

// ProvisionCell gives the empty database of request the content of its template, and returns notices about the roles that it has created.
func (a *Admin) ProvisionCell(ctx context.Context, request *cellshiftv1.ProvisionCellRequest) ([]*cellshiftv1.Problem, error) {
	name, dsn := request.GetName(), domain.DSN(request.GetDsn())
	template, err := a.cells.GetReadyCell(request.GetTemplate())
	if err := cmp.Or(checkCellName(name), err); err != nil || a.store.Cells.Get(name) != nil {
		return nil, err
	}
	migration := a.store.Migration.GetEntry()
	if migration.Value.GetId() != "" {
		return nil, authority.NewError(authority.ErrInvalidState, "`cellshift migrate` has not finished, so the schema of cell %s can be incomplete", request.GetTemplate())
	}
	s, err := openUnregistered(ctx, name, dsn)
	if err != nil {
		return nil, err
	}
	problems, err := preflight.CheckCell(ctx, s)
	pg.Close(s.Conn)
	if err := cmp.Or(err, refuseBlockingProblems(problems)); err != nil {
		return nil, err
	}
	source, err := a.loadCopySource(ctx, request.GetTemplate())
	if err != nil {
		return nil, err
	}
	roles, err := isolate.ProvisionDatabase(ctx, source, domain.DSN(template.GetDsn()), dsn)
	if errors.Is(err, isolate.ErrRefused) {
		return nil, authority.NewError(authority.ErrInvalidState, "%w", err)
	} else if err != nil {
		return nil, fmt.Errorf("provision cell %s from cell %s: %w", name, request.GetTemplate(), err)
	}
	// The schema and the migration history are read at different times.
	if err := a.store.Synchronize(ctx); err != nil || a.store.Migration.GetEntry().Revision != migration.Revision {
		return nil, cmp.Or(err, authority.NewError(authority.ErrInvalidState, "`cellshift migrate` has run during the copy: drop the new database, create it again, and repeat the command"))
	}
	return sliceutil.Map(roles, describeCreatedRole), nil
}

func describeCreatedRole(role isolate.CreatedRole) *cellshiftv1.Problem {
	notice := &cellshiftv1.Problem{Check: "roles", Description: "role " + role.Name + " was created on the server"}
	if role.LacksPassword {
		notice.Description += " without a password, which only a superuser can copy"
		notice.Remedy = "set each password with ALTER ROLE"
	}
	return notice
}
