-- A definition's templates have tables and columns as operands, and a migration can rename or drop them. These
-- functions bind the operands to the current catalog. A name that exists wins, as it would in the
-- tenancy file. Otherwise the object is found by its number, and a dropped column is NULL.

CREATE OR REPLACE FUNCTION cellshift.quote_name(name text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN '"' || replace(name, '"', '""') || '"';

CREATE OR REPLACE FUNCTION cellshift.quote_table(relation oid) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT cellshift.quote_name(nspname) || '.' || cellshift.quote_name(relname)
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = relation
$$;

-- NULL unless a table has the name. A migration can leave a view under the name of a renamed table.
CREATE OR REPLACE FUNCTION cellshift.find_table(quoted_name text) RETURNS oid
LANGUAGE sql STABLE RETURN (SELECT oid FROM pg_class WHERE oid = to_regclass(quoted_name) AND relkind IN ('r', 'p'));

CREATE OR REPLACE FUNCTION cellshift.get_array(definition jsonb, field text) RETURNS text[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(SELECT jsonb_array_elements_text(definition -> field));

CREATE OR REPLACE FUNCTION cellshift.render_null(type_name text) RETURNS text
LANGUAGE sql STABLE RETURN 'NULL::' || coalesce(to_regtype(type_name)::text, 'text');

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

CREATE OR REPLACE FUNCTION cellshift.has_become_text(registered_type text, bound_type text) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN registered_type IN ('smallint', 'integer', 'bigint', 'uuid') AND (bound_type = 'text' OR starts_with(bound_type, 'character varying'));

-- The cast with which the templates can compare a parent column that has become text with its parent's key, unless that key has become text too. Otherwise ''.
CREATE OR REPLACE FUNCTION cellshift.render_parent_cast(fenced cellshift.fenced_table, column_name text, registered_type text, bound_type text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF cellshift.has_become_text(registered_type, bound_type) THEN
        IF EXISTS (
            SELECT FROM jsonb_to_recordset(fenced.definition #> '{rule, alternatives}') AS link("column" text, parent text, parent_column text)
            JOIN cellshift.fenced_table AS ancestor ON ancestor.relation = ANY (fenced.ancestors) AND ancestor.quoted_name = link.parent,
                cellshift.bind_columns(ancestor, ancestor.relation) AS parent_key
            WHERE link."column" = column_name AND parent_key.quoted_name = link.parent_column AND parent_key.bound_type IN ('smallint', 'integer', 'bigint', 'uuid')) THEN
            RETURN '::' || registered_type;
        END IF;
    END IF;
    RETURN '';
END $$;

-- Gives each operand that is a table the field sql. If one of relations has been renamed or has lost a column, that is
-- a subquery with the registered column names. is_complete is false if a table or column is gone.
CREATE OR REPLACE FUNCTION cellshift.bind_relations(INOUT operands jsonb, relations oid[], OUT is_rebound boolean, OUT is_complete boolean)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    relation_sql text;
    fenced cellshift.fenced_table;
    bound_relation oid;
    select_list text;
    is_renamed boolean;
BEGIN
    is_rebound := false;
    is_complete := true;
    FOR operand_index IN 0 .. jsonb_array_length(operands) - 1 LOOP
        relation_sql := operands -> operand_index ->> 'relation';
        CONTINUE WHEN relation_sql IS NULL;
        SELECT * INTO fenced FROM cellshift.fenced_table WHERE relation = ANY (relations) AND relation_sql IN (quoted_name, 'ONLY ' || quoted_name);
        IF FOUND THEN
            bound_relation := coalesce(cellshift.find_table(fenced.quoted_name), (SELECT oid FROM pg_class WHERE oid = fenced.relation));
            SELECT string_agg(coalesce(bound_name || parent_cast, cellshift.render_null(registered_type)) || ' AS ' || quoted_name, ', '),
                bool_or(bound_name || parent_cast IS DISTINCT FROM quoted_name), is_complete AND coalesce(bool_and(bound_name IS NOT NULL), true)
            INTO select_list, is_renamed, is_complete
            FROM cellshift.bind_columns(fenced, bound_relation), cellshift.render_parent_cast(fenced, quoted_name, registered_type, bound_type) AS parent_cast;
            IF is_renamed OR cellshift.quote_table(bound_relation) IS DISTINCT FROM fenced.quoted_name THEN
                is_rebound := true;
                relation_sql := format('(SELECT %s %s)', select_list || ',', coalesce((
                    SELECT 'tableoid, ctid, xmax FROM ' || CASE relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || cellshift.quote_table(oid)
                    FROM pg_class WHERE oid = bound_relation), 'NULL::oid AS tableoid, NULL::tid AS ctid, NULL::xid AS xmax WHERE false'));
            END IF;
        END IF;
        operands := jsonb_set(operands, ARRAY[operand_index::text, 'sql'], to_jsonb(relation_sql));
    END LOOP;
END $$;

-- The values of bound operands. A column is its field of images, or else a column of the row called alias.
-- A constant is a literal, unless images has a field for its operand.
CREATE OR REPLACE FUNCTION cellshift.render_operands(operands jsonb, alias text, images jsonb) RETURNS text[]
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT coalesce(images ->> coalesce(operand ->> 'column', operand::text), operand ->> 'sql', quote_literal(operand ->> 'constant'), alias || '.' || (operand ->> 'bound_name'))
        FROM jsonb_array_elements(operands) WITH ORDINALITY AS elements(operand, operand_index) ORDER BY operand_index);
END $$;

-- The expression of one template of a bound definition, or NULL if it has no such template.
CREATE OR REPLACE FUNCTION cellshift.render_template(bound jsonb, field text, alias text, images jsonb DEFAULT NULL) RETURNS text
LANGUAGE sql STABLE RETURN format(bound -> 'templates' ->> field, VARIADIC cellshift.render_operands(bound -> 'operands', alias, images));

-- Replaces each placeholder in statements, such as @OLD.owner@, with that template's expression for that row, or with NULL.
-- A line that ends with a condition such as `-- if links` is omitted unless the definition has that template.
CREATE OR REPLACE FUNCTION cellshift.render_statements(bound jsonb, statements text) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT string_agg(CASE WHEN part_index % 2 = 1 THEN part
        ELSE coalesce(cellshift.render_template(bound, split_part(part, '.', 2), split_part(part, '.', 1)), 'NULL') END, '' ORDER BY part_index)
    FROM string_to_table((
        SELECT string_agg(split_part(line, ' -- if ', 1), E'\n' ORDER BY line_index) FROM regexp_split_to_table(statements, E'\n') WITH ORDINALITY AS lines(line, line_index)
        WHERE strpos(line, ' -- if ') = 0 OR bound -> 'templates' ? split_part(line, ' -- if ', 2)), '@') WITH ORDINALITY AS parts(part, part_index));

-- The pairs of old and current SQL for the renamed labels, and then the renamed types, of the enums that the definitions of relations read.
CREATE OR REPLACE FUNCTION cellshift.list_enum_renames(relations oid[]) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        WITH enum AS (
            SELECT DISTINCT registered.name, coalesce((SELECT oid FROM pg_type WHERE oid = to_regtype(registered.name) AND typtype = 'e'), pg_type.oid) AS oid
            FROM cellshift.fenced_table, jsonb_to_recordset(definition -> 'enum_types') AS registered(name text, oid oid)
            JOIN pg_type ON pg_type.oid = registered.oid AND typtype = 'e' WHERE relation = ANY (relations)
        )
        SELECT ARRAY[old_sql, new_sql] FROM (
            SELECT 1, quote_literal(label) || '::' || enum.name, quote_literal(enumlabel::text COLLATE "default") || '::' || enum.name
            FROM enum JOIN pg_enum ON enumtypid = enum.oid JOIN cellshift.classified_label ON label_oid = pg_enum.oid AND relation = saved_oid
            WHERE NOT EXISTS (SELECT FROM pg_enum WHERE enumtypid = enum.oid AND enumlabel = label::name)
            UNION
            SELECT 2, '::' || enum.name, format('::%s.%I', typnamespace::regnamespace, typname) COLLATE "default"
            FROM enum JOIN pg_type USING (oid) WHERE oid IS DISTINCT FROM to_regtype(enum.name)
        ) AS renames(step, old_sql, new_sql) ORDER BY step, old_sql);
END $$;

-- Applies a result of list_enum_renames to a format string.
CREATE OR REPLACE FUNCTION cellshift.apply_enum_renames(INOUT template text, renames text[])
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    pair text[];
BEGIN
    IF renames = '{}' THEN
        RETURN;
    END IF;
    FOREACH pair SLICE 1 IN ARRAY renames LOOP
        template := regexp_replace(template COLLATE "C", regexp_replace(cellshift.escape_format(pair[1]) COLLATE "C", '[[:punct:]]', E'\\\\\\&', 'g') || '(?![[:alnum:]_$"])',
            replace(cellshift.escape_format(pair[2]), E'\\', E'\\\\'), 'g');
    END LOOP;
END $$;

-- The definition of fenced, with operands that are valid now. It also has each template's expression for
-- the row called cellshift_image as a field, and the field is_rebound if a name or a type has changed.
CREATE OR REPLACE FUNCTION cellshift.bind_record(fenced cellshift.fenced_table) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    bound jsonb := fenced.definition;
    read_tables oid[] := fenced.ancestors || fenced.relation || cellshift.get_array(bound, 'referenced')::oid[];
    relations record := cellshift.bind_relations(bound -> 'operands', read_tables);
    enum_renames text[] := cellshift.list_enum_renames(read_tables);
    bound_columns jsonb;
    changed_types text[];
    operand_values text[];
BEGIN
    SELECT jsonb_object_agg(quoted_name, CASE WHEN bound_name IS NULL THEN jsonb_build_object('sql', '(' || cellshift.render_null(registered_type) || ')')
            ELSE jsonb_build_object('bound_name', bound_name || cellshift.render_parent_cast(fenced, quoted_name, registered_type, bound_type)) END),
        array_agg(bound_type) FILTER (WHERE (bound_name, bound_type) IS DISTINCT FROM (quoted_name, registered_type))
    INTO bound_columns, changed_types FROM cellshift.bind_columns(fenced, fenced.relation);
    -- A new type changes the source, because cached plans fail until the function is replaced. It can have an old type's name.
    bound := bound || jsonb_strip_nulls(jsonb_build_object('changed_types', changed_types, 'type_salt', (
            SELECT ' /* types ' || string_agg(atttypid::text, ' ' ORDER BY attnum) || ' */' FROM pg_attribute
            WHERE attrelid = fenced.relation AND atttypid >= 16384 AND (attname = ANY (fenced.column_names) OR attnum = ANY (fenced.column_numbers))),
        'is_rebound', nullif(relations.is_rebound OR changed_types IS NOT NULL, false),
        'operands', ARRAY(SELECT operand || coalesce(bound_columns -> cellshift.quote_name(operand ->> 'column'), '{}')
            FROM jsonb_array_elements(relations.operands) WITH ORDINALITY AS elements(operand, operand_index) ORDER BY operand_index)));
    IF NOT relations.is_complete THEN -- Every row would be dangling.
        bound := jsonb_set(jsonb_set(bound, '{templates, is_dangling}', '"false"'), '{templates, parent_owners}', '"NULL::text[]"', false);
    END IF;
    IF bound ? 'crossing_references' THEN
        bound := jsonb_set(bound, '{templates, referenced_owners}', to_jsonb(cellshift.join_crossing_references(fenced, bound_columns)));
    END IF;
    IF enum_renames <> '{}' THEN
        bound := jsonb_set(bound, '{templates}', (SELECT jsonb_object_agg(key, cellshift.apply_enum_renames(value, enum_renames)) FROM jsonb_each_text(bound -> 'templates')));
    END IF;
    operand_values := cellshift.render_operands(bound -> 'operands', 'cellshift_image', NULL);
    RETURN bound || (SELECT jsonb_object_agg(key, format(value, VARIADIC operand_values)) FROM jsonb_each_text(bound -> 'templates'));
END $$;

-- NULL if root is not fenced.
CREATE OR REPLACE FUNCTION cellshift.bind_definition(root oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT cellshift.bind_record(fenced_table) FROM cellshift.fenced_table WHERE relation = root);
END $$;

CREATE OR REPLACE FUNCTION cellshift.bind_owner_functions() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    generated record;
    bound_source text;
BEGIN
    FOR generated IN
        SELECT source, operands, pg_proc.oid, prosrc FROM cellshift.owner_function
        JOIN pg_proc ON proname = function_name AND pronamespace = 'cellshift'::regnamespace WHERE operands <> '[]' ORDER BY function_name
    LOOP
        bound_source := format(cellshift.apply_enum_renames(generated.source, cellshift.list_enum_renames(ARRAY(SELECT relation FROM cellshift.fenced_table))), VARIADIC cellshift.render_operands(
            (cellshift.bind_relations(generated.operands, ARRAY(SELECT relation FROM cellshift.fenced_table))).operands, NULL, NULL));
        IF bound_source <> generated.prosrc THEN
            -- Concurrent replacements of a function fail unless they are serialized.
            PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('owner functions'));
            EXECUTE format('CREATE OR REPLACE FUNCTION %s RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE COST 500 AS %L',
                generated.oid::regprocedure, bound_source);
        END IF;
    END LOOP;
END $$;

-- The value of one template of bound for the row image, or absent_value, which also gives the result its type, if it has no such template.
-- STABLE makes the calls in one statement use one snapshot.
CREATE OR REPLACE FUNCTION cellshift.evaluate_template(bound jsonb, field text, image anyelement, INOUT absent_value anycompatible)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF bound ? field THEN
        EXECUTE format('SELECT %s FROM (SELECT ($1).*) AS cellshift_image', bound ->> field) INTO absent_value USING image;
    END IF;
END $$;
