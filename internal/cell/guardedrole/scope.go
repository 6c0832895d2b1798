package guardedrole

import (
	"context"
	_ "embed"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

var (
	//go:embed scope.sql
	scopeSQL string
	//go:embed statements.sql
	statementsSQL string
	//go:embed status.sql
	statusSQL string
)

// Scope says which roles to guard on a cell, and which of its relations they can use without a tenant.
type Scope struct {
	Roles  []domain.RoleName
	Schema *tenancy.Schema
}

// queryScope returns the rows of query, which continues scope.sql. conn must not be in a transaction.
func queryScope[Row any](ctx context.Context, conn *pgx.Conn, scope Scope, query string, scanRow pgx.RowToFunc[Row]) ([]Row, error) {
	roleNames, sequenceNames, tableOIDs := []string{}, []string{}, []uint32{}
	for _, role := range scope.Roles {
		roleNames = append(roleNames, string(role))
	}
	for _, table := range scope.Schema.Tables {
		if table.Kind != tenancy.KindOwned && table.Kind != tenancy.KindShared {
			tableOIDs = append(tableOIDs, table.OID)
		}
	}
	sequences, err := tenancy.ListStandaloneSequences(ctx, conn)
	if err != nil {
		return nil, err
	}
	for _, name := range sequences {
		if scope.Schema.Sequences.GetKind(name) == tenancy.SequenceTenant {
			sequenceNames = append(sequenceNames, name.Quote())
		}
	}
	// One batch is one transaction, which a paused process cannot leave open.
	var batch pgx.Batch
	var result []Row
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true), pg_catalog.set_config('jit', 'off', true)")
	sql := pg.FormatSQL(scopeSQL+query, pg.Operands{"prefix": fence.RestrictedRolePrefix, "cell_prefix": cellrole.NamePrefix})
	batch.Queue(sql, roleNames, tableOIDs, sequenceNames).Query(func(rows pgx.Rows) (err error) {
		result, err = pgx.CollectRows(rows, scanRow)
		return err
	})
	if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
		return nil, fmt.Errorf("read the privileges of the application's roles: %w", err)
	}
	return result, nil
}

// Status describes a role that is guarded, or that can log in and reach a tenant's rows.
type Status struct {
	Role domain.RoleName
	// Obstacle, unless it is empty, says why the role cannot be guarded.
	Obstacle string
	// IsEnforced is true if a new session of the role starts in its restricted role.
	IsEnforced bool
	// ExposedRelations have tenants' rows, and the restricted role can use them, as through a grant to PUBLIC.
	ExposedRelations []string
}

// ListStatuses omits superusers, Cellshift's own roles, and roles of scope that do not exist.
func (scope Scope) ListStatuses(ctx context.Context, conn *pgx.Conn) ([]Status, error) {
	return queryScope(ctx, conn, scope, statusSQL, pgx.RowToStructByPos[Status])
}

// ListStatements returns the statements that guard exactly the roles of scope, and that the cell still needs.
func (scope Scope) ListStatements(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	return queryScope(ctx, conn, scope, statementsSQL, pgx.RowTo[string])
}
