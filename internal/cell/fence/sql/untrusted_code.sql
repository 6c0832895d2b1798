-- Lists the objects through which an untrusted role could run code as the fence's owner, with that role. It reads only the system catalogs.
-- The outer query defines fence_owner, trusted_patterns (for LIKE), has_global_tables, max_age (of the catalog rows to read),
-- and named_functions (which the session's next statement can store). A catalog row that the snapshot lacks counts as untrusted.
WITH trusted_role AS MATERIALIZED (SELECT oid FROM pg_roles WHERE rolsuper OR oid = fence_owner OR rolname LIKE ANY (trusted_patterns)),
-- pg_depend omits the built-in functions, so each object has its stored tree, or a reference in that syntax.
expression(catalog, object_id, relation, owner, tree) AS (
    SELECT tableoid, oid, conrelid, (SELECT typowner FROM pg_type WHERE oid = contypid), conbin::text FROM pg_constraint
    WHERE oid >= 16384 AND conbin IS NOT NULL AND age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, adrelid, NULL, adbin::text FROM pg_attrdef WHERE age(xmin) <= max_age
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, indrelid, NULL, concat(indexprs, indpred) FROM pg_index WHERE num_nonnulls(indexprs, indpred) > 0 AND age(xmin) <= max_age
    UNION ALL SELECT 'pg_class'::regclass, partrelid, partrelid, NULL, partexprs::text FROM pg_partitioned_table WHERE age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, stxrelid, NULL, stxexprs::text FROM pg_statistic_ext WHERE age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, polrelid, NULL, concat(polqual, polwithcheck) FROM pg_policy WHERE age(xmin) <= max_age
    -- A view can take the name of a table between two statements of a mover. A materialized view is refreshed in a mover's session, whose DDL is not checked.
    UNION ALL SELECT tableoid, oid, ev_class, NULL, concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384 AND age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, oid, NULL, ':relid ' || oid::text FROM pg_class WHERE relkind = 'v' AND reloptions IS NOT NULL AND age(xmin) <= max_age
    -- Cellshift writes in replica role, except for the referential actions of a global row.
    UNION ALL SELECT tableoid, oid, tgrelid, NULL, concat(':funcid ', tgfoid, ' ', tgqual) FROM pg_trigger
    WHERE NOT tgisinternal AND (has_global_tables OR tgenabled IN ('A', 'R')) AND age(xmin) <= max_age
    -- The fence's trigger functions read the table on which they fire.
    UNION ALL SELECT tableoid, oid, 0, NULL, ':relid ' || tgrelid::text FROM pg_trigger WHERE NOT tgisinternal AND age(xmin) <= max_age
        AND CASE WHEN tgrelid IN (SELECT oid FROM pg_class WHERE relpersistence = 't') THEN (SELECT proowner FROM pg_proc WHERE oid = tgfoid) = fence_owner END
    -- A query of a parent also plans its temporary child.
    UNION ALL SELECT 'pg_class'::regclass, inhparent, inhparent, NULL, ':relid ' || inhrelid::text FROM pg_inherits WHERE age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, 0, typowner, typdefaultbin::text FROM pg_type WHERE typdefaultbin IS NOT NULL AND oid >= 16384 AND age(xmin) <= max_age
    UNION ALL SELECT 'pg_type'::regclass, rngtypid, 0, (SELECT typowner FROM pg_type WHERE oid = rngtypid), ':funcid ' || rngsubdiff::oid::text FROM pg_range
    WHERE rngtypid >= 16384 AND rngsubdiff <> 0 AND age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, 0, (SELECT typowner FROM pg_type WHERE oid = type_id), ':funcid ' || castfunc::text FROM pg_cast, unnest(ARRAY[castsource, casttarget]) AS type_id
    WHERE oid >= 16384 AND castfunc <> 0 AND age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, 0, oprowner, ':funcid ' || oprcode::oid::text FROM pg_operator WHERE oid >= 16384 AND oprcode <> 0 AND age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, 0, fence_owner, ':funcid ' || amproc::oid::text FROM pg_amproc WHERE oid >= 16384 AND age(xmin) <= max_age
    UNION ALL SELECT tableoid, oid, 0, evtowner, ':funcid ' || evtfoid::text FROM pg_event_trigger WHERE evtenabled <> 'D' AND age(xmin) <= max_age
    -- An index exists during its build, before any event trigger can see it.
    UNION ALL SELECT tableoid, oid, 0, proowner, ':funcid ' || oid::text FROM pg_proc WHERE oid >= 16384 AND provolatile = 'i' AND prokind = 'f' AND age(xmin) <= max_age
    UNION ALL SELECT 0, 0, 0, (SELECT oid FROM pg_roles WHERE rolname = session_user), ':funcid ' || unnest(named_functions)::text),
reference AS MATERIALIZED (
    SELECT DISTINCT catalog, object_id, coalesce(relowner, owner, 0) AS owner, field[1] = 'relid' AS is_relation, field[2]::oid AS referenced_id
    FROM expression LEFT JOIN LATERAL (SELECT relowner, relpersistence FROM pg_class WHERE oid = relation OFFSET 0) AS parent ON true,
        regexp_matches(tree COLLATE "C", ':(funcid|opfuncid|aggfnoid|winfnoid|relid) ([0-9]+)', 'g') AS field
    WHERE relpersistence IS DISTINCT FROM 't'),
finding(catalog, object_id, function_id, role_id, cause) AS (
    SELECT catalog, object_id, referenced_id, role_id, CASE WHEN (catalog, object_id) = ('pg_proc'::regclass, referenced_id)
        THEN 'is IMMUTABLE, so an index can call it' ELSE 'calls function ' || referenced_id::regprocedure::text END
    FROM reference LEFT JOIN LATERAL (SELECT * FROM pg_proc WHERE oid = referenced_id OFFSET 0) AS called ON true, LATERAL (SELECT CASE
        WHEN coalesce(proowner, 0) NOT IN (TABLE trusted_role) THEN coalesce(proowner, 0)
        WHEN prorettype IN ('trigger'::regtype, 'event_trigger'::regtype) THEN NULL
        -- These use their caller's privileges to execute SQL text, to read a relation by name, or to act on other sessions.
        WHEN NOT has_function_privilege(owner, referenced_id, 'EXECUTE')
            OR proname ~ '_to_xml|^pg_(terminate|cancel)_backend$|^pg_stat_get_|^setval$' OR proname ~ '^lo_' AND referenced_id < 16384
            OR NOT prosecdef AND proargtypes::oid[] && '{text, varchar, name, refcursor}'::regtype[]::oid[]
                AND (provolatile = 'v' OR provolatile = 's' AND proretset AND referenced_id >= 16384) THEN owner END) AS cause(role_id)
    WHERE NOT is_relation
    UNION ALL
    SELECT catalog, object_id, 0, relowner, CASE relpersistence WHEN 't' THEN 'uses a temporary relation' ELSE 'reads with its caller''s privileges' END
    FROM reference, LATERAL (SELECT * FROM pg_class WHERE oid = referenced_id OFFSET 0) AS used
    WHERE is_relation AND (relpersistence = 't'
        OR EXISTS (SELECT FROM pg_options_to_table(reloptions) WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::boolean END)))
SELECT DISTINCT pg_get_userbyid(role_id)::text AS role_name, function_id,
    concat(CASE catalog WHEN 0 THEN 'this statement' ELSE pg_describe_object(catalog, object_id, 0) END, ' ', cause) AS description
FROM finding WHERE role_id NOT IN (TABLE trusted_role) AND NOT '%' = ANY (trusted_patterns) AND role_id IS NOT NULL
