-- Generates the trigger function of a table. The server does it, so that the event trigger can too.
-- The function runs with the writer's search_path, and must qualify every name. Returning a variable needs no plan.

-- The statement that ends the trigger function if the first of branches, which are WHEN clauses, yields true.
CREATE OR REPLACE FUNCTION cellshift.render_acceptance(branches text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN E'\n    IF (CASE' || nullif(branches, '') || E'\n    END) THEN RETURN no_row; END IF;';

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

-- The WHEN clauses that run before a row's tenant is resolved. Those that only check the write are never true.
-- A transaction initializes every branch of an expression. So if the table has a shortcut, that declines the writes of a session in
-- replica role or with an outdated snapshot, and their guards are deferred_branches, which are part of a later statement.
CREATE OR REPLACE FUNCTION cellshift.create_guard_branches(root oid, bound jsonb, salt text, can_defer boolean,
    OUT branches text, OUT deferred_branches text, OUT defers_snapshot_guard boolean, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    hidden_parent_guard record := cellshift.create_hidden_parent_guard(root, bound, salt);
    sign_up_guard record := cellshift.create_sign_up_guard(root, bound, salt);
    creator_guard record := cellshift.create_creator_guard(root, bound, salt);
    old_id_guard record := cellshift.create_old_id_guard(root, bound, salt);
    reference_guard record := cellshift.create_reference_guard(root, bound, salt);
    boundary_guard record := cellshift.create_boundary_guard(root, bound, salt);
    deletion_guard record := cellshift.create_deletion_guard(root, bound, salt);
    snapshot_guard record := cellshift.create_snapshot_guard(root, bound, salt);
    -- A session in replica role fires another trigger. This is NULL if no foreign key can matter to the table's rule or to its children's.
    is_replica text := CASE WHEN bound ? 'root_links' OR bound -> 'ancestors' <> '[]' OR bound -> 'link_enforced' @> 'true'
        THEN format('TG_NAME OPERATOR(pg_catalog.<>) %L::pg_catalog.name', 'cellshift_fence_' || root) END;
    replica_branch text := E'\n        WHEN ' || is_replica || ' THEN cellshift.record_replica_write()';
BEGIN
    defers_snapshot_guard := can_defer AND snapshot_guard.branch IS NOT NULL AND NOT bound ? 'can_fall_back';
    IF can_defer THEN
        deferred_branches := concat(CASE WHEN defers_snapshot_guard THEN snapshot_guard.branch END, replica_branch);
        replica_branch := E'\n        WHEN ' || is_replica || ' THEN false';
    END IF;
    branches := concat(E'\n        WHEN NOT cellshift.require_confirmed_server() THEN false', hidden_parent_guard.branch, cellshift.render_share_guard(root), sign_up_guard.branch, old_id_guard.branch, creator_guard.branch, CASE
        WHEN bound ? 'is_immutable' THEN format($sql$
        WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' AND pg_catalog.record_image_eq(OLD, NEW) IS NOT TRUE THEN cellshift.raise_immutable(%L::pg_catalog.oid, TG_OP) IS NULL$sql$, root)
        WHEN bound ? 'is_owned_by_assignment' THEN concat(E'\n        WHEN NOT cellshift.has_assignments()', ' AND NOT ' || is_replica, ' THEN true') END,
        reference_guard.branch, boundary_guard.branch, deletion_guard.branch, CASE WHEN NOT defers_snapshot_guard THEN snapshot_guard.branch END, replica_branch);
    function_names := array_remove(ARRAY[hidden_parent_guard.function_name,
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
    -- A definition of format version 2 has no lists of columns.
    has_shortcut boolean := NOT (bound -> 'is_shared')::boolean AND NOT is_rebound AND bound ? 'key_column_names';
    guards record := cellshift.create_guard_branches(root, bound, salt, has_shortcut AND has_event_triggers);
    parameters text := format('root oid, TG_RELID oid, TG_OP text, old_tid tid, new_tid tid, OLD anyelement, NEW anyelement /* %s */%s', hashtext(has_expected_types), salt);
    shortcut record;
    function_names text[];
    branches text;
    statements text;
BEGIN
    IF bound ? 'is_local' THEN
        NULL; -- It has only the guard branches.
    ELSIF (bound -> 'is_shared')::boolean THEN
        branches := E'\n        WHEN NOT cellshift.has_fenced_rows() THEN true';
        statements := format($template$
    FOUND := cellshift.log_shared_change(%L, CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN %s END,
        CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN %s END) IS NULL;$template$,
            root, cellshift.render_template(bound, 'key', 'OLD'), cellshift.render_template(bound, 'key', 'NEW'));
    ELSE
        function_names[1] := cellshift.create_generated_function('guard_write', parameters, 'void', true,
            cellshift.render_general_path(bound, is_rebound OR cellshift.can_be_outdated(bound) OR NOT has_event_triggers));
        statements := format(E'\n    FOUND := %s(%s) IS NULL;', function_names[1], arguments);
        IF has_shortcut THEN
            shortcut := cellshift.create_shortcut_branches(root, bound, salt, guards.deferred_branches, guards.defers_snapshot_guard);
            branches := shortcut.branches;
            function_names := function_names || shortcut.function_names;
            IF shortcut.later_statements IS NOT NULL THEN
                -- A session keeps memory for each token of a function that it has compiled, and most never need this one.
                function_names := function_names || cellshift.create_generated_function('guard_declined_write',
                    'TG_NAME name, new_xmin xid, new_xmax xid, new_cmin cid, ' || parameters, 'text', false, format($template$
DECLARE
    no_row pg_catalog.text;
    cellshift_token pg_catalog.text;
BEGIN%s
    FOUND := %s(root, TG_RELID, TG_OP, old_tid, new_tid, OLD, NEW) IS NULL;
    RETURN no_row;
END$template$, shortcut.later_statements, function_names[1]));
                statements := format(E'\n    FOUND := %s(TG_NAME, NEW.xmin, NEW.xmax, NEW.cmin, %s) IS NULL;', function_names[cardinality(function_names)], arguments);
            END IF;
        END IF;
    END IF;
    IF has_event_triggers OR bound ? 'is_local' THEN
        statements := concat(cellshift.render_acceptance(concat(guards.branches, branches)), statements);
    ELSE
        statements := concat(cellshift.render_acceptance(guards.branches),
            cellshift.render_handler(format('IF NOT (%s) THEN RAISE datatype_mismatch; END IF;', has_expected_types),
                format('PERFORM cellshift.guard_unbound_change(%s); RETURN no_row;', arguments)),
            cellshift.render_acceptance(branches), statements);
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
