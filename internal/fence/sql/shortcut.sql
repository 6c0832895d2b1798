-- Generates the shortcut of a trigger function: the conditions that accept a write which changes no owner, key or link column.
--
-- A session compiles a trigger function once per trigger, caches a plan for each expression that it has run, and visits
-- all of its plans whenever any table is vacuumed or analyzed. Each transaction initializes every node of those that it runs.
-- So the usual write runs one expression that passes single columns to shared functions.
-- The shortcut runs with the writer's search_path, and must qualify every name.

-- The type of a parameter must be built in, or the function would prevent DROP TYPE.
CREATE OR REPLACE FUNCTION cellshift.list_image_columns(root oid, column_names text[])
RETURNS TABLE (name text, quoted_name text, type_name text, can_be_parameter boolean, has_binary_equality boolean, is_nullable boolean)
LANGUAGE sql STABLE AS $$
    SELECT attname, cellshift.quote_name(attname), format('%s.%I', typnamespace::regnamespace, typname),
        atttypid < 16384 AND attcollation IN (0, 'pg_catalog."default"'::regcollation),
        atttypid = ANY ('{int2, int4, int8, uuid, bool, date, timestamp, timestamptz, text, varchar}'::regtype[]) AND attcollation IN (0, 'pg_catalog."default"'::regcollation),
        NOT attnotnull
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = root AND attname::text = ANY (column_names) ORDER BY array_position(column_names, attname::text)
$$;

-- How a trigger function passes columns to a function. It passes OLD and NEW instead if passes_rows is true on entry, or must be.
-- Both objects have a field per column: images its value in the new row, or in the old one
-- of a DELETE, and comparisons a condition that is true only if an UPDATE leaves it unchanged.
CREATE OR REPLACE FUNCTION cellshift.bind_image_columns(root oid, column_names text[], INOUT passes_rows boolean,
    OUT parameters text, OUT arguments text, OUT images jsonb, OUT comparisons jsonb)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    image record;
    old_value text;
    new_value text;
BEGIN
    images := '{}';
    comparisons := '{}';
    FOR image IN
        SELECT *, bool_and(can_be_parameter) OVER () AS can_pass_columns FROM cellshift.list_image_columns(root, column_names) WITH ORDINALITY ORDER BY ordinality
    LOOP
        passes_rows := passes_rows OR NOT image.can_pass_columns;
        IF passes_rows THEN
            old_value := 'OLD.' || image.quoted_name;
            new_value := 'NEW.' || image.quoted_name;
            -- The cached plans of a function fail after a column's type has changed, so the type is part of the source.
            parameters := format('%s /* %s */', coalesce(parameters, ', OLD anyelement, NEW anyelement'), hashtext(image.type_name));
            arguments := ', OLD, NEW';
        ELSE
            old_value := 'cellshift_old_' || image.ordinality;
            new_value := 'cellshift_new_' || image.ordinality;
            parameters := format('%s, %s %s, %s %3$s', parameters, old_value, image.type_name, new_value);
            arguments := format('%s, OLD.%s, NEW.%2$s', arguments, image.quoted_name);
        END IF;
        images := images || jsonb_build_object(image.name, format('COALESCE(%s, %s)', new_value, old_value));
        comparisons := comparisons || jsonb_build_object(image.name, format(CASE WHEN NOT image.has_binary_equality THEN 'pg_catalog.record_image_eq(ROW(%s), ROW(%s))'
            WHEN image.is_nullable THEN '(%1$s OPERATOR(pg_catalog.=) %2$s OR %1$s IS NULL AND %2$s IS NULL)' ELSE '%s OPERATOR(pg_catalog.=) %s' END, old_value, new_value));
    END LOOP;
    parameters := concat('TG_OP text', parameters);
    arguments := concat('TG_OP', arguments);
END $$;

-- The condition that a write is no UPDATE that changes one of column_names.
CREATE OR REPLACE FUNCTION cellshift.render_unchanged(comparisons jsonb, column_names text[]) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT coalesce($sql$(TG_OP OPERATOR(pg_catalog.<>) 'UPDATE' OR $sql$ || string_agg(value, ' AND ' ORDER BY value COLLATE "C") || ')', 'true')
    FROM jsonb_each_text(comparisons) WHERE key = ANY (column_names));

-- A query for the tenant at the end of chain, which starts at the key $1. If a column has been renamed, PostgreSQL reads
-- alias.column as a call of a function in search_path, and a bare name as a column of an outer query. So each step is
-- a subquery in FROM, where a bare name has no other meaning.
CREATE OR REPLACE FUNCTION cellshift.render_chain(chain jsonb) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    step record;
    lookup text := '$1';
BEGIN
    FOR step IN SELECT * FROM jsonb_to_recordset(chain) AS steps(relation text, key text, owner_column text) LOOP
        lookup := format('SELECT cellshift_value FROM (SELECT %s, %s FROM %s AS cellshift_row) AS cellshift_step(cellshift_key, cellshift_value)'
            || E'\n        WHERE cellshift_key OPERATOR(pg_catalog.=) (%s)', cellshift.quote_name(step.key), cellshift.quote_name(step.owner_column), step.relation, lookup);
    END LOOP;
    RETURN lookup;
END $$;

-- call yields the row's tenant, or NULL if the general path must find it.
CREATE OR REPLACE FUNCTION cellshift.create_owner_lookup(root oid, bound jsonb, salt text, OUT call text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    column_names text[] := cellshift.get_array(bound, 'owner_column_names');
    binding record := cellshift.bind_image_columns(root, column_names, bound ? 'chain');
    statement text;
BEGIN
    IF bound -> 'chain' = '[]' THEN
        call := (binding.images ->> column_names[1]) || '::pg_catalog.text';
        RETURN;
    ELSIF bound ? 'chain' THEN
        -- An old snapshot can have two parents with one key, of different tenants.
        statement := cellshift.render_chain(bound -> 'chain') || ' INTO STRICT cellshift_owner;';
        binding.parameters := (SELECT type_name FROM cellshift.list_image_columns(root, column_names));
        binding.arguments := binding.images ->> column_names[1];
    ELSE
        statement := format('cellshift_owner := %s;', cellshift.render_template(bound, 'usual_owner', NULL, binding.images));
    END IF;
    IF cellshift.can_be_outdated(bound) THEN
        statement := cellshift.render_handler(statement, 'NULL;');
    END IF;
    function_name := cellshift.create_generated_function('find_owner', binding.parameters || salt, CASE WHEN bound ? 'chain' THEN 'text STRICT' ELSE 'text' END, NOT bound ? 'chain',
        format(E'\n#variable_conflict use_column\nDECLARE cellshift_owner pg_catalog.text;\nBEGIN %s RETURN cellshift_owner; END', statement));
    call := format('%s(%s)', function_name, binding.arguments);
END $$;

-- Creates a function that is true if the write is accepted without the general path. Its arguments are the digits of the root's OID,
-- the row's tenant, whether to decline an outdated snapshot, and then arguments. A transaction initializes only the statements that it reaches.
CREATE OR REPLACE FUNCTION cellshift.create_write_admission(root oid, bound jsonb, salt text, OUT function_name text, OUT arguments text)
LANGUAGE plpgsql AS $$
DECLARE
    key_columns text[] := cellshift.get_array(bound, 'key_column_names');
    link_columns text[] := cellshift.get_array(bound, 'link_columns');
    ownership_columns text[] := cellshift.get_array(bound, 'owner_column_names') || link_columns;
    binding record := cellshift.bind_image_columns(root, ownership_columns || key_columns, false);
    -- A function that many tables share can have its own copy of the filter, which saves a call.
    is_unfiltered text := CASE WHEN binding.passes_rows OR salt <> '' THEN 'cellshift.is_unfiltered(cellshift_owner)' ELSE 'cellshift.probe_filter(cellshift_owner)' END;
    row_key text := cellshift.render_template(bound, 'key', NULL, binding.images);
    encoded_key text := coalesce('cellshift.encode_field(COALESCE(' || cellshift.render_template(bound, 'key_value', NULL, binding.images) || $sql$, ''))$sql$,
        format('cellshift.encode_fields(%s)', row_key));
    links text := CASE WHEN link_columns <> '{}' THEN cellshift.render_template(bound, 'links', NULL, binding.images) END;
    link_arguments text := 'NULL, NULL, NULL';
    deletion text;
BEGIN
    IF bound ? 'is_owned_by_assignment' THEN
        is_unfiltered := format($sql$(cellshift_owner OPERATOR(pg_catalog.=) '' OR %s)$sql$, is_unfiltered);
    END IF;
    IF cardinality(key_columns) = 1 AND NOT key_columns <@ cellshift.get_array(bound, 'owner_column_names')
        AND (links IS NULL OR link_columns = key_columns AND links = row_key AND bound -> 'link_enforced' = '[true]') THEN
        -- The usual tables share one function whether or not they have children, so that a transaction initializes it once.
        binding.parameters := binding.parameters || ', cellshift_link_columns text[]';
        binding.arguments := format('%s, %L', binding.arguments, nullif(link_columns, '{}'));
        ownership_columns := ownership_columns || key_columns;
        link_arguments := format($sql$cellshift_link_columns, '{t}', CASE WHEN cellshift_link_columns IS NOT NULL AND TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN %s END$sql$, row_key);
    ELSIF links IS NOT NULL THEN
        link_arguments := format($sql$%L, %L, CASE WHEN TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN %s END$sql$, link_columns, cellshift.get_array(bound, 'link_enforced'), links);
    END IF;
    IF bound -> 'link_enforced' @> 'false' THEN
        deletion := format($sql$
        IF cellshift.has_fenced_rows() AND TG_OP OPERATOR(pg_catalog.=) 'DELETE' AND cellshift_owner IS NOT NULL THEN
            FOUND := cellshift.log_ended_edges(cellshift.parse_oid(root_digits), ARRAY[cellshift_owner], false, %L, %L, %s, NULL) IS NULL;
        END IF;$sql$, link_columns, cellshift.get_array(bound, 'link_enforced'), links);
    END IF;
    function_name := cellshift.create_generated_function('admit_write',
        'root_digits bytea, cellshift_owner text, cellshift_checks_snapshot boolean, ' || binding.parameters || salt, 'boolean', false, format($template$
BEGIN
    IF NOT (cellshift.has_fenced_rows() AND cellshift_checks_snapshot AND cellshift.has_outdated_snapshot()) AND %s THEN%s
        IF %s THEN RETURN true; END IF;
        RETURN CASE WHEN %s THEN cellshift.admit_filtered_row(root_digits, cellshift_owner, %s, %s) END;
    END IF;
    RETURN false;
END$template$, cellshift.render_unchanged(binding.comparisons, ownership_columns), deletion, is_unfiltered,
        cellshift.render_unchanged(binding.comparisons - ownership_columns, key_columns), encoded_key, link_arguments));
    arguments := binding.arguments;
END $$;

-- How a trigger function passes what the template link_hashes reads, and that template's expression in the called function.
CREATE OR REPLACE FUNCTION cellshift.bind_link_hashes(root oid, bound jsonb, OUT parameters text, OUT arguments text, OUT link_hashes text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    binding record := cellshift.bind_image_columns(root, cellshift.get_array(bound, 'link_columns'), false);
    constant_operand record;
BEGIN
    -- With the constants as parameters, tables with equal key types share the function.
    FOR constant_operand IN SELECT value, 'cellshift_constant_' || row_number() OVER () AS name FROM jsonb_array_elements(bound -> 'operands') WHERE value ? 'constant' LOOP
        binding.parameters := format('%s, %s text', binding.parameters, constant_operand.name);
        binding.arguments := format('%s, %L', binding.arguments, constant_operand.value ->> 'constant');
        binding.images := binding.images || jsonb_build_object(constant_operand.value::text, constant_operand.name);
    END LOOP;
    parameters := binding.parameters;
    arguments := binding.arguments;
    link_hashes := cellshift.render_template(bound, 'link_hashes', NULL, binding.images);
END $$;

-- Creates the function that reserves or releases a row's link values during an import.
CREATE OR REPLACE FUNCTION cellshift.create_claim_check(root oid, bound jsonb, salt text, OUT call text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    binding record := cellshift.bind_link_hashes(root, bound);
    link_enforced boolean[] := cellshift.get_array(bound, 'link_enforced');
BEGIN
    function_name := cellshift.create_generated_function('check_claims', 'root oid, ' || binding.parameters || salt, 'boolean', true, format($template$
DECLARE
    hashes bigint[] := %s;
BEGIN
    RETURN %s IS NOT NULL;
END$template$, binding.link_hashes, CASE link_enforced
        WHEN '{true}' THEN 'hashes[1] IS NULL OR cellshift.reserve_key(root, hashes[1], hashes[2])'
        ELSE format($sql$cellshift.guard_claims(root, NULL, NULL, %L, CASE TG_OP WHEN 'DELETE' THEN hashes END, CASE TG_OP WHEN 'INSERT' THEN hashes END, NULL)$sql$, link_enforced) END));
    call := format('%s(%L, %s)', function_name, root, binding.arguments);
END $$;

-- The WHEN clauses that decline an INSERT or DELETE which concerns other rows' keys. A session compiles their functions only during a move.
-- With is_bulk they are for the statements of guard_declined_write, and otherwise for the trigger function.
CREATE OR REPLACE FUNCTION cellshift.create_key_checks(root oid, bound jsonb, salt text, is_bulk boolean, OUT branches text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    binding record;
    claim_check record;
    -- Unlike a comparison of TG_OP, these tests initialize no function.
    is_insert text := CASE WHEN is_bulk THEN 'old_tid' ELSE 'OLD.ctid' END || ' IS NULL';
    is_delete text := CASE WHEN is_bulk THEN 'new_tid' ELSE 'NEW.ctid' END || ' IS NULL';
    reservations text[];
BEGIN
    IF (bound -> 'has_fallback_descendants')::boolean THEN
        -- A change of any tenant's owner or link column must be logged.
        branches := format(E'\n        WHEN cellshift.has_fenced_rows() AND (%s OR %s) THEN false', is_insert, is_delete);
        RETURN;
    END IF;
    IF bound ? 'parent_owners' THEN
        binding := cellshift.bind_image_columns(root, cellshift.get_array(bound, 'owner_column_names'), false);
        function_names[1] := cellshift.create_generated_function('names_other_parent', binding.parameters || salt, 'boolean', true, format(E'\nBEGIN%sEND',
            cellshift.render_handler(format($sql$RETURN %s <> '{}';$sql$, cellshift.render_template(bound, 'parent_owners', NULL, binding.images)), 'RETURN true;')));
        branches := format(E'\n        WHEN cellshift.has_import() AND %s AND %s(%s) THEN false', is_insert, function_names[1], binding.arguments);
    END IF;
    IF bound ? 'has_successor' THEN
        -- Children survive their parent under a foreign key if they were written in replica role, and if one statement deletes it and inserts its key again.
        binding := cellshift.bind_image_columns(root, cellshift.get_array(bound, 'link_columns'), false);
        function_names := function_names || cellshift.create_generated_function('bypasses_foreign_key', binding.parameters || salt, 'boolean', true, format(E'\nBEGIN%sEND',
            cellshift.render_handler(format($sql$RETURN cellshift.has_replica_writes() OR %s;$sql$,
                cellshift.render_template(bound, 'has_successor', NULL, binding.images)), 'RETURN true;')));
        branches := format(E'%s\n        WHEN cellshift.has_fenced_rows() AND %s AND %s(%s) THEN false', branches, is_delete, function_names[cardinality(function_names)], binding.arguments);
        claim_check := cellshift.create_claim_check(root, bound, salt);
        function_names := function_names || claim_check.function_name;
        reservations := ARRAY[
            cellshift.render_template(bound, 'locks_zone', 'NEW'), -- NEW is NULL for a DELETE, and no zone has that key.
            CASE WHEN is_bulk THEN is_insert || $sql$ AND cellshift.is_bulk_write(TG_RELID) AND cellshift.reserve_all_keys(cellshift.get_cache_token(new_xmin, new_xmax, new_cmin, '{}'))$sql$ END,
            claim_check.call];
        branches := format(E'%s\n        WHEN cellshift.has_import() AND %s AND NOT (%s) THEN false', branches,
            CASE WHEN bound -> 'link_enforced' @> 'false' THEN format('(%s OR %s)', is_insert, is_delete) ELSE is_insert END, array_to_string(reservations, ' OR '));
    END IF;
END $$;

-- branches are the WHEN clauses of a CASE that is true if the write is accepted. later_statements, if not NULL, are for a declined write. They run
-- deferred_branches, and accept a write of a bulk statement or of an outdated snapshot, with the cache of owners.
CREATE OR REPLACE FUNCTION cellshift.create_shortcut_branches(root oid, bound jsonb, salt text, deferred_branches text, defers_snapshot_guard boolean,
    OUT branches text, OUT later_statements text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    lookup record := cellshift.create_owner_lookup(root, bound, salt);
    admission record := cellshift.create_write_admission(root, bound, salt);
    key_checks record := cellshift.create_key_checks(root, bound, salt, false);
    bulk_key_checks record := cellshift.create_key_checks(root, bound, salt, true);
    ownership_columns text[] := cellshift.get_array(bound, 'owner_column_names') || cellshift.get_array(bound, 'link_columns');
    binding record := cellshift.bind_image_columns(root, ownership_columns, true);
    admission_branch text := format(E'\n        WHEN true THEN %s(%L, %%s, %%L, %%s)', admission.function_name, root);
    is_bulk text := 'cellshift.is_bulk_write(TG_RELID)';
    bulk_statements text;
BEGIN
    function_names := array_remove(ARRAY[lookup.function_name, admission.function_name], NULL) || key_checks.function_names;
    -- Only the event triggers notice a dropped foreign key. A guard branch has declined the writes in replica role, which check none.
    IF cellshift.has_event_triggers() AND cellshift.are_root_links_enforced(bound -> 'root_links') THEN
        branches := E'\n        WHEN NOT cellshift.has_fenced_rows() THEN true';
    END IF;
    IF bound -> 'ancestors' <> '[]' THEN
        bulk_statements := format(E'\n    cellshift_token := cellshift.get_cache_token(new_xmin, new_xmax, new_cmin, %s);',
            cellshift.render_template(bound, 'owner_values', NULL, binding.images)) || cellshift.render_acceptance(concat(bulk_key_checks.branches,
                format(E'\n        WHEN %s AND cellshift.is_cached(cellshift_token) THEN true', cellshift.render_unchanged(binding.comparisons, ownership_columns)),
                format(admission_branch, format('COALESCE(cellshift.find_cached_owner(cellshift_token), cellshift.cache_owner(cellshift_token, %s))', lookup.call), false, admission.arguments)));
    ELSIF bound ? 'has_successor' AND NOT (bound -> 'has_fallback_descendants')::boolean THEN
        is_bulk := 'cellshift.has_import() AND ' || is_bulk;
        bulk_statements := cellshift.render_acceptance(bulk_key_checks.branches || format(admission_branch, lookup.call, false, admission.arguments));
    END IF;
    IF bulk_statements IS NULL THEN
        later_statements := cellshift.render_acceptance(deferred_branches);
    ELSE
        branches := format(E'%s\n        WHEN %s THEN false', branches, is_bulk);
        later_statements := format(E'\n    IF (CASE%s\n        WHEN true THEN %s%s\n    END) THEN%s\n    END IF;',
            deferred_branches, is_bulk, CASE WHEN defers_snapshot_guard THEN ' OR cellshift.uses_transaction_snapshot()' END, bulk_statements);
    END IF;
    branches := concat(branches, key_checks.branches, format(admission_branch, lookup.call, defers_snapshot_guard, admission.arguments));
END $$;
