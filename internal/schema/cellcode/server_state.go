package cellcode

import (
	"regexp"
	"slices"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// serverStateExpression matches the start of the name of each system view and function that shows one server's memory or files.
	serverStateExpression = `pg_(locks|lock_status|blocking_pids|prepared_xact|stat_|statio_|replication_)`
	// serverViewsSQL returns the OIDs of the views whose own definition reads such a view, or calls a function that names one.
	serverViewsSQL = `SELECT ev_class FROM rules JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = rules.oid
		WHERE refclassid = 'pg_proc'::regclass AND refobjid IN (SELECT oid FROM routines WHERE prosrc ~* '(^|[^a-z0-9_])` + serverStateExpression + `')
			OR refclassid = 'pg_class'::regclass AND refobjid IN (SELECT oid FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'v' AND relname ~ '^` + serverStateExpression + `')`
)

var serverStatePattern = regexp.MustCompile(`(?i)\b` + serverStateExpression)

// ReadsServerState reports whether the statement sql can read state that a standby does not receive, such as pg_locks, directly or through views.
func (s *Summary) ReadsServerState(sql string, hasBackslashEscapes bool) bool {
	if serverStatePattern.MatchString(sql) {
		// The match can be in a comment or a constant.
		relations, functions := sqlscan.ListObjectNames(sql, hasBackslashEscapes)
		if slices.ContainsFunc(slices.Concat(relations, functions), serverStatePattern.MatchString) {
			return true
		}
	}
	return len(s.ServerViews) > 0 && sqlscan.HasReadRelation(sql, hasBackslashEscapes, func(relation sqlscan.RelationName) bool {
		return slices.Contains(s.ServerViews, relation.Name)
	})
}
