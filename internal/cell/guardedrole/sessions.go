package guardedrole

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Session is a session that started before its role had a restricted role.
type Session struct {
	// Server is "the primary", or "standby" and an address.
	Server      string
	ProcessID   pg.ProcessID
	Role        domain.RoleName
	Application string
	Client      string
}

// FormatSessions returns one entry for each server, role, application and client of sessions.
func FormatSessions(sessions []Session) string {
	groups := sliceutil.GroupBy(sessions, func(session Session) string {
		return fmt.Sprintf("%s\x00%s\x00%s\x00%s", session.Server, session.Role, session.Application, session.Client)
	})
	return strings.Join(sliceutil.Map(groups, func(group []Session) string {
		return fmt.Sprintf("%d of role %s (application %q, client %s, first pid %d on %s)", len(group), group[0].Role, group[0].Application, group[0].Client, group[0].ProcessID, group[0].Server)
	}), "; ")
}

// ListEarlierSessions returns the sessions of roles that can have started before the enforcement, on conn's server and on the standbys that answer.
// Until a controller has recorded the enforcement, these are all of a role's sessions.
func ListEarlierSessions(ctx context.Context, conn *pgx.Conn, roles []domain.RoleName) ([]Session, error) {
	sessions, err := listServerSessions(ctx, conn, "the primary", roles)
	if err != nil || len(roles) == 0 {
		return nil, err
	}
	err = pg.UseStandbys(ctx, conn, func(ctx context.Context, address string, standby *pgx.Conn) {
		found, _ := listServerSessions(ctx, standby, "standby "+address, roles) // A standby that fails counts as one that does not answer.
		sessions = append(sessions, found...)
	})
	return sessions, err
}

func listServerSessions(ctx context.Context, conn *pgx.Conn, server string, roles []domain.RoleName) ([]Session, error) {
	rows, _ := conn.Query(ctx, `SELECT $1::text, pid::oid, usename::text, application_name, coalesce(host(client_addr), 'on a Unix socket')
		FROM pg_stat_activity LEFT JOIN cellshift.guarded_role ON role_name = usename
		WHERE datname = current_database() AND backend_type = 'client backend' AND usename = ANY (`+pg.QuoteArray(roles)+`::name[])
			AND (earlier_sessions IS NULL OR cellshift.format_session(pid, backend_start) = ANY (earlier_sessions)) ORDER BY pid`, server) // CollectRows reports the error.
	sessions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Session])
	if err != nil {
		return nil, fmt.Errorf("list the sessions of the guarded roles: %w", err)
	}
	return sessions, nil
}

// recordRoles brings cellshift.guarded_role up to date. It asks the standbys only when a role's default has just taken effect.
func (scope Scope) recordRoles(ctx context.Context, conn *pgx.Conn) error {
	var newRoles []string
	if err := conn.QueryRow(ctx, "SELECT cellshift.record_guarded_roles("+pg.QuoteArray(scope.Roles)+")::text[]").Scan(&newRoles); err != nil {
		return fmt.Errorf("write cellshift.guarded_role: %w", err)
	}
	if len(newRoles) == 0 {
		return nil
	}
	listSQL, sessions := "SELECT cellshift.list_sessions("+pg.QuoteArray(newRoles)+")", []string{}
	err := pg.UseStandbys(ctx, conn, func(ctx context.Context, _ string, standby *pgx.Conn) {
		var found []string
		_ = standby.QueryRow(ctx, listSQL).Scan(&found) // A standby that fails or lags counts as one that does not answer.
		sessions = append(sessions, found...)
	})
	if err == nil {
		_, err = conn.Exec(ctx, "UPDATE cellshift.guarded_role SET earlier_sessions = ("+listSQL+") || $1::text[] WHERE role_name = ANY ($2) AND set_config('synchronous_commit', 'local', true) <> ''", sessions, newRoles)
	}
	if err != nil {
		return fmt.Errorf("record the sessions of the guarded roles: %w", err)
	}
	return nil
}
