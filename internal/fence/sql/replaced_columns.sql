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

-- Refuses the write of image, a row of root without a tenant, if a former owner column of root or of an ancestor can name one that is not active.
CREATE OR REPLACE FUNCTION cellshift.guard_disowned_row(root oid, image anyelement) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    fenced cellshift.fenced_table;
    former record;
    column_name text;
    value text;
BEGIN
    SELECT * INTO fenced FROM cellshift.fenced_table WHERE relation = root AND cellshift.needs_former_columns();
    FOR former IN
        SELECT relation, unnest(cellshift.list_former_owner_columns(fenced_table)) AS name FROM cellshift.fenced_table WHERE relation = ANY (fenced.ancestors || fenced.relation)
    LOOP
        EXIT WHEN NOT cellshift.evaluate_template(cellshift.bind_record(fenced), 'needs_owner', image, true);
        FOR column_name IN
            SELECT cellshift.quote_name(former.name) WHERE former.relation = root
            UNION ALL
            SELECT bound_name FROM cellshift.bind_columns(fenced, root) WHERE former.relation = ANY (fenced.ancestors) AND bound_name IS NOT NULL
                AND quoted_name IN (SELECT cellshift.quote_name(unnest(cellshift.get_array(fenced.definition, 'owner_column_names'))))
        LOOP
            EXECUTE format('SELECT cellshift.format_value(($1).%s)', column_name) INTO value USING image;
            -- In a table without ancestors, value is the tenant's key.
            IF value IS NOT NULL AND (fenced.ancestors <> '{}' OR cellshift.get_state(value) <> 'active') THEN
                RAISE EXCEPTION 'this row of table % may belong to a tenant that is moving or has left, because a migration has replaced column % of table % with one that lacks its values',
                    root::regclass, cellshift.quote_name(former.name), former.relation::regclass USING ERRCODE = 'object_not_in_prerequisite_state',
                    HINT = 'Give both columns their previous names. Then, under cellshift migrate, copy the values to the new column, rename both, and drop the old one last.';
            END IF;
        END LOOP;
    END LOOP;
END $$;
