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
