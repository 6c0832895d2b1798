-- Generates the shortcut of a trigger function: the conditions that accept a write which changes no owner, key or link column.
--
-- A session caches a plan for each expression that it has run, and visits all of its plans whenever any table is vacuumed or analyzed.
-- Each transaction initializes every node of those that it runs. So the usual write runs one expression that passes single columns to
-- functions which tables share: one plan for the table, and one for each table that is looked up.
-- The shortcut runs with the writer's search_path, and must qualify every name.

-- A function has at most 100 parameters, and each column that the fence reads needs two.
CREATE OR REPLACE FUNCTION cellshift.has_too_many_columns(root oid) RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root AND jsonb_array_length(definition -> 'columns') > 44);

-- The type of a parameter must be built in, or the function would prevent DROP TYPE. The arguments are parameters of create_trigger_callee.
CREATE OR REPLACE FUNCTION cellshift.list_image_columns(root oid, column_names text[])
RETURNS TABLE (name text, quoted_name text, type_name text, can_be_parameter boolean, has_binary_equality boolean, is_nullable boolean, old_argument text, new_argument text)
LANGUAGE sql STABLE AS $$
    SELECT attname, cellshift.quote_name(attname), format('%s.%I', typnamespace::regnamespace, typname),
        atttypid < 16384 AND attcollation IN (0, 'pg_catalog."default"'::regcollation) AND NOT cellshift.has_too_many_columns(root),
        atttypid = ANY ('{int2, int4, int8, uuid, bool, date, timestamp, timestamptz, text, varchar}'::regtype[]) AND attcollation IN (0, 'pg_catalog."default"'::regcollation),
        NOT attnotnull, 'old_column_' || attnum::text, 'new_column_' || attnum::text
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = root AND attname::text = ANY (column_names) ORDER BY array_position(column_names, attname::text)
$$;

-- How a branch passes columns to a function. It passes OLD and NEW instead if passes_rows is true on entry, or must be.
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
            old_value := 'cellshift_old_' || image.ordinality::text;
            new_value := 'cellshift_new_' || image.ordinality::text;
            parameters := format('%s, %s %s, %s %3$s', parameters, old_value, image.type_name, new_value);
            arguments := format('%s, %s, %s', arguments, image.old_argument, image.new_argument);
        END IF;
        images := images || jsonb_build_object(image.name, format('COALESCE(%s, %s)', new_value, old_value));
        comparisons := comparisons || jsonb_build_object(image.name, format(CASE WHEN NOT image.has_binary_equality THEN 'pg_catalog.record_image_eq(ROW(%s), ROW(%s))'
            WHEN image.is_nullable THEN '(%1$s OPERATOR(pg_catalog.=) %2$s OR %1$s IS NULL AND %2$s IS NULL)' ELSE '%s OPERATOR(pg_catalog.=) %s' END, old_value, new_value));
    END LOOP;
    parameters := concat('TG_OP text', parameters);
    arguments := concat('TG_OP', arguments);
END $$;

-- The condition that a write is no UPDATE that changes one of column_names, or NULL if there are none.
CREATE OR REPLACE FUNCTION cellshift.render_unchanged(comparisons jsonb, column_names text[]) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT $sql$(TG_OP OPERATOR(pg_catalog.<>) 'UPDATE' OR $sql$ || string_agg(value, ' AND ' ORDER BY value COLLATE "C") || ')'
    FROM jsonb_each_text(comparisons) WHERE key = ANY (column_names));

-- A lookup locks a parent after the write has locked its child, and a migration can lock them in the other order. So a lookup waits for less than
-- deadlock_timeout at a time, and calls this in between. It refuses the write if a session with an exclusive lock on a relation waits for it.
CREATE OR REPLACE FUNCTION cellshift.yield_to_migration() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF pg_backend_pid() IN (
        WITH RECURSIVE blockers(pid) AS (
            SELECT unnest(pg_blocking_pids(pid)) FROM (SELECT DISTINCT pid FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock') AS migrations
            UNION SELECT unnest(pg_blocking_pids(pid)) FROM blockers)
        TABLE blockers) THEN
        RAISE EXCEPTION 'a migration waits for this transaction, and has locked a table that determines the tenant of its row' USING
            ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Repeat the transaction.';
    END IF;
END $$;

-- The branch that locks the ancestors, for a table whose guards read them before its lookup does. Both results are NULL for any other.
CREATE OR REPLACE FUNCTION cellshift.create_ancestor_lock(bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    statements text := (SELECT string_agg('PERFORM FROM ' || cellshift.quote_table(ancestor::oid) || ' WHERE false;', ' ') FROM unnest(cellshift.get_array(bound, 'ancestors')) AS ancestor);
BEGIN
    IF bound ? 'can_fall_back' AND statements IS NOT NULL THEN
        function_name := cellshift.create_generated_function('lock_ancestors', salt, 'boolean', false, format(E'\nBEGIN %s RETURN false; END', cellshift.render_yielding_handler(statements)));
        branch := format(E'\n        WHEN cellshift.has_fenced_rows() AND %s() THEN false', function_name);
    END IF;
END $$;

-- render_handler without a recovery, for statements that read another table.
CREATE OR REPLACE FUNCTION cellshift.render_yielding_handler(statements text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN format('LOOP%sEXIT; END LOOP;', cellshift.render_handler(statements, E'NULL;\nWHEN lock_not_available THEN\n    PERFORM cellshift.yield_to_migration(); CONTINUE;'));
END $$;

-- Creates a function that follows chain from the key $1 to its tenant. The result is NULL if no row has that key, and $2 if the tenant is unknown.
-- It serves the children of the chain's first table, the references to that table, and its own search for the successor of a deleted row.
--
-- If a column has been renamed, PostgreSQL reads alias.column as a call of a function in search_path, and a bare name as a column of an outer query.
-- So the names are bare, and each outer step hides its columns in a subquery. An old snapshot can have two rows with one key, which is an error in every step.
CREATE OR REPLACE FUNCTION cellshift.create_chain_lookup(chain jsonb, key_type text, salt text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    step record;
    step_count integer := jsonb_array_length(chain);
    result text;
    source text;
BEGIN
    FOR step IN
        SELECT relation, cellshift.quote_name(key) AS key, cellshift.quote_name(owner_column) AS owner_column, step_index,
            CASE step_index WHEN 1 THEN '$1' ELSE 'cellshift_value_' || (step_index - 1)::text END AS value
        FROM ROWS FROM (jsonb_to_recordset(chain) AS (relation text, key text, owner_column text)) WITH ORDINALITY AS steps(relation, key, owner_column, step_index) ORDER BY step_index DESC
    LOOP
        IF step.step_index = step_count THEN
            result := step.owner_column;
            source := format('%s AS cellshift_row WHERE %s OPERATOR(pg_catalog.=) %s', step.relation, step.key, step.value);
        ELSE
            result := format(E'(SELECT %s\n        FROM %s)', result, source);
            source := format('(SELECT %s AS cellshift_key, %s AS cellshift_value_%s FROM %s AS cellshift_row) AS cellshift_step WHERE cellshift_key OPERATOR(pg_catalog.=) %s',
                step.key, step.owner_column, step.step_index, step.relation, step.value);
        END IF;
    END LOOP;
    RETURN cellshift.create_generated_function('find_owner', key_type || ', text' || salt, 'text', false, format($template$
#variable_conflict use_column
BEGIN LOOP BEGIN
    RETURN COALESCE(%s::pg_catalog.text, $2)
        FROM %s;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR cardinality_violation THEN
    RETURN $2;
WHEN lock_not_available THEN
    PERFORM cellshift.yield_to_migration();
END; END LOOP; END$template$, result, source));
END $$;

-- call yields the row's tenant, or NULL if the general path must find it.
CREATE OR REPLACE FUNCTION cellshift.create_owner_lookup(root oid, bound jsonb, salt text, OUT call text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    column_names text[] := cellshift.get_array(bound, 'owner_column_names');
    binding record;
    key_type text;
    statement text;
BEGIN
    IF bound ? 'chain' THEN
        SELECT type_name, format('COALESCE(%s, %s)', new_argument, old_argument) INTO key_type, call FROM cellshift.list_image_columns(root, column_names);
        function_name := CASE WHEN bound -> 'chain' <> '[]' THEN cellshift.create_chain_lookup(bound -> 'chain', key_type, salt) END;
        call := coalesce(function_name || '(' || call || ', NULL)', call || '::pg_catalog.text');
        RETURN;
    END IF;
    binding := cellshift.bind_image_columns(root, column_names, false);
    statement := format('cellshift_owner := %s;', cellshift.render_template(bound, 'usual_owner', NULL, binding.images));
    IF bound -> 'ancestors' <> '[]' THEN
        statement := cellshift.render_yielding_handler(statement);
    ELSIF cellshift.can_be_outdated(bound) THEN
        statement := cellshift.render_handler(statement, 'NULL;');
    END IF;
    function_name := cellshift.create_generated_function('find_owner', binding.parameters || salt, 'text', true,
        format(E'\n#variable_conflict use_column\nDECLARE cellshift_owner pg_catalog.text;\nBEGIN %s RETURN cellshift_owner; END', statement));
    call := format('%s(%s)', function_name, binding.arguments);
END $$;

-- Returns row_owner, or NULL if referenced_owner may be another tenant that is not active. That is NULL without a new reference, and empty if it is unknown.
CREATE OR REPLACE FUNCTION cellshift.check_referenced_owner(row_owner text, referenced_owner text) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF referenced_owner IS NULL THEN
        RETURN row_owner;
    END IF;
    RETURN CASE WHEN referenced_owner OPERATOR(pg_catalog.<>) '' AND (referenced_owner OPERATOR(pg_catalog.=) row_owner OR cellshift.is_unfiltered(referenced_owner)) THEN row_owner END;
END $$;

-- Makes call, which yields the row's tenant, yield NULL if the write needs the guard of sql/boundary.sql.
CREATE OR REPLACE FUNCTION cellshift.create_reference_lookups(root oid, bound jsonb, salt text, INOUT call text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    checked_call text := CASE WHEN cellshift.has_too_many_columns(root) THEN 'NULL' ELSE call END;
    reference record;
BEGIN
    FOR reference IN
        SELECT * FROM jsonb_to_recordset(bound -> 'reference_chains') AS chains("column" text, chain jsonb), cellshift.list_image_columns(root, ARRAY["column"])
        WHERE NOT cellshift.has_too_many_columns(root)
    LOOP
        function_names := function_names || cellshift.create_chain_lookup(reference.chain, reference.type_name, salt);
        checked_call := format(E'cellshift.check_referenced_owner(%s,\n            CASE WHEN %s IS NOT NULL AND (%s OPERATOR(pg_catalog.=) %2$s) IS NOT TRUE THEN %4$s(%2$s, %5$L) END)',
            checked_call, reference.new_argument, reference.old_argument, function_names[cardinality(function_names)], '');
    END LOOP;
    call := format('CASE WHEN cellshift.has_assignments() THEN %s ELSE %s END', checked_call, call);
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
    adds_no_link text;
    deletion text;
BEGIN
    IF bound ? 'is_owned_by_assignment' THEN
        is_unfiltered := format($sql$(cellshift_owner OPERATOR(pg_catalog.=) '' OR %s)$sql$, is_unfiltered);
    END IF;
    IF cardinality(key_columns) = 1 AND NOT key_columns <@ cellshift.get_array(bound, 'owner_column_names')
        AND (links IS NULL OR link_columns = key_columns AND links = row_key AND bound -> 'link_enforced' = '[true]') THEN
        -- The usual tables share one function whether or not they have children, so that a transaction initializes it once. Each call would expand an array.
        binding.parameters := binding.parameters || ', cellshift_link_column text';
        binding.arguments := format('%s, %L', binding.arguments, link_columns[1]);
        ownership_columns := ownership_columns || key_columns;
        adds_no_link := $sql$(cellshift_link_column IS NULL OR TG_OP OPERATOR(pg_catalog.<>) 'INSERT')$sql$;
        link_arguments := format($sql$ARRAY[cellshift_link_column], '{t}', CASE WHEN NOT %s THEN %s END$sql$, adds_no_link, row_key);
    ELSIF links IS NOT NULL THEN
        adds_no_link := $sql$TG_OP OPERATOR(pg_catalog.<>) 'INSERT'$sql$;
        link_arguments := format('%L, %L, CASE WHEN NOT %s THEN %s END', link_columns, cellshift.get_array(bound, 'link_enforced'), adds_no_link, links);
    END IF;
    IF bound -> 'link_enforced' @> 'false' THEN
        deletion := format($sql$
    IF cellshift.has_fenced_rows() AND TG_OP OPERATOR(pg_catalog.=) 'DELETE' AND cellshift_owner IS NOT NULL THEN
        FOUND := cellshift.log_ended_edges(cellshift.parse_oid(root_digits), ARRAY[cellshift_owner], false, %L, %L, %s, NULL) IS NULL;
    END IF;$sql$, link_columns, cellshift.get_array(bound, 'link_enforced'), links);
    END IF;
    -- The statement before the last is admit_filtered_row for the usual write of a session that has named its exporting tenant.
    function_name := cellshift.create_generated_function('admit_write',
        'root_digits bytea, cellshift_owner text, cellshift_checks_snapshot boolean, ' || binding.parameters || salt, 'boolean', false, format($template$
BEGIN
    IF cellshift.has_fenced_rows() AND cellshift_checks_snapshot AND cellshift.has_outdated_snapshot()%s THEN RETURN false; END IF;%s
    IF %s THEN RETURN true; END IF;%s
    IF cellshift_owner OPERATOR(pg_catalog.=) pg_catalog.current_setting('cellshift.checked_tenant', true) THEN
        IF cellshift.try_lock_exporting_tenant(cellshift_owner)%s THEN RETURN cellshift.log_exported_row(root_digits, cellshift_owner, %s); END IF;
    END IF;
    RETURN cellshift.admit_filtered_row(root_digits, cellshift_owner, %6$s, %7$s);
END$template$, ' OR ' || cellshift.render_unchanged(binding.comparisons, ownership_columns) || ' IS NOT TRUE', deletion, is_unfiltered,
        E'\n    IF ' || cellshift.render_unchanged(binding.comparisons - ownership_columns, key_columns) || ' IS NOT TRUE THEN RETURN false; END IF;',
        ' AND (' || adds_no_link || CASE WHEN bound -> 'link_enforced' @> 'false' THEN ')' ELSE ' OR NOT cellshift.has_replica_writes())' END, encoded_key, link_arguments));
    arguments := binding.arguments;
END $$;

-- How a branch passes what the template link_hashes reads, and that template's expression in the called function.
CREATE OR REPLACE FUNCTION cellshift.bind_link_hashes(root oid, bound jsonb, OUT parameters text, OUT arguments text, OUT link_hashes text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    binding record := cellshift.bind_image_columns(root, cellshift.get_array(bound, 'link_columns'), false);
    constant_operand record;
BEGIN
    -- With the constants as parameters, tables with equal key types share the function.
    FOR constant_operand IN SELECT value, 'cellshift_constant_' || row_number() OVER ()::text AS name FROM jsonb_array_elements(bound -> 'operands') WHERE value ? 'constant' LOOP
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

-- True if the children of a deleted row can survive a foreign key: one statement has inserted its key again, or they were written in replica role.
-- Unlike has_replica_writes, which is inlined, this costs a branch one node.
CREATE OR REPLACE FUNCTION cellshift.can_leave_children(successor text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN successor IS NOT NULL OR cellshift.has_replica_writes();
END $$;

-- The branches that decline an INSERT or DELETE which concerns other rows' keys. A session compiles their functions only during a move.
-- With is_bulk they are for the statements of guard_declined_write. Unlike a comparison of TG_OP, a test of a tuple ID initializes no function.
CREATE OR REPLACE FUNCTION cellshift.create_key_checks(root oid, bound jsonb, salt text, is_bulk boolean, OUT branches text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    binding record;
    link record;
    claim_check record;
    has_successor text;
    reservations text[];
BEGIN
    IF (bound -> 'has_fallback_descendants')::boolean THEN
        -- A change of any tenant's owner or link column must be logged.
        branches := E'\n        WHEN cellshift.has_fenced_rows() AND (old_tid IS NULL OR new_tid IS NULL) THEN false';
        RETURN;
    END IF;
    IF bound ? 'parent_owners' THEN
        binding := cellshift.bind_image_columns(root, cellshift.get_array(bound, 'owner_column_names'), false);
        function_names[1] := cellshift.create_generated_function('names_other_parent', binding.parameters || salt, 'boolean', true, format(E'\nBEGIN%sEND',
            cellshift.render_handler(format($sql$RETURN %s <> '{}';$sql$, cellshift.render_template(bound, 'parent_owners', NULL, binding.images)), 'RETURN true;')));
        -- The lookup of a chain declines an absent parent too. It misses only one that has been deleted since the transaction's snapshot.
        branches := format(E'\n        WHEN cellshift.has_import() AND old_tid IS NULL AND %s%s(%s) THEN false',
            CASE WHEN bound ? 'chain' THEN 'cellshift.uses_transaction_snapshot() AND ' END, function_names[1], binding.arguments);
    END IF;
    IF bound ? 'has_successor' THEN
        SELECT * INTO link FROM cellshift.list_image_columns(root, cellshift.get_array(bound, 'link_columns'));
        IF bound ? 'link_chain' THEN
            function_names := function_names || cellshift.create_chain_lookup(bound -> 'link_chain', link.type_name, salt);
            has_successor := format($sql$%s(%s, '')$sql$, function_names[cardinality(function_names)], link.old_argument);
        ELSE
            binding := cellshift.bind_image_columns(root, cellshift.get_array(bound, 'link_columns'), false);
            function_names := function_names || cellshift.create_generated_function('find_successor', binding.parameters || salt, 'text', true, format(E'\nBEGIN%sEND',
                cellshift.render_handler(format('RETURN %s;', cellshift.render_template(bound, 'has_successor', NULL, binding.images)), $sql$RETURN '';$sql$)));
            has_successor := format('%s(%s)', function_names[cardinality(function_names)], binding.arguments);
        END IF;
        branches := format(E'%s\n        WHEN cellshift.has_fenced_rows() AND new_tid IS NULL AND cellshift.can_leave_children(%s) THEN false', branches, has_successor);
        claim_check := cellshift.create_claim_check(root, bound, salt);
        function_names := function_names || claim_check.function_name;
        reservations := ARRAY[
            cellshift.render_template(bound, 'locks_zone', NULL, jsonb_build_object(link.name, link.new_argument)), -- It is NULL for a DELETE, and no zone has that key.
            CASE WHEN is_bulk THEN $sql$old_tid IS NULL AND cellshift.is_bulk_write(TG_RELID) AND cellshift.reserve_all_keys(cellshift.get_cache_token(new_xmin, new_xmax, new_cmin, '{}'))$sql$ END,
            claim_check.call];
        branches := format(E'%s\n        WHEN cellshift.has_import() AND %s AND NOT (%s) THEN false', branches,
            CASE WHEN bound -> 'link_enforced' @> 'false' THEN '(old_tid IS NULL OR new_tid IS NULL)' ELSE 'old_tid IS NULL' END, array_to_string(reservations, ' OR '));
    END IF;
END $$;

-- admission is the result if none of branches applies. later_statements, if not NULL, are for a declined write. They run
-- deferred_branches, and accept a write of a bulk statement or of an outdated snapshot, with the cache of owners.
CREATE OR REPLACE FUNCTION cellshift.create_shortcut(root oid, bound jsonb, salt text, deferred_branches text, defers_snapshot_guard boolean, defers_boundary_guard boolean,
    OUT branches text, OUT admission text, OUT later_statements text, OUT function_names text[])
LANGUAGE plpgsql AS $$
DECLARE
    lookup record := cellshift.create_owner_lookup(root, bound, salt);
    admit_write record := cellshift.create_write_admission(root, bound, salt);
    key_checks record := cellshift.create_key_checks(root, bound, salt, false);
    bulk_key_checks record := cellshift.create_key_checks(root, bound, salt, true);
    ownership_columns text[] := cellshift.get_array(bound, 'owner_column_names') || cellshift.get_array(bound, 'link_columns');
    binding record := cellshift.bind_image_columns(root, ownership_columns, true);
    admission_call text := format('%s(%L, %%s, %%L, %s)', admit_write.function_name, root, cellshift.escape_format(admit_write.arguments));
    reference_lookups record;
    is_bulk text := 'cellshift.is_bulk_write(TG_RELID)';
    bulk_statements text;
BEGIN
    function_names := array_remove(ARRAY[lookup.function_name, admit_write.function_name], NULL) || key_checks.function_names;
    -- Only the event triggers notice a dropped or disabled foreign key. A guard branch has declined the writes in replica role, which check none.
    IF cellshift.has_event_triggers() AND cellshift.are_root_links_enforced(bound -> 'root_links') THEN
        branches := concat(E'\n        WHEN NOT cellshift.has_fenced_rows()', CASE WHEN defers_boundary_guard THEN ' AND NOT cellshift.has_assignments()' END, ' THEN true');
    END IF;
    IF bound -> 'ancestors' <> '[]' THEN
        bulk_statements := format(E'\n    cellshift_token := cellshift.get_cache_token(new_xmin, new_xmax, new_cmin, %s);',
            cellshift.render_template(bound, 'owner_values', NULL, binding.images)) || cellshift.render_acceptance(cellshift.render_case(
                format(E'%s\n        WHEN %s AND cellshift.is_cached(cellshift_token) THEN true', bulk_key_checks.branches, cellshift.render_unchanged(binding.comparisons, ownership_columns)),
                format(admission_call, format('COALESCE(cellshift.find_cached_owner(cellshift_token), cellshift.cache_owner(cellshift_token, %s))', lookup.call), false)));
    ELSIF bound ? 'has_successor' AND NOT (bound -> 'has_fallback_descendants')::boolean THEN
        is_bulk := 'cellshift.has_import() AND ' || is_bulk;
        bulk_statements := cellshift.render_acceptance(cellshift.render_case(bulk_key_checks.branches, format(admission_call, lookup.call, false)));
    END IF;
    IF bulk_statements IS NULL THEN
        later_statements := cellshift.render_acceptance(cellshift.render_case(deferred_branches, NULL));
    ELSE
        branches := format(E'%s\n        WHEN %s THEN false', branches, is_bulk);
        later_statements := format(E'\n    IF (%s) THEN%s\n    END IF;',
            cellshift.render_case(deferred_branches, concat(is_bulk, CASE WHEN defers_snapshot_guard THEN ' OR cellshift.uses_transaction_snapshot()' END)), bulk_statements);
    END IF;
    IF defers_boundary_guard THEN
        reference_lookups := cellshift.create_reference_lookups(root, bound, salt, lookup.call);
        lookup.call := reference_lookups.call;
        function_names := function_names || reference_lookups.function_names;
    END IF;
    branches := concat(branches, key_checks.branches);
    admission := format(admission_call, lookup.call, defers_snapshot_guard);
END $$;
