package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ownerGrantsSQL returns the memberships that the session's role lacks for the tables $1, or for all tables if that is NULL.
// The role of a superuser's DSN gets its own.
const ownerGrantsSQL = `SELECT ARRAY(SELECT DISTINCT format('GRANT %s TO %I', relowner::regrole, current_user) FROM pg_class
	WHERE relkind IN ('r', 'p') AND oid >= 16384 AND relpersistence <> 't' AND (oid = ANY ($1::oid[]) OR $1 IS NULL) AND NOT pg_has_role(relowner, 'USAGE')
		AND NOT starts_with(current_user, '` + cellrole.NamePrefix + `') AND NOT (SELECT rolsuper FROM pg_roles WHERE oid = relowner)
		AND relnamespace::regnamespace::text NOT IN ('cellshift', 'cellshift_admin')
		AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype = 'e') ORDER BY 1)`

const optionalPrivilegesSQL = `SELECT rolbypassrls OR rolsuper, NOT EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND oid >= 16384), pg_has_role('pg_signal_backend', 'USAGE'),
	has_parameter_privilege('wal_compression', 'SET'), rolsuper OR EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_sql_drop'),
	to_regproc('cellshift.create_event_triggers') IS NOT NULL
	FROM pg_roles WHERE rolname = current_user`

// CheckTableAccess refuses a role that is no member of an owner of the tables that the fence needs.
func CheckTableAccess(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]*cellshiftv1.Problem, error) {
	return checkMemberships(ctx, querier, sliceutil.Map(listTables(schema, tenancy.KindOwned), func(table *tenancy.Table) uint32 { return table.OID }))
}

func checkMemberships(ctx context.Context, querier pg.Querier, tableOIDs []uint32) ([]*problem, error) {
	var grants []string
	if err := querier.QueryRow(ctx, ownerGrantsSQL, tableOIDs).Scan(&grants); err != nil {
		return nil, fmt.Errorf("read the tables' owners: %w", err)
	}
	return listUnmet("the DSN's role", newBlocker, []requirement{{len(grants) == 0, "privileges", "is not a member of every table's owner", runOnly, grants}}), nil
}

// CheckReadiness returns all that `cell add` or a move would refuse or advise about the settings, the role and the event triggers of conn's database.
func CheckReadiness(ctx context.Context, conn *pgx.Conn, walBudgetBytes int64) ([]*cellshiftv1.Problem, error) {
	s, err := readSettings(ctx, conn)
	if err != nil || s.majorVersion < minMajorVersion {
		return s.listBlockers(cellSubject), err
	}
	problems, err := s.checkCell(ctx, conn, s.checkRetention(cellSubject, walBudgetBytes))
	if err != nil {
		return nil, err
	}
	membershipProblems, err := checkMemberships(ctx, conn, nil)
	if err != nil {
		return nil, err
	}
	subscriberProblems, err := CheckSubscribers(ctx, conn, false)
	if err != nil {
		return nil, err
	}
	var bypassesPolicies, lacksPolicies, canSignal, canCompress, getsEventTriggers, isInstalled bool
	if err := conn.QueryRow(ctx, optionalPrivilegesSQL).Scan(&bypassesPolicies, &lacksPolicies, &canSignal, &canCompress, &getsEventTriggers, &isInstalled); err != nil {
		return nil, fmt.Errorf("read the role's privileges: %w", err)
	}
	bypass := []string{"ALTER ROLE " + s.role + " BYPASSRLS"}
	const createTriggers = "SELECT cellshift.create_event_triggers()"
	return slices.Concat(problems, membershipProblems, subscriberProblems, listUnmet(cellSubject, newBlocker, []requirement{
		{bypassesPolicies || lacksPolicies, "privileges", s.describeDenial("bypass its row security"), runOnly, bypass},
		{getsEventTriggers || !isInstalled, "privileges", "lacks the fence's event triggers, which a move needs", "run as a superuser: @sql@", []string{createTriggers}},
	}), listUnmet(cellSubject, newAdvisory, []requirement{
		{bypassesPolicies || !lacksPolicies, "privileges", s.describeDenial("bypass row security, so a later policy would block moves"), runOnly, bypass},
		{canSignal, "privileges", s.describeDenial("end another role's long writer"), runOnly, s.formatGrants("pg_signal_backend")},
		{canCompress, "privileges", s.describeDenial("compress the WAL of a copy or a purge"), runOnly, s.formatGrants("SET ON PARAMETER wal_compression")},
		{getsEventTriggers || isInstalled, "privileges", s.describeDenial("create the event triggers that a move needs, or measure the free disk space"),
			"pass --capacity to `cellshift cell add`, and after it run as a superuser: " + createTriggers, nil},
	})), nil
}
