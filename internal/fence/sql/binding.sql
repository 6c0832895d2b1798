-- Generated SQL names tables and columns, and a migration can rename or drop them. These
-- functions rewrite it for the current catalog. A name that exists wins, as it would in the
-- tenancy file. Otherwise the object is found by its number, and a dropped column is NULL.

CREATE OR REPLACE FUNCTION cellshift.quote_name(name text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN '"' || replace(name, '"', '""') || '"';

CREATE OR REPLACE FUNCTION cellshift.quote_table(relation oid) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT cellshift.quote_name(nspname) || '.' || cellshift.quote_name(relname)
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = relation
$$;

CREATE OR REPLACE FUNCTION cellshift.get_array(definition jsonb, field text) RETURNS text[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(SELECT jsonb_array_elements_text(definition -> field));

-- How each registered column of fenced is spelled in relation now.
CREATE OR REPLACE FUNCTION cellshift.bind_columns(fenced cellshift.fenced_table, relation oid)
RETURNS TABLE (quoted_name text, bound_name text, registered_type text, bound_type text)
LANGUAGE sql STABLE AS $$
    SELECT cellshift.quote_name(registered.name), cellshift.quote_name(bound.attname), registered.type, format_type(bound.atttypid, bound.atttypmod)
    FROM unnest(fenced.column_names, fenced.column_numbers, fenced.column_types) AS registered(name, number, type)
    LEFT JOIN LATERAL (
        SELECT * FROM pg_attribute WHERE attrelid = $2 AND NOT attisdropped
            AND (attname = registered.name OR attnum = registered.number AND attrelid = fenced.relation)
        ORDER BY attname = registered.name DESC LIMIT 1
    ) AS bound ON true
$$;

-- Replaces each reference to one of relations that has changed with a subquery that has
-- the registered column names. is_complete is false if a table or column is gone.
CREATE OR REPLACE FUNCTION cellshift.bind_tables(INOUT sql text, relations oid[], OUT is_complete boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    fenced cellshift.fenced_table;
    bound_relation oid;
    select_list text;
    is_renamed boolean;
BEGIN
    is_complete := true;
    FOR fenced IN SELECT * FROM cellshift.fenced_table WHERE relation = ANY (relations) LOOP
        bound_relation := coalesce(to_regclass(fenced.quoted_name)::oid, (SELECT oid FROM pg_class WHERE oid = fenced.relation));
        SELECT string_agg(coalesce(bound_name, 'NULL::' || coalesce(to_regtype(registered_type)::text, 'text')) || ' AS ' || quoted_name, ', '),
            bool_or(bound_name IS DISTINCT FROM quoted_name), is_complete AND coalesce(bool_and(bound_name IS NOT NULL), true)
        INTO select_list, is_renamed, is_complete FROM cellshift.bind_columns(fenced, bound_relation);
        IF is_renamed OR cellshift.quote_table(bound_relation) IS DISTINCT FROM fenced.quoted_name THEN
            sql := replace(replace(sql, 'FROM ONLY ' || fenced.quoted_name || ' AS ', 'FROM ' || fenced.quoted_name || ' AS '),
                'FROM ' || fenced.quoted_name || ' AS ',
                format('FROM (SELECT %s %s) AS ', select_list || ',', coalesce((
                    SELECT CASE relkind WHEN 'r' THEN 'xmax FROM ONLY ' ELSE 'xmax FROM ' END || cellshift.quote_table(oid)
                    FROM pg_class WHERE oid = bound_relation), 'NULL::xid AS xmax WHERE false')));
        END IF;
    END LOOP;
END $$;

-- The definition of root, with expressions that are valid now. NULL if root is not fenced.
CREATE OR REPLACE FUNCTION cellshift.bind_definition(root oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    fenced cellshift.fenced_table;
    bound jsonb;
    field text;
    expression text;
    is_complete boolean;
    changed_columns record;
BEGIN
    SELECT * INTO fenced FROM cellshift.fenced_table WHERE relation = root;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    SELECT array_agg(quoted_name) AS quoted_names, array_agg(bound_type) AS bound_types,
        array_agg(coalesce('cellshift_image.' || bound_name, '(NULL::' || coalesce(to_regtype(registered_type)::text, 'text') || ')')) AS replacements
    INTO changed_columns FROM cellshift.bind_columns(fenced, root)
    WHERE (bound_name, bound_type) IS DISTINCT FROM (quoted_name, registered_type);
    -- A new type changes the source, because cached plans fail until the function is replaced.
    bound := fenced.definition || jsonb_strip_nulls(jsonb_build_object('changed_types', changed_columns.bound_types));

    FOREACH field IN ARRAY '{owner, owner_columns, is_dangling, key, links, successor, link_hashes, parent_owners, claimant,
        assignment_key, reference_columns, references_assigned_row, reference_conflicts, selecting_old_id, referenced_old_id, shifted_columns}'::text[] LOOP
        expression := bound ->> field;
        CONTINUE WHEN expression IS NULL;
        IF strpos(expression, ' AS ') > 0 THEN
            SELECT * INTO expression, is_complete FROM cellshift.bind_tables(expression, fenced.ancestors || root || cellshift.get_array(bound, 'referenced')::oid[]);
            IF NOT is_complete THEN -- Every row would be dangling.
                expression := CASE field WHEN 'is_dangling' THEN 'false' WHEN 'parent_owners' THEN 'NULL::text[]' ELSE expression END;
            END IF;
        END IF;
        FOR column_index IN 1 .. coalesce(cardinality(changed_columns.quoted_names), 0) LOOP
            expression := replace(expression, 'cellshift_image.' || changed_columns.quoted_names[column_index], changed_columns.replacements[column_index]);
        END LOOP;
        bound := jsonb_set(bound, ARRAY[field], to_jsonb(expression));
    END LOOP;
    RETURN bound;
END $$;

CREATE OR REPLACE FUNCTION cellshift.bind_owner_functions() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    generated record;
    bound_source text;
BEGIN
    FOR generated IN
        SELECT source, pg_proc.oid, prosrc FROM cellshift.owner_function
        JOIN pg_proc ON proname = function_name AND pronamespace = 'cellshift'::regnamespace ORDER BY function_name
    LOOP
        bound_source := (cellshift.bind_tables(generated.source,
            ARRAY(SELECT relation FROM cellshift.fenced_table WHERE strpos(generated.source, quoted_name) > 0))).sql;
        IF bound_source <> generated.prosrc THEN
            -- Concurrent replacements of a function fail unless they are serialized.
            PERFORM pg_advisory_xact_lock(hashtextextended('owner functions', 4));
            EXECUTE format('CREATE OR REPLACE FUNCTION %s RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE COST 500 AS %L',
                generated.oid::regprocedure, bound_source);
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cellshift.evaluate_image(bound jsonb, image anyelement,
    OUT owner text, OUT is_dangling boolean, OUT key text[], OUT links text[], OUT link_hashes bigint[], OUT parent_owners text[])
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT %s, %s, %s, %s, %s, %s FROM (SELECT ($1).*) AS cellshift_image',
        bound ->> 'owner', bound ->> 'is_dangling', bound ->> 'key', bound ->> 'links', coalesce(bound ->> 'link_hashes', 'NULL'), coalesce(bound ->> 'parent_owners', 'NULL'))
    INTO owner, is_dangling, key, links, link_hashes, parent_owners USING image;
    is_dangling := is_dangling AND owner IS NULL;
END $$;

-- Does the work of a trigger function whose SQL no longer matches the catalog, slowly. If the
-- rule cannot be evaluated at all, the write passes only on a cell that no move has affected.
CREATE OR REPLACE FUNCTION cellshift.guard_unbound_change(root oid, leaf oid, operation text, old_tid tid, new_tid tid,
    old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    bound jsonb := cellshift.bind_definition(root);
    old_owner text; old_is_dangling boolean; old_key text[]; old_links text[];
    new_owner text; new_is_dangling boolean; new_key text[]; new_links text[];
    old_hashes bigint[]; new_hashes bigint[]; parent_owners text[];
    fenced text[];
BEGIN
    PERFORM cellshift.bind_owner_functions();
    BEGIN
        IF operation <> 'INSERT' THEN
            SELECT * INTO old_owner, old_is_dangling, old_key, old_links, old_hashes FROM cellshift.evaluate_image(bound, old_row);
            IF old_owner IS NULL AND cellshift.has_import() AND bound ? 'claimant' THEN
                EXECUTE format('SELECT %s FROM (SELECT ($1).*) AS cellshift_image', bound ->> 'claimant') INTO old_owner USING old_row;
            END IF;
        END IF;
        IF operation <> 'DELETE' THEN
            SELECT * INTO new_owner, new_is_dangling, new_key, new_links, new_hashes, parent_owners FROM cellshift.evaluate_image(bound, new_row);
        END IF;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
        IF cellshift.list_exporting_tenants() = '{}' AND NOT EXISTS (SELECT FROM cellshift.ownership WHERE has_departed OR state = 'importing') THEN
            RETURN;
        END IF;
        RAISE EXCEPTION 'the tenancy rule of table % cannot be evaluated: %', root::regclass, SQLERRM
            USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Apply a tenancy file that matches the schema.';
    END;
    IF (bound -> 'is_shared')::boolean THEN
        PERFORM cellshift.log_shared_change(root, old_key, new_key);
        RETURN;
    END IF;
    IF cellshift.has_import() THEN
        PERFORM cellshift.guard_claims(root, leaf, new_tid, cellshift.get_array(bound, 'link_enforced')::boolean[], old_hashes, new_hashes, parent_owners);
    END IF;
    IF (bound -> 'has_fallback_descendants')::boolean
        AND (old_links IS DISTINCT FROM new_links OR old_owner IS DISTINCT FROM new_owner) THEN
        PERFORM cellshift.log_fallback_links(root, operation, cellshift.get_array(bound, 'link_columns'),
            cellshift.get_array(bound, 'link_enforced')::boolean[], old_links, new_links);
    END IF;
    fenced := cellshift.guard_change(root, leaf, new_tid, old_owner, old_is_dangling, old_key, old_links,
        new_owner, new_is_dangling, new_key, new_links, cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced')::boolean[]);
    IF fenced IS NOT NULL THEN
        PERFORM cellshift.admit_cascade(fenced, leaf, operation, old_tid, old_row, new_row);
    END IF;
END $$;
