package cellcode

// tenantSequencePatternSQL is an entry of a WITH clause, which has a row if the tenancy file declares a tenant's own sequence.
const tenantSequencePatternSQL = `tenant_sequence_pattern AS (SELECT description FROM pg_description WHERE classoid = 'pg_class'::regclass AND objsubid = 0
			AND objoid = (SELECT oid FROM pg_class WHERE relname = 'exhausted_sequence' AND relnamespace = to_regnamespace('cellshift')))`

// fenceObjectsSQL has the entries of applicationObjectsSQL that the installation of the fence changes, which advances no catalog version.
const fenceObjectsSQL = tenantSequencePatternSQL + `,
		-- This has a row if the cell has global tables, and a fence that can check their reads.
		global_read_check AS (SELECT FROM pg_proc WHERE proname = 'check_global_reads' AND pronamespace = to_regnamespace('cellshift')
			AND EXISTS (SELECT FROM pg_proc WHERE proname > 'global_trigger_' AND proname < 'global_trigger_g' AND pronamespace = to_regnamespace('cellshift')))`

// applicationObjectsSQL is a WITH clause for the objects that can create session state. It needs
// pg_catalog as its search_path. 16384 is the first OID that initdb does not assign.
const applicationObjectsSQL = `WITH
		routines AS (SELECT * FROM pg_proc WHERE oid >= 16384 AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('cellshift', 'cellshift_admin'))),
		rules AS (SELECT * FROM pg_rewrite WHERE oid >= 16384),
		policies AS (SELECT * FROM pg_policy),
		defaults AS (SELECT * FROM pg_attrdef),
		checks AS (SELECT * FROM pg_constraint WHERE contype = 'c' AND connamespace::regnamespace::text NOT IN ('cellshift', 'cellshift_admin')),
		cached_sequences AS (SELECT FROM pg_sequence WHERE seqcache > 1),
		` + fenceObjectsSQL + `,
		-- The OIDs are those of currval and lastval. Only a cell with a cached sequence pays for this search.
		sequence_reads AS (SELECT FROM (SELECT conbin FROM checks UNION ALL SELECT typdefaultbin FROM pg_type WHERE typtype = 'd'
				UNION ALL SELECT tgqual FROM pg_trigger WHERE NOT starts_with(tgname, 'cellshift_')) AS expressions (tree)
			WHERE EXISTS (SELECT FROM cached_sequences) AND tree::text ~ ':funcid (1575|2559) '),
		-- The functions that a statement can call without naming them.
		implicit_calls AS (SELECT proname, prorettype = 'trigger'::regtype OR classid = 'pg_attrdef'::regclass AS needs_write
			FROM routines JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = routines.oid
			WHERE classid = ANY ('{pg_trigger, pg_rewrite, pg_policy, pg_attrdef, pg_constraint, pg_type, pg_operator, pg_cast, pg_class}'::regclass[])) `

const (
	// applicationRelationsSQL is a FROM item.
	applicationRelationsSQL = `pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace AND relpersistence <> 't' AND nspname NOT IN ('cellshift', 'cellshift_admin')`
	// seedingViewsSQL returns the OIDs of the views whose own definition calls setseed.
	seedingViewsSQL = `SELECT ev_class FROM rules WHERE strpos(ev_action::text, format(':funcid %s ', 'setseed(float8)'::regprocedure::oid)) > 0`
)

// formatViewCondition returns a condition on pg_class for the views of viewsSQL, and for those that read one directly or through other views.
func formatViewCondition(viewsSQL string) string {
	return `relkind = 'v' AND pg_class.oid IN (WITH RECURSIVE readers AS (` + viewsSQL + ` UNION SELECT rules.ev_class
		FROM readers JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = readers.ev_class AND classid = 'pg_rewrite'::regclass
		JOIN rules ON rules.oid = objid) TABLE readers)`
}

// codeSQL returns the name, language, text and immutability of all code that can create or name session state. Printing
// an expression locks its table, so only those that call a relevant function are printed.
var codeSQL = applicationObjectsSQL + `, calls AS (SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' AS pattern FROM pg_proc
			WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^(set_config|current_setting|currval|lastval|pg_notify|query_to_xml.*|pg_(try_)?advisory_(xact_)?lock.*)$')
		SELECT proname::text, lanname::text, concat(prosrc, pg_get_function_sqlbody(routines.oid), ';', pg_get_expr(proargdefaults, 0)), provolatile = 'i'
			FROM routines JOIN pg_language ON pg_language.oid = prolang WHERE lanname NOT IN ('c', 'internal')
		UNION ALL SELECT '', 'sql', pg_get_ruledef(oid), false FROM rules, calls WHERE concat(ev_qual, ev_action) ~ pattern
		UNION ALL SELECT '', 'sql', concat(pg_get_expr(polqual, polrelid), ';', pg_get_expr(polwithcheck, polrelid)), false
			FROM policies, calls WHERE concat(polqual, polwithcheck) ~ pattern
		UNION ALL SELECT '', 'sql', pg_get_expr(adbin, adrelid), false FROM defaults, calls WHERE adbin::text ~ pattern
		UNION ALL SELECT '', 'sql', pg_get_constraintdef(oid), false FROM checks, calls WHERE conbin::text ~ pattern
		UNION ALL SELECT '', 'sql', pg_get_expr(typdefaultbin, 0), false FROM pg_type, calls WHERE typdefaultbin::text ~ pattern
		UNION ALL SELECT '', 'sql', split_part(pg_get_triggerdef(oid), ' EXECUTE FUNCTION ', 1), false FROM pg_trigger, calls WHERE NOT starts_with(tgname, 'cellshift_') AND tgqual::text ~ pattern
		UNION ALL SELECT '', 'sql', 'lastval()', false FROM sequence_reads
		UNION ALL SELECT DISTINCT '', '` + implicitCallMarker + `', proname::text, needs_write FROM implicit_calls
		UNION ALL SELECT '', '` + compiledFunctionMarker + `', proname::text, false FROM routines JOIN pg_language ON pg_language.oid = prolang
			WHERE lanname IN ('c', 'internal') AND proparallel <> 's' AND provolatile <> 'i' AND EXISTS (SELECT FROM cached_sequences)
		UNION ALL (` + lockSourcesSQL + `)
		UNION ALL SELECT DISTINCT '', '` + volatileFunctionMarker + `', proname::text, false FROM pg_proc
			WHERE prorettype <> 'trigger'::regtype AND (provolatile = 'v' OR provolatile = 's' AND pronamespace::regnamespace::text NOT IN ('pg_catalog', 'cellshift'))
		UNION ALL SELECT '', '` + cachedSequenceMarker + `', '', false WHERE EXISTS (SELECT FROM cached_sequences)
		UNION ALL SELECT '', '` + tenantSequenceMarker + `', description, false FROM tenant_sequence_pattern
		UNION ALL SELECT '', 'sql', 'SELECT last_value', false FROM tenant_sequence_pattern WHERE EXISTS (` + sequenceViewsSQL + `)
		UNION ALL SELECT '', '` + sequenceRelationMarker + `', concat(nspname, chr(1), relname), false FROM ` + sequenceRelationsSQL + `
		UNION ALL SELECT '', '` + seedingViewMarker + `', relname::text, false FROM ` + applicationRelationsSQL + ` WHERE ` + formatViewCondition(seedingViewsSQL) + `
		UNION ALL SELECT '', '` + serverViewMarker + `', relname::text, false FROM ` + applicationRelationsSQL + ` WHERE ` + formatViewCondition(serverViewsSQL) + `
		UNION ALL SELECT '', '` + unloggedTableMarker + `', '', false WHERE EXISTS (SELECT FROM ` + applicationRelationsSQL + ` WHERE relpersistence = 'u' AND relkind IN ('r', 'p', 'S'))
		UNION ALL SELECT '', '` + ruleOrTriggerMarker + `', '', false WHERE EXISTS (SELECT FROM rules WHERE ev_type <> '1')
			OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
				WHERE tgdeferrable AND NOT tgisinternal AND NOT starts_with(tgname, 'cellshift_') AND pronamespace IS DISTINCT FROM to_regnamespace('cellshift'))
		UNION ALL SELECT '', '` + globalTableMarker + `', '', false FROM global_read_check
		UNION ALL SELECT '', '', name, false FROM pg_settings
			WHERE (context = 'user' OR name = 'session_replication_role') AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')`
