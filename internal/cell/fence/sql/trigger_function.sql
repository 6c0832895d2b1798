-- Generates the trigger function of a table. The server does it, so that the event trigger can too.
-- The function runs with the writer's search_path, and must qualify every name. Returning a variable needs no plan.
--
-- A session compiles a trigger function once per trigger, and keeps its tokens, and the parse tree and the query tree of each expression that
-- it has run. So the trigger function only passes values to an SQL function. The planner inlines that one, and keeps only the branches that
-- the cell's flags leave. Branches are the WHEN clauses of a CASE that is true if the write is accepted.

-- NULL if both arguments are.
CREATE OR REPLACE FUNCTION cellshift.render_case(branches text, default_result text) RETURNS text
LANGUAGE sql STABLE RETURN CASE WHEN branches <> '' THEN concat('CASE', branches, E'\n        ELSE ' || default_result, E'\n    END') ELSE default_result END;

-- The statement that ends the function if condition is true.
CREATE OR REPLACE FUNCTION cellshift.render_acceptance(condition text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN E'\n    IF (' || condition || ') THEN RETURN no_row; END IF;';

-- Creates a function that a trigger function calls, unless body is NULL. Its parameters are those of the trigger's values that body names.
-- A column is a parameter of its own, because a cached plan would read a row's field by its number, also after two columns have swapped their names.
CREATE OR REPLACE FUNCTION cellshift.create_trigger_callee(prefix text, root oid, bound jsonb, salt text, result_type text, body text, OUT call text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    parameters text;
    arguments text;
BEGIN
    IF body IS NULL THEN
        RETURN;
    END IF;
    -- The collation of TG_NAME is "C", and would become that of every parameter. A lookup of a text key could then use no index.
    SELECT string_agg(name || ' ' || type_name, ', ' ORDER BY value_index, name), string_agg(argument, ', ' ORDER BY value_index, name) INTO parameters, arguments FROM (
        VALUES (1, 'TG_NAME', 'name', 'TG_NAME COLLATE pg_catalog."default"'), (1, 'TG_RELID', 'oid', 'TG_RELID'), (1, 'TG_OP', 'text', 'TG_OP'),
            (2, 'old_tid', 'tid', 'OLD.ctid'), (2, 'new_tid', 'tid', 'NEW.ctid'), (2, 'new_xmin', 'xid', 'NEW.xmin'), (2, 'new_xmax', 'xid', 'NEW.xmax'), (2, 'new_cmin', 'cid', 'NEW.cmin'),
            (3, 'OLD', 'anyelement', 'OLD'), (3, 'NEW', 'anyelement', 'NEW'),
            (4, 'old_has_null_owner', 'boolean', cellshift.render_template(bound, 'has_null_owner', 'OLD')),
            (4, 'new_has_null_owner', 'boolean', cellshift.render_template(bound, 'has_null_owner', 'NEW'))
        UNION ALL
        SELECT 5, image.name, type_name COLLATE "default", (image.alias || '.' || quoted_name) COLLATE "default" FROM cellshift.list_image_columns(root, cellshift.get_array(bound, 'columns')),
            LATERAL (VALUES (old_argument, 'OLD'), (new_argument, 'NEW')) AS image(name, alias)
    ) AS trigger_value(value_index, name, type_name, argument) WHERE name = ANY (ARRAY(SELECT regexp_split_to_table(body COLLATE "default", '\W+')));
    function_name := cellshift.create_generated_function(prefix, concat(parameters, salt), result_type, false, body);
    call := format('%s(%s)', function_name, arguments);
END $$;

-- The condition that the columns which the shortcut and the general path read still have their current types.
CREATE OR REPLACE FUNCTION cellshift.render_type_check(fenced cellshift.fenced_table) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    column_names text[] := CASE WHEN NOT fenced.definition ? 'key_column_names' THEN fenced.column_names ELSE cellshift.get_array(fenced.definition, 'owner_column_names')
        || cellshift.get_array(fenced.definition, 'key_column_names') || cellshift.get_array(fenced.definition, 'link_columns') END;
BEGIN
    RETURN (
        SELECT coalesce(string_agg(format('pg_catalog.pg_typeof(NEW.%s) OPERATOR(pg_catalog.=) %L::pg_catalog.regtype', quoted_name, type_name), ' AND '), 'true')
        FROM cellshift.list_image_columns(fenced.relation, ARRAY(
            SELECT attname::text FROM cellshift.bind_columns(fenced, fenced.relation) JOIN pg_attribute ON attrelid = fenced.relation AND cellshift.quote_name(attname) = bound_name
            WHERE quoted_name IN (SELECT cellshift.quote_name(unnest(column_names))) ORDER BY attnum)));
END $$;

-- The branches that run before a row's tenant is resolved. Those that only check the write are never true.
-- A transaction initializes every branch of an expression. So if can_defer, the shortcut declines the writes of a session in replica role,
-- those with an outdated snapshot and those that reference another tenant's row. Their guards are deferred_branches, which are part of a later statement.
CREATE OR REPLACE FUNCTION cellshift.create_guard_branches(root oid, bound jsonb, salt text, can_defer boolean,
    OUT branches text, OUT deferred_branches text, OUT defers_snapshot_guard boolean, OUT defers_boundary_guard boolean, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    ancestor_lock record := cellshift.create_ancestor_lock(bound, salt);
    hidden_parent_guard record := cellshift.create_hidden_parent_guard(root, bound, salt);
    sign_up_guard record := cellshift.create_sign_up_guard(root, bound, salt);
    creator_guard record := cellshift.create_creator_guard(root, bound, salt);
    old_id_guard record := cellshift.create_old_id_guard(root, bound, salt);
    reference_guard record := cellshift.create_reference_guard(root, bound, salt);
    boundary_guard record := cellshift.create_boundary_guard(root, bound, salt);
    deletion_guard record := cellshift.create_deletion_guard(root, bound, salt);
    snapshot_guard record := cellshift.create_snapshot_guard(root, bound, salt);
    -- A session in replica role fires another trigger. This is NULL if no foreign key, not even a deferrable one, can matter to the table's rule or to its children's.
    is_replica text := CASE WHEN bound ? 'root_links' OR bound -> 'ancestors' <> '[]' OR bound -> 'link_enforced' @> 'true' OR bound -> 'link_enforced' @> 'false'
        THEN format('TG_NAME OPERATOR(pg_catalog.<>) %L::pg_catalog.name', 'cellshift_fence_' || root::text) END;
    replica_branch text := E'\n        WHEN ' || is_replica || ' THEN cellshift.record_replica_write()';
BEGIN
    defers_snapshot_guard := can_defer AND snapshot_guard.branch IS NOT NULL AND NOT bound ? 'can_fall_back';
    defers_boundary_guard := can_defer AND bound ? 'reference_chains' AND NOT bound ? 'displaced_owners';
    IF can_defer THEN
        deferred_branches := concat(CASE WHEN defers_boundary_guard THEN boundary_guard.branch END, CASE WHEN defers_snapshot_guard THEN snapshot_guard.branch END, replica_branch);
        replica_branch := E'\n        WHEN ' || is_replica || ' THEN false';
    END IF;
    branches := concat(E'\n        WHEN NOT cellshift.require_confirmed_', CASE WHEN bound ? 'is_owned_by_assignment' THEN 'assignments' ELSE 'server' END, '() THEN false',
        ancestor_lock.branch, hidden_parent_guard.branch, sign_up_guard.branch, old_id_guard.branch, creator_guard.branch, CASE
        WHEN bound ? 'is_immutable' THEN format($sql$
        WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' AND pg_catalog.record_image_eq(OLD, NEW) IS NOT TRUE THEN cellshift.raise_immutable(%L::pg_catalog.oid, TG_OP) IS NULL
        WHEN CASE WHEN cellshift.has_fenced_rows() AND TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN cellshift.lock_immutable_insertion(%s) IS NULL END THEN false$sql$, root, (bound ? 'copies_all_rows')::text)
        WHEN bound ? 'is_owned_by_assignment' THEN concat(E'\n        WHEN NOT cellshift.has_assignments()', ' AND NOT ' || is_replica, ' THEN true') END,
        reference_guard.branch, CASE WHEN NOT defers_boundary_guard THEN boundary_guard.branch END, deletion_guard.branch, CASE WHEN NOT defers_snapshot_guard THEN snapshot_guard.branch END, replica_branch);
    function_names := array_remove(ARRAY[ancestor_lock.function_name, hidden_parent_guard.function_name,
        reference_guard.function_name, boundary_guard.function_name, deletion_guard.function_name, old_id_guard.function_name, creator_guard.function_name, sign_up_guard.function_name, snapshot_guard.function_name], NULL);
END $$;

-- Creates the functions that the trigger function of root calls, and returns its source.
CREATE OR REPLACE FUNCTION cellshift.create_trigger_source(fenced cellshift.fenced_table, bound jsonb) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    root oid := fenced.relation;
    is_rebound boolean := bound ? 'is_rebound';
    has_event_triggers boolean := cellshift.has_event_triggers();
    -- A migration creates functions of its own, so that it does not wait for another that creates the same ones.
    salt text := CASE WHEN is_rebound OR fenced.definition_digest = '' THEN format(' /* %s */', root) ELSE '' END || coalesce(bound ->> 'type_salt', '');
    arguments text := format('%L, TG_RELID, TG_OP, OLD.ctid, NEW.ctid, OLD, NEW', root);
    has_expected_types text := cellshift.render_type_check(fenced);
    -- The cached plans of a function that takes the rows fail after a column's type has changed.
    row_salt text := format(' /* %s */%s', hashtext(has_expected_types), salt);
    -- A definition of format version 2 has no lists of columns.
    has_shortcut boolean := NOT (bound -> 'is_shared')::boolean AND NOT is_rebound AND bound ? 'key_column_names';
    guards record := cellshift.create_guard_branches(root, bound, salt, has_shortcut AND has_event_triggers);
    shortcut record;
    callee record;
    function_names text[];
    branches text;
    admission text;
    statements text;
BEGIN
    IF bound ? 'is_local' THEN
        NULL; -- It has only the guard branches.
    ELSIF (bound -> 'is_shared')::boolean THEN
        admission := 'NOT cellshift.has_fenced_rows()';
        statements := format($template$
    FOUND := cellshift.log_shared_change(%L, CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN %s END,
        CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN %s END) IS NULL;$template$,
            root, cellshift.render_template(bound, 'key', 'OLD'), cellshift.render_template(bound, 'key', 'NEW'));
    ELSE
        function_names[1] := cellshift.create_generated_function('guard_write',
            'root oid, TG_RELID oid, TG_OP text, old_tid tid, new_tid tid, OLD anyelement, NEW anyelement' || row_salt, 'void', true,
            cellshift.render_general_path(bound, is_rebound OR cellshift.can_be_outdated(bound) OR NOT has_event_triggers));
        statements := format(E'\n    FOUND := %s(%s) IS NULL;', function_names[1], arguments);
        IF has_shortcut THEN
            shortcut := cellshift.create_shortcut(root, bound, salt, guards.deferred_branches, guards.defers_snapshot_guard, guards.defers_boundary_guard);
            branches := shortcut.branches;
            admission := shortcut.admission;
            function_names := function_names || shortcut.function_names;
            IF shortcut.later_statements IS NOT NULL THEN
                -- Most sessions never compile this function.
                callee := cellshift.create_trigger_callee('guard_declined_write', root, bound, row_salt, 'text', format($template$
DECLARE
    no_row pg_catalog.text;
    cellshift_token pg_catalog.text;
BEGIN%s
    FOUND := %s(%L, TG_RELID, TG_OP, old_tid, new_tid, OLD, NEW) IS NULL;
    RETURN no_row;
END$template$, shortcut.later_statements, function_names[1], root));
                function_names := function_names || callee.function_name;
                statements := format(E'\n    FOUND := %s IS NULL;', callee.call);
            END IF;
        END IF;
    END IF;
    IF has_event_triggers OR bound ? 'is_local' THEN
        branches := concat(guards.branches, branches);
    ELSE
        -- The columns can be read only after the check of their types.
        callee := cellshift.create_trigger_callee('accept_write', root, bound, salt, 'boolean', E'\nSELECT ' || cellshift.render_case(branches, admission));
        function_names := function_names || callee.function_name;
        statements := concat(cellshift.render_handler(format('IF NOT (%s) THEN RAISE datatype_mismatch; END IF;', has_expected_types),
            format('PERFORM cellshift.guard_unbound_change(%s); RETURN no_row;', arguments)), cellshift.render_acceptance(callee.call), statements);
        branches := guards.branches;
        admission := NULL;
    END IF;
    callee := cellshift.create_trigger_callee('accept_write', root, bound, salt, 'boolean', E'\nSELECT ' || cellshift.render_case(branches, admission));
    function_names := callee.function_name || function_names;
    statements := concat(cellshift.render_acceptance(callee.call), statements);
    IF bound ? 'is_owned_by_assignment' THEN
        statements := E'\n    FOUND := cellshift.wait_for_confirmed_plans();' || statements;
    END IF;
    RETURN format($template$%s
-- Generated by Cellshift. Definition %s.
DECLARE
    no_row pg_catalog.text;
BEGIN%s
    RETURN no_row;
END
$template$, array_to_string('--'::text || function_names || guards.function_names, ' '), left(encode(sha256(convert_to(bound::text, 'SQL_ASCII')), 'hex'), 16), statements);
END $$;
