-- The provisional rule of a table that a migration has created and Install has not seen. A rule is an array of tenancy.OwnerAlternative.

CREATE OR REPLACE FUNCTION cellshift.find_column(relation oid, quoted_name text) RETURNS pg_attribute
LANGUAGE sql STABLE RETURN (SELECT pg_attribute FROM pg_attribute WHERE attrelid = relation AND NOT attisdropped AND cellshift.quote_name(attname) = quoted_name);

CREATE OR REPLACE FUNCTION cellshift.list_primary_columns(root oid) RETURNS text[]
LANGUAGE sql STABLE RETURN ARRAY(
    SELECT attname::text FROM pg_constraint CROSS JOIN unnest(conkey) WITH ORDINALITY AS key(number, key_index)
    JOIN pg_attribute ON attrelid = root AND attnum = number WHERE conrelid = root AND contype = 'p' ORDER BY key_index);

-- True if this cell must refuse some tenant's writes, or if the transaction's snapshot is too old to tell.
CREATE OR REPLACE FUNCTION cellshift.refuses_tenants() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.ownership WHERE state IN ('importing', 'sealed')) OR cellshift.has_departed_tenant(cellshift.list_exporting_tenants());
END $$;

-- The table's entry in the tenancy file, or else its first default column, or else its foreign keys. NULL if it has none of these.
-- Foreign keys are a guess, and count only on a cell that must refuse a tenant's writes: no move cuts over while a table has no rule.
CREATE OR REPLACE FUNCTION cellshift.find_provisional_rule(root oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    settings cellshift.installation := (SELECT installation FROM cellshift.installation);
    has_copy boolean := cellshift.refuses_tenants();
BEGIN
    RETURN CASE WHEN root <> ALL (settings.unfenced_tables) THEN coalesce(
        settings.missing_rules -> cellshift.quote_table(root),
        (SELECT jsonb_build_array(jsonb_build_object('column', cellshift.quote_name(attname))) FROM pg_attribute
            WHERE attrelid = root AND attname = ANY (settings.default_columns) ORDER BY array_position(settings.default_columns, attname::text) LIMIT 1),
        (SELECT jsonb_agg(jsonb_build_object('column', cellshift.quote_name(child.attname), 'parent', cellshift.quote_table(confrelid),
                'parent_column', cellshift.quote_name(parent.attname), 'is_guess', true) ORDER BY conname)
            FROM pg_constraint JOIN pg_attribute AS child ON (child.attrelid, child.attnum) = (conrelid, conkey[1])
            JOIN pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (confrelid, confkey[1])
            WHERE has_copy AND conrelid = root AND contype = 'f' AND conparentid = 0 AND cardinality(conkey) = 1)) END;
END $$;

CREATE OR REPLACE FUNCTION cellshift.escape_format(sql text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN replace(sql, '%', '%%');

-- The templates for the tenant that one alternative yields, and for the absence of its parent. column_names are the operands. The results
-- are NULL if a column is missing, or if the parent is no owned table. read_tables are the tables that the templates read.
CREATE OR REPLACE FUNCTION cellshift.render_provisional_alternative(root oid, alternative jsonb, column_names text[],
    OUT owner text, OUT is_dangling text, OUT read_tables oid[])
LANGUAGE plpgsql STABLE AS $$
DECLARE
    child_column pg_attribute := cellshift.find_column(root, alternative ->> 'column');
    value text := '%' || array_position(column_names, child_column.attname::text)::text || '$s';
    applies text := value || ' IS NOT NULL';
    term jsonb;
    parent oid := cellshift.find_table(alternative ->> 'parent');
    bound jsonb := cellshift.bind_definition(parent);
    parent_alias text := 'cellshift_parent_of_' || root::text;
    parent_column pg_attribute := cellshift.find_column(parent, coalesce(alternative ->> 'parent_column', cellshift.quote_name((cellshift.list_primary_columns(parent))[1])));
    lookup text;
BEGIN
    FOR term IN SELECT jsonb_array_elements(alternative -> 'conditions') LOOP
        applies := applies || ' AND COALESCE(%' || array_position(column_names, (cellshift.find_column(root, term ->> 'column')).attname::text)::text
            || cellshift.escape_format(format('$s::pg_catalog.text = ANY (%L), %s)', cellshift.get_array(term, 'values'), term ->> 'matches_null'));
    END LOOP;
    IF NOT alternative ? 'parent' THEN
        owner := 'cellshift.format_value(' || value || ')';
        owner := CASE WHEN alternative ? 'conditions' THEN 'CASE WHEN ' || applies || ' THEN ' || owner || ' END' ELSE owner END;
        RETURN;
    END IF;
    read_tables := parent || (cellshift.get_array(bound, 'ancestors') || cellshift.get_array(bound, 'provisional_tables'))::oid[];
    IF bound -> 'is_shared' = 'false' AND root <> ALL (read_tables) AND parent_column.attname IS NOT NULL THEN
        lookup := cellshift.escape_format(format('FROM %s AS %s WHERE %2$s.%I', alternative ->> 'parent', parent_alias, parent_column.attname)) || (
            SELECT CASE WHEN count(DISTINCT typcategory) = 1 AND max(typcategory::text) IN ('N', 'S') OR count(*) = 1 AND max(oid) < 16384
                THEN ' = ' || value ELSE '::pg_catalog.text = ' || value || '::pg_catalog.text' END
            FROM pg_type WHERE oid IN (child_column.atttypid, parent_column.atttypid));
        owner := 'CASE WHEN ' || applies || ' THEN (SELECT ' || cellshift.escape_format(cellshift.render_template(bound, 'owner', parent_alias)) || ' ' || lookup || ' LIMIT 1) END';
        is_dangling := applies || ' AND NOT EXISTS (SELECT ' || lookup || ')';
    END IF;
END $$;

-- NULL if no alternative of rule applies to the table, unless is_required.
CREATE OR REPLACE FUNCTION cellshift.build_provisional_definition(root oid, rule jsonb, is_required boolean) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    owner_columns text[] := ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = root AND NOT attisdropped
        AND jsonb_path_query_array(rule, '$.**.column') ? cellshift.quote_name(attname) ORDER BY attnum);
    key_columns text[] := cellshift.list_primary_columns(root);
    alternative jsonb;
    rendered record;
    owners text[];
    dangling_tests text[];
    read_tables oid[];
    owner text;
BEGIN
    FOR alternative IN SELECT jsonb_array_elements(rule) LOOP
        rendered := cellshift.render_provisional_alternative(root, alternative, owner_columns);
        CONTINUE WHEN rendered.owner IS NULL;
        owners := owners || rendered.owner;
        dangling_tests := dangling_tests || rendered.is_dangling;
        read_tables := read_tables || rendered.read_tables;
    END LOOP;
    IF owners IS NULL AND NOT is_required THEN
        RETURN NULL;
    END IF;
    owner := CASE WHEN owners IS NULL THEN 'NULL::pg_catalog.text' WHEN cardinality(owners) = 1 THEN owners[1] ELSE 'COALESCE(' || array_to_string(owners, ', ') || ')' END;
    RETURN jsonb_strip_nulls(jsonb_build_object('name', cellshift.quote_table(root), 'is_shared', false, 'provisional_tables', read_tables::bigint[],
        'is_guess', rule -> 0 -> 'is_guess', 'columns', ARRAY(SELECT DISTINCT unnest(key_columns || owner_columns)), 'owner_column_names', owner_columns, 'key_column_names', key_columns,
        'ancestors', '[]'::jsonb, 'owner_foreign_keys', '[]'::jsonb, 'link_columns', '[]'::jsonb, 'link_enforced', '[]'::jsonb,
        'operands', ARRAY(SELECT jsonb_build_object('column', unnest(owner_columns || key_columns))),
        'templates', jsonb_build_object('owner', owner, 'usual_owner', owner,
            'owner_columns', (SELECT format('ROW(%s)::pg_catalog.text', string_agg('%' || column_index::text || '$s', ', ')) FROM generate_subscripts(owner_columns, 1) AS column_index),
            'key', (SELECT format('ARRAY[%s]::pg_catalog.text[]', string_agg(format('cellshift.format_value(%%%s$s) COLLATE pg_catalog."C"', cardinality(owner_columns) + key_index), ', '))
                    FROM generate_subscripts(key_columns, 1) AS key_index),
            'is_dangling', coalesce('(' || nullif(array_to_string(dangling_tests, ' OR '), '') || ')', 'false'),
            'needs_owner', 'true', 'links', 'NULL::text[]', 'successor', 'NULL::text[]')));
END $$;

-- Registers a table that Install has not seen: with the rule of an earlier table of the same name, or else with a provisional one.
CREATE OR REPLACE FUNCTION cellshift.register_new_table(root oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    new_definition jsonb;
BEGIN
    SELECT definition INTO new_definition FROM cellshift.fenced_table
    WHERE quoted_name = cellshift.quote_table(root) AND definition_digest <> ''
        AND column_names <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = root);
    IF NOT FOUND THEN
        -- The SQL that reads a parent does not follow a migration, so it must be replaced.
        new_definition := cellshift.build_provisional_definition(root, cellshift.find_provisional_rule(root),
            EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root AND definition ? 'provisional_tables'));
    END IF;
    IF new_definition IS NOT NULL AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root AND definition = new_definition) THEN
        PERFORM cellshift.register_table(root, new_definition, '');
    END IF;
END $$;
