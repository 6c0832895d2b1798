-- A rule's column is bound by its name, so that a migration can replace it with a wider one. While the cell has a moving tenant or a copy,
-- each statement of such a migration must leave every row its tenant: the fence, a mover and a purge would all overlook a row without one.

-- The registered columns that have been dropped, or whose name another column has taken. former_name is NULL after a drop.
CREATE OR REPLACE FUNCTION cellshift.list_replaced_columns(fenced cellshift.fenced_table) RETURNS TABLE (column_name text, former_name text)
LANGUAGE sql STABLE AS $$
    SELECT name, (SELECT attname::text FROM pg_attribute WHERE attrelid = fenced.relation AND attnum = number AND NOT attisdropped)
    FROM unnest(fenced.column_names, fenced.column_numbers) AS registered(name, number)
    WHERE number IS DISTINCT FROM (
        SELECT attnum FROM pg_attribute WHERE attrelid = fenced.relation AND NOT attisdropped AND (attname = name OR attnum = number)
        ORDER BY attname = name DESC LIMIT 1)
$$;

-- True if the replacement of column_name, which the table's rule reads, can have taken a row from its tenant.
CREATE OR REPLACE FUNCTION cellshift.has_disowned_rows(fenced cellshift.fenced_table, column_name text, former_name text) RETURNS boolean
LANGUAGE plpgsql SET row_security = off AS $$
DECLARE
    bound jsonb := cellshift.bind_record(fenced);
    condition text;
    has_rows boolean;
BEGIN
    IF bound ? 'assignment_key' THEN
        IF NOT EXISTS (SELECT FROM cellshift.row_assignment JOIN cellshift.ownership USING (tenant)
            WHERE relation = bound ->> 'name' AND state IN ('exporting', 'importing', 'sealed')) THEN
            RETURN false;
        END IF;
        condition := coalesce(format('%I::text IS DISTINCT FROM ', column_name) || quote_ident(former_name) || '::text', 'true');
    ELSIF EXISTS (SELECT FROM cellshift.bind_columns(fenced, fenced.relation)
        WHERE bound_name IS NOT NULL AND quoted_name IN (SELECT cellshift.quote_name(unnest(cellshift.get_array(bound, 'owner_column_names'))))) THEN
        condition := concat(quote_ident(former_name) || ' IS NOT NULL AND ',
            format('%s IS NULL AND NOT %s AND %s', bound ->> 'owner', bound ->> 'is_dangling', coalesce(bound ->> 'needs_owner', 'true')));
    ELSE
        RETURN false; -- A table that has lost every column of its rule gets a new column, which is checked then, or a new rule.
    END IF;
    EXECUTE format('SELECT EXISTS (SELECT FROM %s%s AS cellshift_image WHERE %s)',
        (SELECT 'ONLY ' FROM pg_class WHERE oid = fenced.relation AND relkind = 'r'), fenced.relation::regclass, condition) INTO has_rows;
    RETURN has_rows;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN
    RETURN false; -- The fence refuses every write to a table whose rule it cannot evaluate.
END $$;

-- The event triggers pass on only the errors of class 40.
CREATE OR REPLACE FUNCTION cellshift.check_replaced_columns(relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    fenced cellshift.fenced_table;
    replaced record;
BEGIN
    FOR fenced IN SELECT fenced_table.* FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND NOT relispartition WHERE relation = ANY (relations) LOOP
        FOR replaced IN SELECT * FROM cellshift.list_replaced_columns(fenced) LOOP
            IF (CASE WHEN fenced.definition -> 'owner_column_names' ? replaced.column_name AND cellshift.has_moving_tenant()
                THEN cellshift.has_disowned_rows(fenced, replaced.column_name, replaced.former_name) END) THEN
                RAISE EXCEPTION 'this statement replaces or drops column % of table %, and leaves rows without their tenant while a tenant is moving or has a copy on this cell',
                    cellshift.quote_name(replaced.column_name), fenced.relation::regclass USING ERRCODE = 'transaction_integrity_constraint_violation',
                    HINT = 'Purge or abort the cell''s moves first. Or, under cellshift migrate, copy the values to the new column, then rename both columns, and drop the old one last.';
            END IF;
            -- A later rename or drop concerns the new column.
            UPDATE cellshift.fenced_table SET column_numbers[array_position(column_names, replaced.column_name)] = attnum
            FROM pg_attribute WHERE relation = fenced.relation AND attrelid = relation AND attname = replaced.column_name;
        END LOOP;
    END LOOP;
END $$;

-- Without the event triggers no such statement is refused, so the fence refuses the writes of the rows that it has left without their tenant.
CREATE OR REPLACE FUNCTION cellshift.needs_former_columns() RETURNS boolean
LANGUAGE sql STABLE RETURN NOT cellshift.has_event_triggers() AND (cellshift.has_moving_tenant() OR EXISTS (SELECT FROM cellshift.ownership WHERE has_departed));

-- The current names of the columns that have passed an owner column's name to another.
CREATE OR REPLACE FUNCTION cellshift.list_former_owner_columns(fenced cellshift.fenced_table) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT attname::text FROM pg_attribute
        WHERE attrelid = fenced.relation AND NOT fenced.definition -> 'owner_column_names' ? attname AND (fenced.definition -> 'former_owner_columns' ? attname
            OR attname IN (SELECT former_name FROM cellshift.list_replaced_columns(fenced) WHERE fenced.definition -> 'owner_column_names' ? column_name))
        ORDER BY attnum);
END $$;

-- Keeps the former owner columns of root in new_definition, whose registration replaces the columns' numbers.
CREATE OR REPLACE FUNCTION cellshift.add_former_owner_columns(root oid, new_definition jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT new_definition || jsonb_build_object('former_owner_columns', former_names)
        FROM cellshift.fenced_table, cellshift.list_former_owner_columns(fenced_table) AS former_names
        WHERE relation = root AND cellshift.needs_former_columns() AND former_names <> '{}'), new_definition);
END $$;

-- True if image, a row of root, can lead to a tenant that is not active through a table with a former owner column. has_former_column is true if the path
-- to image has such a table, and path has its keys. It tries each former column in every alternative of the rule, and ignores their conditions.
CREATE OR REPLACE FUNCTION cellshift.has_former_owner(root oid, image anyelement, has_former_column boolean, path text[]) RETURNS boolean
LANGUAGE plpgsql SET row_security = off AS $$
DECLARE
    max_path_length constant integer := 64;
    fenced cellshift.fenced_table := (SELECT fenced_table FROM cellshift.fenced_table WHERE relation = root);
    former_names text[] := ARRAY(SELECT cellshift.quote_name(unnest(cellshift.list_former_owner_columns(fenced))));
    alternatives jsonb := fenced.definition #> '{rule, alternatives}';
    link record;
    value text;
    has_owner boolean;
BEGIN
    IF alternatives IS NULL OR cardinality(path) > max_path_length THEN
        RETURN true;
    END IF;
    has_former_column := has_former_column OR former_names <> '{}';
    FOR link IN
        SELECT column_name, alternative.parent, parent_key.*
        FROM jsonb_to_recordset(alternatives) AS alternative("column" text, parent text, parent_column text)
        CROSS JOIN unnest(former_names || (SELECT bound_name FROM cellshift.bind_columns(fenced, root) WHERE quoted_name = alternative."column")) AS column_name
        LEFT JOIN LATERAL (
            SELECT ancestor.relation, bound.bound_name, to_regtype(bound.bound_type) AS type_oid
            FROM cellshift.fenced_table AS ancestor, cellshift.bind_columns(ancestor, ancestor.relation) AS bound
            WHERE ancestor.relation = ANY (fenced.ancestors || root) AND ancestor.quoted_name = alternative.parent AND bound.quoted_name = alternative.parent_column
                AND ancestor.relation = coalesce(cellshift.find_table(ancestor.quoted_name), ancestor.relation)
        ) AS parent_key ON true WHERE column_name IS NOT NULL
    LOOP
        EXECUTE format('SELECT cellshift.format_value(($1).%s)', link.column_name) INTO value USING image;
        CONTINUE WHEN value IS NULL OR concat(link.parent, link.bound_name, value) COLLATE "C" = ANY (path);
        IF link.parent IS NULL THEN
            has_owner := has_former_column AND coalesce(cellshift.get_state(value), 'active') <> 'active';
        ELSE
            BEGIN
                -- An absent parent is proof only if another alternative can apply, and pg_catalog has the key's equality operator.
                EXECUTE format('SELECT coalesce(bool_or(cellshift.has_former_owner($1, cellshift_parent.*, $2, $3)), $4) FROM %s AS cellshift_parent WHERE cellshift_parent.%s = $5::%s',
                    link.relation::regclass, link.bound_name, format_type(link.type_oid, -1)) INTO has_owner
                USING link.relation::oid, has_former_column, path || concat(link.parent, link.bound_name, value), jsonb_array_length(alternatives) = 1 OR link.type_oid::oid >= 16384, value;
            EXCEPTION WHEN data_exception THEN
                has_owner := jsonb_array_length(alternatives) = 1;
            WHEN syntax_error_or_access_rule_violation THEN
                has_owner := true;
            END;
        END IF;
        IF has_owner THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

-- Refuses the write of image, a row of root without a tenant, if a former owner column of root or of an ancestor can name one that is not active.
CREATE OR REPLACE FUNCTION cellshift.guard_disowned_row(root oid, image anyelement) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    fenced cellshift.fenced_table;
    former record;
BEGIN
    SELECT * INTO fenced FROM cellshift.fenced_table WHERE relation = root AND cellshift.needs_former_columns();
    SELECT relation, unnest(cellshift.list_former_owner_columns(fenced_table)) AS name INTO former FROM cellshift.fenced_table WHERE relation = ANY (fenced.ancestors || fenced.relation);
    IF NOT FOUND THEN
        RETURN;
    ELSIF cellshift.evaluate_template(cellshift.bind_record(fenced), 'needs_owner', image, true) IS NOT FALSE AND cellshift.has_former_owner(root, image, false, '{}') THEN
        RAISE EXCEPTION 'this row of table % may belong to a tenant that is moving or has left, because a migration has replaced column % of table % with one that lacks its values',
            root::regclass, cellshift.quote_name(former.name), former.relation::regclass USING ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'Give both columns their previous names. Then, under cellshift migrate, copy the values to the new column, rename both, and drop the old one last.';
    END IF;
END $$;
