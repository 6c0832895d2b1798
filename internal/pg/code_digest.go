package pg

import (
	"context"
	"fmt"
)

// ApplicationObjectsSQL is a WITH clause for the objects that can create session state. It needs
// pg_catalog as its search_path. 16384 is the first OID that initdb does not assign.
const ApplicationObjectsSQL = `WITH
		routines AS (SELECT xmin, * FROM pg_proc WHERE oid >= 16384 AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('cellshift', 'cellshift_admin'))),
		rules AS (SELECT xmin, * FROM pg_rewrite WHERE oid >= 16384),
		policies AS (SELECT xmin, * FROM pg_policy),
		defaults AS (SELECT xmin, * FROM pg_attrdef),
		cached_sequences AS (SELECT xmin FROM pg_sequence WHERE seqcache > 1),
		-- This has a row if the tenancy file declares a tenant's own sequence.
		tenant_sequence_pattern AS (SELECT xmin, description FROM pg_description WHERE classoid = 'pg_class'::regclass AND objsubid = 0
			AND objoid = (SELECT oid FROM pg_class WHERE relname = 'exhausted_sequence' AND relnamespace = to_regnamespace('cellshift'))),
		-- This has a row if the cell has global tables, and a fence that can check their reads.
		global_read_check AS (SELECT xmin FROM pg_proc WHERE proname = 'check_global_reads' AND pronamespace = to_regnamespace('cellshift')
			AND EXISTS (SELECT FROM pg_proc WHERE proname > 'global_trigger_' AND proname < 'global_trigger_g' AND pronamespace = to_regnamespace('cellshift'))),
		-- The OIDs are those of currval and lastval. Only a cell with a cached sequence pays for this search.
		sequence_reads AS (SELECT version FROM (SELECT xmin, conbin FROM pg_constraint WHERE contype = 'c' UNION ALL SELECT xmin, typdefaultbin FROM pg_type WHERE typtype = 'd'
				UNION ALL SELECT xmin, tgqual FROM pg_trigger WHERE NOT starts_with(tgname, 'cellshift_')) AS expressions (version, tree)
			WHERE EXISTS (SELECT FROM cached_sequences) AND tree::text ~ ':funcid (1575|2559) '),
		-- The functions that a statement can call without naming them.
		implicit_calls AS (SELECT pg_depend.xmin, proname, prorettype = 'trigger'::regtype OR classid = 'pg_attrdef'::regclass AS needs_write
			FROM routines JOIN pg_depend ON refclassid = 'pg_proc'::regclass AND refobjid = routines.oid
			WHERE classid = ANY ('{pg_trigger, pg_rewrite, pg_policy, pg_attrdef, pg_constraint, pg_type, pg_operator, pg_cast, pg_class}'::regclass[])) `

// UserTypesSQL is a FROM item for the user-defined types that are not temporary, as types, with their namespaces.
const UserTypesSQL = `pg_type AS types JOIN pg_namespace ON pg_namespace.oid = typnamespace AND types.oid >= 16384 AND NOT starts_with(nspname, 'pg_temp_')
	LEFT JOIN (SELECT attrelid, string_agg(concat(' ', attname, ' ',
			-- Unlike a cast to regtype, this does not depend on search_path, which is the client's for an uncommitted type.
			regexp_replace((pg_identify_object('pg_type'::regclass, atttypid, 0)).identity, '^pg_catalog[.]', '')), ',' ORDER BY attnum) AS attributes
		FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid AND relkind = 'c' AND NOT attisdropped GROUP BY attrelid) AS composites ON attrelid = typrelid`

// TypeNameSQL is the qualified name of such a type. For a composite type that belongs to no table or view, its attributes follow.
const TypeNameSQL = `concat(nspname, '.', typname, attributes)`

// TypeDigestSQL returns a value that changes with the OIDs, names and kinds of those types, and at a restart of the server.
const TypeDigestSQL = `SELECT concat(extract(epoch FROM pg_postmaster_start_time()), ' ', sum(hashtextextended(concat(typtype, ` + TypeNameSQL + `), types.oid::int8))) FROM ` + UserTypesSQL

// sequenceNamesDigestSQL returns a value that changes with the names of the sequences. It is NULL if tenants have their own, since each sign-up would change it.
const sequenceNamesDigestSQL = `SELECT sum(hashtextextended(relname::text, relnamespace::int8)) FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid
	WHERE relpersistence <> 't' AND NOT EXISTS (SELECT FROM tenant_sequence_pattern)`

// FormatCodeDigestSQL returns a query for a value that changes with ApplicationObjectsSQL, for one that changes with the
// installation of the fence, and with the rows of pg_db_role_setting for which roleCondition holds, and for TypeDigestSQL.
func FormatCodeDigestSQL(roleCondition string) string {
	return ApplicationObjectsSQL + `SELECT concat(count(*), ' ', sum(version::text::int8), ' ', (` + sequenceNamesDigestSQL + `)),
			(SELECT concat(to_regnamespace('cellshift')::oid, ' ', md5(string_agg(concat(setdatabase, ' ', setrole, setconfig), '' ORDER BY setdatabase, setrole))) FROM pg_db_role_setting
			WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND ` + roleCondition + `), (` + TypeDigestSQL + `)
		FROM (SELECT xmin FROM routines UNION ALL SELECT xmin FROM rules UNION ALL SELECT xmin FROM policies UNION ALL SELECT xmin FROM defaults
			UNION ALL TABLE cached_sequences UNION ALL SELECT xmin FROM tenant_sequence_pattern UNION ALL TABLE sequence_reads UNION ALL TABLE global_read_check UNION ALL SELECT xmin FROM implicit_calls) AS objects (version)`
}

// ReadCodeVersion returns a hash that changes with the result of FormatCodeDigestSQL for any role.
func ReadCodeVersion(ctx context.Context, querier Querier) (version int64, err error) {
	if err := querier.QueryRow(ctx, "SELECT hashtextextended(digests::text, 0) FROM ("+FormatCodeDigestSQL("true")+") AS digests (code, defaults, types)").Scan(&version); err != nil {
		return 0, fmt.Errorf("read the version of the application's code: %w", err)
	}
	return version, nil
}
