-- Generates the trigger function of a table. The server does it, so that the event trigger can too.
--
-- A session compiles a trigger function once per trigger, caches a plan for each expression that it has run,
-- and visits all of its plans whenever any table is vacuumed or analyzed. So the usual write, which changes no
-- owner, key or link column, runs one expression that passes those columns to shared functions. Returning
-- a variable needs no plan. This path runs with the caller's search_path, and must qualify every name.

-- The columns of root that expressions read. A name precedes the names that are its prefixes.
-- The type of a parameter must be built in, or the function would prevent DROP TYPE.
CREATE OR REPLACE FUNCTION cellshift.list_image_columns(root oid, expressions text)
RETURNS TABLE (quoted_name text, type_name text, can_be_parameter boolean, has_binary_equality boolean)
LANGUAGE sql STABLE AS $$
    SELECT cellshift.quote_name(attname), format('%s.%I', typnamespace::regnamespace, typname),
        atttypid < 16384 AND attcollation IN (0, 'pg_catalog."default"'::regcollation),
        atttypid = ANY ('{int2, int4, int8, uuid, bool, date, timestamp, timestamptz}'::regtype[])
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid, strpos(expressions, 'cellshift_image.' || cellshift.quote_name(attname)) AS first_use
    WHERE attrelid = root AND attnum > 0 AND first_use > 0
    ORDER BY regexp_count(attname, '"') DESC, first_use
$$;

-- How a trigger function passes the columns that expressions read. The returned expressions read
-- the new row, or the old one of a DELETE. is_unchanged is true if an UPDATE changes none of them.
CREATE OR REPLACE FUNCTION cellshift.bind_parameters(root oid, INOUT expressions text[], OUT parameters text, OUT arguments text, OUT is_unchanged text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    image record;
    old_value text;
    new_value text;
BEGIN
    is_unchanged := 'true';
    FOR image IN
        SELECT *, bool_and(can_be_parameter) OVER () AS passes_columns
        FROM cellshift.list_image_columns(root, array_to_string(expressions, ' ')) WITH ORDINALITY ORDER BY ordinality
    LOOP
        IF image.passes_columns THEN
            old_value := 'cellshift_old_' || image.ordinality;
            new_value := 'cellshift_new_' || image.ordinality;
            parameters := format('%s, %s %s, %s %3$s', parameters, old_value, image.type_name, new_value);
            arguments := format('%s, OLD.%s, NEW.%2$s', arguments, image.quoted_name);
        ELSE
            old_value := 'OLD.' || image.quoted_name;
            new_value := 'NEW.' || image.quoted_name;
            -- The cached plans of a function fail after a column's type has changed, so the type is part of the source.
            parameters := format('%s /* %s */', coalesce(parameters, ', OLD anyelement, NEW anyelement'), hashtext(image.type_name));
            arguments := ', OLD, NEW';
        END IF;
        FOR expression_index IN 1 .. cardinality(expressions) LOOP
            expressions[expression_index] := replace(expressions[expression_index], 'cellshift_image.' || image.quoted_name, format('COALESCE(%s, %s)', new_value, old_value));
        END LOOP;
        is_unchanged := is_unchanged || format(CASE WHEN image.has_binary_equality THEN ' AND (%1$s OPERATOR(pg_catalog.=) %2$s OR %1$s IS NULL AND %2$s IS NULL)'
            ELSE ' AND pg_catalog.record_image_eq(ROW(%s), ROW(%s))' END, old_value, new_value);
    END LOOP;
    parameters := concat('root oid, TG_OP text', parameters);
    arguments := format('%L, TG_OP%s', root, arguments);
END $$;

-- Returns true if the write is accepted, and false or NULL if it needs the general path.
CREATE OR REPLACE FUNCTION cellshift.create_admission(root oid, bound jsonb, salt text, OUT call text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    binding record := cellshift.bind_parameters(root, ARRAY[coalesce(bound ->> 'usual_owner', bound ->> 'owner'), bound ->> 'key', bound ->> 'links']);
    owner_expression text := binding.expressions[1];
    -- A query starts faster than a subquery. An old snapshot can have two parents with one key, of different tenants.
    assignment text := CASE WHEN owner_expression LIKE '((SELECT %' THEN left(substr(owner_expression, 3), -2) || ' INTO STRICT cellshift_owner;'
        ELSE format('cellshift_owner := %s;', owner_expression) END;
    link_arguments text := 'NULL, NULL, NULL';
BEGIN
    IF NOT bound ? 'has_qualified_owner' THEN
        function_names[1] := cellshift.create_generated_function('find_owner', binding.parameters || salt, 'text', true,
            format(E'\nDECLARE cellshift_owner text; BEGIN %s RETURN cellshift_owner; END', assignment));
        assignment := format('cellshift_owner := %s(%s);', function_names[1],
            (SELECT string_agg('$' || number, ', ') FROM generate_series(1, 1 + regexp_count(binding.parameters, ',')) AS number));
    END IF;
    IF bound -> 'ancestors' <> '[]' THEN
        assignment := cellshift.render_handler(assignment, 'RETURN false;');
    END IF;
    IF bound ? 'is_owned_by_assignment' THEN
        assignment := assignment || $sql$ IF cellshift_owner OPERATOR(pg_catalog.=) '' THEN RETURN true; END IF;$sql$;
    END IF;
    IF bound -> 'link_columns' <> '[]' THEN
        link_arguments := format($sql$%L, %L, CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'UPDATE' THEN %s END$sql$,
            cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced'), binding.expressions[3]);
    END IF;
    function_names := cellshift.create_generated_function('admit_write', binding.parameters || salt, 'boolean', false, format($template$
DECLARE
    cellshift_owner pg_catalog.text;
BEGIN
    IF (%s) IS NOT TRUE AND TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN RETURN false; END IF;
    %s
    FOUND := cellshift.is_unfiltered(cellshift_owner);
    IF FOUND THEN RETURN FOUND; END IF;
    RETURN cellshift.admit_row(root, cellshift_owner, %s, %s);
END$template$, binding.is_unchanged, assignment, binding.expressions[2], link_arguments)) || function_names;
    call := format('%s(%s)', function_names[1], binding.arguments);
END $$;

-- For an INSERT or DELETE that can concern other rows' keys. Returns false if it needs the general path.
CREATE OR REPLACE FUNCTION cellshift.create_key_check(root oid, bound jsonb, salt text, OUT call text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    binding record := cellshift.bind_parameters(root, ARRAY[bound ->> 'successor', bound ->> 'parent_owners', bound ->> 'link_hashes']);
    checks text := 'IF TG_OP = ''INSERT'' THEN IF ' || binding.expressions[2] || ' <> ''{}'' THEN RETURN false; END IF; END IF;';
    claims text := 'true';
BEGIN
    IF bound ? 'link_hashes' THEN
        checks := format($template$%s
    IF TG_OP = 'DELETE' THEN IF %s IS NOT NULL THEN RETURN false; END IF; END IF;$template$, checks, binding.expressions[1]);
        claims := format($template$NOT cellshift.has_import() OR cellshift.guard_claims(root, NULL, NULL, %L,
        CASE TG_OP WHEN 'DELETE' THEN %2$s END, CASE TG_OP WHEN 'INSERT' THEN %2$s END, NULL) IS NOT NULL$template$,
            cellshift.get_array(bound, 'link_enforced'), binding.expressions[3]);
    END IF;
    function_name := cellshift.create_generated_function('check_keys', binding.parameters || salt, 'boolean', true,
        format(E'\nBEGIN%s    RETURN %s;\nEND', cellshift.render_handler(checks, 'RETURN false;'), claims));
    call := format('%s(%s)', function_name, binding.arguments);
END $$;

-- The condition that is true if a write to an owned table is accepted without the general path.
CREATE OR REPLACE FUNCTION cellshift.create_shortcut(root oid, bound jsonb, salt text, OUT condition text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    has_children boolean := bound ? 'link_hashes';
    branches text;
    key_check record;
    image record;
BEGIN
    SELECT * INTO condition, function_names FROM cellshift.create_admission(root, bound, salt);
    IF (bound -> 'has_fallback_descendants')::boolean THEN
        -- A change of any tenant's owner or link column must be logged.
        condition := format($sql$CASE WHEN TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN %s END$sql$, condition);
        RETURN;
    ELSIF has_children OR bound ? 'parent_owners' THEN
        key_check := cellshift.create_key_check(root, bound, salt);
        function_names := function_names || key_check.function_name;
        branches := format('WHEN CASE WHEN %s THEN NOT %s END THEN false', CASE WHEN has_children
            THEN $sql$CASE WHEN cellshift.has_import() THEN TG_OP OPERATOR(pg_catalog.<>) 'UPDATE' ELSE TG_OP OPERATOR(pg_catalog.=) 'DELETE' END$sql$
            ELSE $sql$cellshift.has_import() AND TG_OP OPERATOR(pg_catalog.=) 'INSERT'$sql$ END, key_check.call);
    END IF;
    -- A column rule saves one call if the tenant is active.
    IF bound ? 'has_qualified_owner' AND bound -> 'ancestors' = '[]' THEN
        SELECT * INTO STRICT image FROM cellshift.list_image_columns(root, bound ->> 'usual_owner');
        branches := format('%s WHEN %s (%s) IS NOT FALSE AND cellshift.is_unfiltered(%s) THEN true', branches,
            CASE WHEN has_children THEN 'NOT cellshift.has_import() AND' END,
            format('OLD.%1$s%2$s OPERATOR(pg_catalog.=) NEW.%1$s%2$s', image.quoted_name,
                CASE WHEN NOT image.has_binary_equality THEN '::pg_catalog.text COLLATE pg_catalog."C"' END),
            replace(bound ->> 'usual_owner', 'cellshift_image.' || image.quoted_name, format('COALESCE(NEW.%1$s, OLD.%1$s)', image.quoted_name)));
    END IF;
    condition := coalesce('CASE ' || branches || ' ELSE ' || condition || ' END', condition);
END $$;

-- Creates the functions that the trigger function of root calls, and returns its source.
CREATE OR REPLACE FUNCTION cellshift.create_trigger_source(fenced cellshift.fenced_table, bound jsonb) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    root oid := fenced.relation;
    is_rebound boolean := bound <> fenced.definition;
    has_event_triggers boolean := cellshift.has_event_triggers();
    -- A migration creates functions of its own, so that it does not wait for another that creates the same ones.
    salt text := CASE WHEN is_rebound OR fenced.definition_digest = '' THEN format(' /* %s */', root) ELSE '' END;
    arguments text := format('%L, TG_RELID, TG_OP, OLD.ctid, NEW.ctid, OLD, NEW', root);
    has_expected_types text := coalesce((
        SELECT string_agg(format('pg_catalog.pg_typeof(NEW.%s) OPERATOR(pg_catalog.=) %L::pg_catalog.regtype', quoted_name, type_name), ' AND ')
        FROM cellshift.list_image_columns(root, concat(bound ->> 'owner', bound ->> 'key', bound ->> 'links'))), 'true');
    function_names text[];
    condition text;
    statements text;
    reference_guard record := cellshift.create_reference_guard(root, bound, salt);
    old_id_guard record := cellshift.create_old_id_guard(root, bound, salt);
    sign_up_guard record := cellshift.create_sign_up_guard(root, bound, salt);
BEGIN
    IF bound ? 'is_local' THEN
        NULL; -- Only its references are guarded.
    ELSIF (bound -> 'is_shared')::boolean THEN
        statements := format($template$
    FOUND := cellshift.log_shared_change(%L, CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN %s END,
        CASE WHEN TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN %s END) IS NULL;$template$,
            root, cellshift.substitute_image(bound, 'key', 'OLD'), cellshift.substitute_image(bound, 'key', 'NEW'));
    ELSE
        IF NOT is_rebound THEN
            SELECT * INTO condition, function_names FROM cellshift.create_shortcut(root, bound, salt);
            statements := format(E'\n    IF (%s) THEN RETURN no_row; END IF;', condition);
        END IF;
        function_names := cellshift.create_generated_function('guard_write',
            format('root oid, TG_RELID oid, TG_OP text, old_tid tid, new_tid tid, OLD anyelement, NEW anyelement /* %s */%s', hashtext(has_expected_types), salt),
            'void', true, cellshift.render_general_path(bound, is_rebound OR bound -> 'ancestors' <> '[]' OR NOT has_event_triggers)) || function_names;
        statements := format(E'%s\n    FOUND := %s(%s) IS NULL;', statements, function_names[1], arguments);
    END IF;
    IF NOT has_event_triggers AND NOT bound ? 'is_local' THEN
        statements := cellshift.render_handler(format('IF NOT (%s) THEN RAISE datatype_mismatch; END IF;', has_expected_types),
            format('PERFORM cellshift.guard_unbound_change(%s); RETURN no_row;', arguments)) || statements;
    END IF;
    statements := concat(sign_up_guard.statement, old_id_guard.statement, CASE WHEN bound ? 'is_immutable' THEN format($template$
    IF TG_OP OPERATOR(pg_catalog.<>) 'INSERT' AND pg_catalog.record_image_eq(OLD, NEW) IS NOT TRUE THEN
        FOUND := cellshift.raise_immutable(%L::pg_catalog.oid, TG_OP) IS NULL;
    END IF;$template$, root)
        WHEN bound ? 'is_owned_by_assignment' THEN E'\n    IF NOT cellshift.has_assignments() THEN RETURN no_row; END IF;' END, reference_guard.statement, statements);
    function_names := function_names || array_remove(ARRAY[reference_guard.function_name, old_id_guard.function_name, sign_up_guard.function_name], NULL);
    RETURN format($template$%s
-- Generated by Cellshift. Definition %s.
DECLARE
    no_row pg_catalog.text;
BEGIN%s
    RETURN no_row;
END
$template$, array_to_string('--'::text || function_names, ' '), left(encode(sha256(convert_to(bound::text, 'SQL_ASCII')), 'hex'), 16), statements);
END $$;
