-- One row for each object, with an empty property, and one for each of its properties. $1 has the local tables,
-- whose columns no other check compares. A property is a value, and SQL whose text depends on the server that
-- has printed it: form and context say how to parse that SQL again. grantee names the role that a property is about.
WITH
namespace AS MATERIALIZED (
    SELECT oid, nspname, nspowner, nspacl FROM pg_namespace
    WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('information_schema', 'cellshift', 'cellshift_admin')
        -- Only one database of a server can have pg_cron. Preflight compares its jobs.
        AND NOT (nspname = 'cron' AND EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_cron'))
        -- pg_repack keeps its work tables there.
        AND NOT (nspname = 'repack' AND EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_repack'))
),
member AS MATERIALIZED (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
role AS MATERIALIZED (
    SELECT oid, rolname::text AS name, CASE WHEN rolsuper THEN 'a superuser' ELSE quote_ident(rolname) END AS description,
        rolsuper, rolbypassrls, rolcanlogin, rolinherit FROM pg_roles
),
relation AS MATERIALIZED (
    SELECT c.oid, relname, relkind, relowner, relacl, relrowsecurity, relforcerowsecurity, reloptions, c.oid::regclass::text AS name,
        CASE WHEN relispartition THEN 'partition ' WHEN relkind = 'v' THEN 'view ' WHEN relkind = 'm' THEN 'materialized view '
            WHEN relkind = 'S' THEN 'sequence ' WHEN relkind = 'f' THEN 'foreign table ' ELSE 'table ' END || c.oid::regclass::text AS object,
        CASE WHEN relispartition THEN pg_partition_root(c.oid)::oid ELSE c.oid END = ANY ($1::oid[]) AS is_local
    FROM pg_class c WHERE relkind IN ('r', 'p', 'v', 'm', 'S', 'f') AND relnamespace IN (SELECT oid FROM namespace)
        AND c.oid NOT IN (SELECT objid FROM member WHERE classid = 'pg_class'::regclass)
),
attribute AS MATERIALIZED (
    SELECT r.oid, r.object, r.name, r.relkind, r.relowner, r.is_local, 'column ' || quote_ident(attname) AS property,
        attnum, atttypid, atttypmod, attnotnull, attidentity, attgenerated, attacl
    FROM relation r JOIN pg_attribute ON attrelid = r.oid
    WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'S' AND NOT starts_with(r.object, 'partition ')
),
routine AS MATERIALIZED (
    SELECT p.*, 'function ' || p.oid::regprocedure::text AS object FROM pg_proc p
    WHERE pronamespace IN (SELECT oid FROM namespace) AND p.oid NOT IN (SELECT objid FROM member WHERE classid = 'pg_proc'::regclass)
        -- The constructors of range types differ between versions.
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'i')
),
data_type AS MATERIALIZED (
    SELECT t.*, 'type ' || t.oid::regtype::text AS object FROM pg_type t
    WHERE typnamespace IN (SELECT oid FROM namespace) AND t.oid NOT IN (SELECT objid FROM member WHERE classid = 'pg_type'::regclass)
        AND (typtype IN ('d', 'e', 'r') OR typtype = 'c' AND (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')
),
current_db AS (SELECT * FROM pg_database WHERE datname = current_database()),
access_list(object, prefix, owner, acl) AS (
    SELECT object, '', relowner, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) FROM relation
    UNION ALL SELECT object, property || ' ', relowner, attacl FROM attribute WHERE attacl <> '{}'
    UNION ALL SELECT object, '', proowner, coalesce(proacl, acldefault('f', proowner)) FROM routine
    UNION ALL SELECT 'schema ' || quote_ident(nspname), '', nspowner, nspacl FROM namespace
    UNION ALL SELECT 'database', '', datdba, coalesce(datacl, acldefault('d', datdba)) FROM current_db
),
plain(object, property, value) AS (
    SELECT object, '', CASE WHEN relkind = 'S' AND EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = r.oid AND deptype = 'i'
        UNION ALL SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = r.oid AND classid = 'pg_attrdef'::regclass) THEN 'owned' ELSE '' END FROM relation r
    UNION ALL SELECT object, '', '' FROM routine
    UNION ALL SELECT object, '', '' FROM data_type
    UNION ALL SELECT 'schema ' || quote_ident(nspname), '', '' FROM namespace
    UNION ALL SELECT 'extension ' || quote_ident(extname), '', '' FROM pg_extension
    UNION ALL SELECT 'extension ' || quote_ident(extname), 'schema', extnamespace::regnamespace::text FROM pg_extension
    UNION ALL SELECT 'extension ' || quote_ident(extname), 'version', extversion FROM pg_extension
    UNION ALL SELECT 'database', '', ''
    UNION ALL SELECT 'database', 'collation', translate(lower(concat_ws(' ', datcollate, nullif(datctype, datcollate),
        to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale', to_jsonb(d) ->> 'daticurules')), '-_', '') FROM current_db d
    UNION ALL SELECT object, 'owner', description FROM relation JOIN role ON role.oid = relowner
    UNION ALL SELECT object, 'owner', description FROM routine JOIN role ON role.oid = proowner WHERE prosecdef
    UNION ALL SELECT object, 'row security', CASE WHEN relforcerowsecurity THEN 'enabled and forced' ELSE 'enabled' END FROM relation WHERE relrowsecurity
    UNION ALL SELECT object, 'inherited tables', string_agg(inhparent::regclass::text, ', ' ORDER BY inhparent::regclass::text COLLATE "C")
        FROM relation JOIN pg_inherits ON inhrelid = oid WHERE NOT starts_with(object, 'partition ') GROUP BY object
    UNION ALL SELECT object, 'option ' || option_name, CASE WHEN option_name = 'check_option' THEN lower(option_value) ELSE 'on' END
        FROM relation, pg_options_to_table(reloptions) WHERE relkind = 'v' AND lower(option_value) NOT IN ('false', 'off', 'no', '0', 'f', 'n')
    -- SELECT *, and INSERT or COPY without a column list, depend on the order.
    UNION ALL SELECT object, 'column order', string_agg(substr(property, length('column ') + 1), ', ' ORDER BY attnum) FROM attribute WHERE relkind IN ('r', 'p', 'f') GROUP BY object
    UNION ALL SELECT object, property || ' nullability', 'NOT NULL' FROM attribute WHERE attnotnull
    UNION ALL SELECT object, property || ' identity', CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END FROM attribute WHERE attidentity <> ''
    UNION ALL SELECT object, property, format_type(atttypid, atttypmod) FROM attribute WHERE relkind = 'f' OR is_local AND starts_with(object, 'table ')
    UNION ALL SELECT object, 'signature', concat('(', pg_get_function_identity_arguments(r.oid), ') RETURNS ', pg_get_function_result(r.oid)) FROM routine r
    UNION ALL SELECT object, 'attributes', concat_ws(' ', 'LANGUAGE ' || (SELECT lanname FROM pg_language WHERE oid = prolang),
        CASE provolatile WHEN 'i' THEN 'IMMUTABLE' WHEN 's' THEN 'STABLE' END, CASE WHEN proisstrict THEN 'STRICT' END,
        CASE WHEN prosecdef THEN 'SECURITY DEFINER' END, CASE WHEN proleakproof THEN 'LEAKPROOF' END) FROM routine
    UNION ALL SELECT object, 'setting ' || lower(option_name), option_value FROM routine, pg_options_to_table(proconfig)
    UNION ALL SELECT object, 'body', 'hash ' || hashtextextended(prosrc COLLATE "C", 0)::text FROM routine WHERE prosqlbody IS NULL
    UNION ALL SELECT object, 'aggregate', concat_ws(' ', aggtransfn::regprocedure, nullif(aggfinalfn::oid, 0)::regprocedure, agginitval)
        FROM routine JOIN pg_aggregate ON aggfnoid = oid
    UNION ALL SELECT object, 'definition', CASE typtype
        WHEN 'd' THEN concat_ws(' ', format_type(typbasetype, typtypmod), 'COLLATE ' || nullif(nullif(typcollation, 0), 100)::regcollation::text, CASE WHEN typnotnull THEN 'NOT NULL' END)
        WHEN 'e' THEN ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text
        WHEN 'r' THEN (SELECT 'range of ' || rngsubtype::regtype::text FROM pg_range WHERE rngtypid = t.oid)
        ELSE ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = typrelid AND NOT attisdropped ORDER BY attnum)::text
        END FROM data_type t
    -- These objects have one property.
    UNION ALL SELECT object, unnest('{"", definition}'::text[]), unnest(ARRAY['', value]) FROM (
        SELECT 'collation ' || c.oid::regcollation::text, concat_ws(' ', collprovider, collcollate, nullif(collctype, collcollate),
            translate(coalesce(to_jsonb(c) ->> 'colllocale', to_jsonb(c) ->> 'colliculocale'), '_', '-'), to_jsonb(c) ->> 'collicurules', CASE WHEN NOT collisdeterministic THEN 'nondeterministic' END), c.tableoid, c.oid
        FROM pg_collation c WHERE collnamespace IN (SELECT oid FROM namespace)
        UNION ALL SELECT 'operator ' || oid::regoperator::text, oprcode::regprocedure::text, tableoid, oid FROM pg_operator WHERE oprnamespace IN (SELECT oid FROM namespace)
        UNION ALL SELECT format('cast %s to %s', castsource::regtype, casttarget::regtype), concat_ws(' ', nullif(castfunc, 0)::regprocedure, castcontext, castmethod), tableoid, oid
        FROM pg_cast c WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_cast'::regclass AND objid = c.oid AND deptype = 'i')
        UNION ALL SELECT 'text search dictionary ' || d.oid::regdictionary::text, concat_ws(' ', tmplname, dictinitoption), d.tableoid, d.oid
        FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate WHERE dictnamespace IN (SELECT oid FROM namespace)
        UNION ALL SELECT 'text search configuration ' || c.oid::regconfig::text, ARRAY(
            SELECT maptokentype::text || ':' || mapdict::regdictionary::text FROM pg_ts_config_map WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno)::text, c.tableoid, c.oid
        FROM pg_ts_config c WHERE cfgnamespace IN (SELECT oid FROM namespace)
    ) AS single(object, value, classid, objid) WHERE (classid, objid) NOT IN (TABLE member)
),
role_property(name, property, value) AS (
    SELECT name, '', '' FROM role
    UNION ALL SELECT name, 'attributes', concat_ws(' ', CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END,
        CASE WHEN rolsuper THEN 'SUPERUSER' WHEN rolbypassrls THEN 'BYPASSRLS' END) FROM role
    UNION ALL SELECT name, 'membership in ' || roleid::regrole::text, CASE WHEN bool_or(inherits) THEN 'INHERIT' ELSE 'SET' END
        FROM role JOIN pg_auth_members m ON m.member = role.oid, coalesce((to_jsonb(m) ->> 'inherit_option')::boolean, rolinherit) AS inherits
        WHERE (inherits OR coalesce((to_jsonb(m) ->> 'set_option')::boolean, true)) AND NOT rolsuper
            AND (NOT starts_with(roleid::regrole::text, 'pg_') OR roleid IN ('pg_read_all_data'::regrole, 'pg_write_all_data'::regrole))
        GROUP BY name, roleid
),
-- The setting for this database overrides that for all databases.
setting AS (
    SELECT DISTINCT ON (setrole, lower(option_name)) setrole, 'setting ' || lower(option_name) AS property, option_value AS value
    FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE setdatabase IN (0, (SELECT oid FROM current_db))
        AND NOT starts_with(option_value, 'cellshift_restricted_')
    ORDER BY setrole, lower(option_name), setdatabase DESC
),
parsed(object, property, value, form, context, sql) AS (
    SELECT object, property || CASE attgenerated WHEN '' THEN ' default' ELSE ' generation expression' END, '', 'expression', name,
        pg_get_expr(adbin, CASE attgenerated WHEN '' THEN 0::oid ELSE adrelid END)
    FROM attribute a JOIN pg_attrdef ON (adrelid, adnum) = (a.oid, attnum)
    UNION ALL SELECT object, 'policy ' || quote_ident(polname),
        concat_ws(' ', CASE WHEN NOT polpermissive THEN 'AS RESTRICTIVE' END,
            'FOR', CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
            'TO', (SELECT string_agg(grantee, ', ' ORDER BY grantee COLLATE "C") FROM unnest(polroles) AS id, coalesce(nullif(id, 0)::regrole::text, 'PUBLIC') AS grantee),
            CASE WHEN polqual IS NOT NULL THEN 'USING' END, CASE WHEN polwithcheck IS NOT NULL THEN 'WITH CHECK' END),
        'expression', name, concat_ws(', ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
    FROM relation r JOIN pg_policy ON polrelid = r.oid
    UNION ALL SELECT object, 'constraint ' || quote_ident(conname),
        concat_ws(' ', 'CHECK', CASE WHEN to_jsonb(c) ->> 'conenforced' = 'false' THEN 'NOT ENFORCED' END), 'expression', name, pg_get_expr(conbin, conrelid)
    FROM relation r JOIN pg_constraint c ON conrelid = r.oid WHERE contype = 'c' AND (conislocal OR NOT starts_with(object, 'partition '))
    UNION ALL SELECT object, 'constraint ' || quote_ident(conname), regexp_replace(pg_get_constraintdef(c.oid), ' NOT VALID$', ''), '', '', ''
    FROM relation r JOIN pg_constraint c ON conrelid = r.oid WHERE contype = 'f' AND conparentid = 0
    UNION ALL SELECT object, 'constraint ' || quote_ident(conname), 'CHECK', 'expression',
        format('(SELECT NULL::%s) AS domain(value)', format_type(typbasetype, typtypmod)), pg_get_expr(conbin, 0)
    FROM data_type t JOIN pg_constraint ON contypid = t.oid WHERE contype = 'c'
    -- tenancy.CompareSchemas has compared the rest of these indexes, except for a partition's own. ON CONFLICT cannot use an invalid one.
    UNION ALL SELECT object, 'constraint ' || (SELECT quote_ident(relname) FROM pg_class WHERE oid = indexrelid),
        concat(CASE WHEN indisunique THEN 'UNIQUE' ELSE 'EXCLUDE' END, CASE WHEN indpred IS NOT NULL THEN ' with a predicate' END,
            CASE WHEN NOT indisvalid THEN ' (invalid)' END), 'expression', name,
        array_to_string(ARRAY(SELECT pg_get_indexdef(indexrelid, key, false) FROM generate_series(1, indnkeyatts) AS key) || pg_get_expr(indpred, indrelid), ', ')
    FROM relation r JOIN pg_index ON indrelid = r.oid
    WHERE (indisunique OR indisexclusion) AND indisready AND indislive AND CASE WHEN starts_with(object, 'partition ')
        THEN NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = indexrelid)
        ELSE starts_with(object, 'table ') AND (indpred IS NOT NULL OR indexprs IS NOT NULL OR NOT indisvalid) END
    -- The other indexes decide only speed. An invalid one serves no query. One that a move has deferred counts as built: $2 marks its predicate.
    UNION ALL SELECT object, 'index ' || quote_ident(i.relname),
        concat_ws(' ', 'USING', (SELECT amname FROM pg_am WHERE oid = i.relam),
            (SELECT string_agg(concat_ws(' ', opcname, CASE WHEN indoption[key] & 1 = 1 THEN 'DESC' END, CASE indoption[key] WHEN 1 THEN 'NULLS LAST' WHEN 2 THEN 'NULLS FIRST' END,
                    'COLLATE ' || nullif(nullif(indcollation[key], 0), 100)::regcollation::text), ', ' ORDER BY key)
                FROM generate_series(0, indnkeyatts - 1) AS key JOIN pg_opclass ON pg_opclass.oid = indclass[key]),
            CASE WHEN predicate <> '' THEN 'with a predicate' END), 'expression', name,
        array_to_string(ARRAY(SELECT pg_get_indexdef(indexrelid, key, false) FROM generate_series(1, indnatts) AS key) || nullif(predicate, ''), ', ')
    FROM relation r JOIN pg_index ON indrelid = r.oid JOIN pg_class i ON i.oid = indexrelid,
        replace(replace(pg_get_expr(indpred, indrelid), $2::text || ' AND ', ''), $2::text, '') AS predicate
    WHERE indisvalid AND NOT (indisunique OR indisexclusion OR i.relispartition OR is_local)
    UNION ALL SELECT object, 'argument defaults', '', 'expression', '(SELECT) AS routine', pg_get_expr(proargdefaults, 0) FROM routine WHERE proargdefaults IS NOT NULL
    UNION ALL SELECT object, 'default', '', 'expression', '(SELECT) AS domain', pg_get_expr(typdefaultbin, 0) FROM data_type WHERE typdefaultbin IS NOT NULL
    UNION ALL SELECT object, 'trigger ' || quote_ident(tgname), CASE WHEN tgenabled IN ('D', 'R') THEN 'disabled:' ELSE '' END, 'trigger', name, pg_get_triggerdef(t.oid)
    FROM relation r JOIN pg_trigger t ON tgrelid = r.oid
    WHERE NOT tgisinternal AND tgparentid = 0 AND tgfoid NOT IN (SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('cellshift') OR probin = '$libdir/pg_repack')
    UNION ALL SELECT object, 'rule ' || quote_ident(rulename), CASE WHEN ev_enabled IN ('D', 'R') THEN 'disabled:' ELSE '' END, 'rule', name, pg_get_ruledef(w.oid)
    FROM relation r JOIN pg_rewrite w ON ev_class = r.oid WHERE ev_type <> '1'
    UNION ALL SELECT object, 'query', '', 'query', '', pg_get_viewdef(oid) FROM relation WHERE relkind IN ('v', 'm')
    UNION ALL SELECT object, 'body', '', 'function', format('%s pg_temp.%I(%s) %s', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END,
        proname, pg_get_function_arguments(oid), 'RETURNS ' || pg_get_function_result(oid)), pg_get_function_sqlbody(oid)
    FROM routine WHERE prosqlbody IS NOT NULL
)
SELECT object, property, '' AS grantee, coalesce(value, ''), '', '', '' FROM plain
UNION ALL SELECT object, property, '', value, form, context, coalesce(sql, '') FROM parsed
UNION ALL SELECT 'role ' || quote_ident(name), property, name, value, '', '', '' FROM role_property WHERE name !~ '^(pg|cellshift_cell|cellshift_restricted)_'
    AND property !~ '^membership in "?cellshift_restricted_'
UNION ALL SELECT coalesce('role ' || quote_ident(name), 'database'), property, coalesce(name, ''), value, '', '', ''
    FROM setting LEFT JOIN role ON role.oid = setrole
-- MAINTAIN exists since PostgreSQL 17. It and CREATE decide nothing about rows. An owner can grant itself anything.
UNION ALL SELECT object, prefix || 'privileges of ' || CASE WHEN grantee = 0 THEN 'PUBLIC' WHEN grantee = owner THEN 'the owner' ELSE quote_ident(name) END,
        CASE WHEN grantee <> owner THEN coalesce(name, '') ELSE '' END, string_agg(DISTINCT privilege_type COLLATE "C", ', ' ORDER BY privilege_type COLLATE "C"), '', '', ''
    FROM access_list CROSS JOIN aclexplode(acl) LEFT JOIN role ON role.oid = grantee
    WHERE privilege_type NOT IN ('MAINTAIN', 'CREATE') AND (grantee = owner OR (rolsuper OR name ~ '^cellshift_(cell|restricted)_') IS NOT TRUE)
        AND NOT (grantee = owner AND (object = 'database' OR starts_with(object, 'schema ')))
    GROUP BY 1, 2, 3
