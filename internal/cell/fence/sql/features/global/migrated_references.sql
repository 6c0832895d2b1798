-- A replica's run of a migration precedes the home's, which can delete other rows and generate other keys.
-- Replication corrects the global rows afterwards, but cannot undo their effect on tenants' rows.

-- Replica: refuses a migration's deletion or update of old_row, in the global table or partition table_oid, if its action would change a row that is not global.
-- new_row is NULL for a deletion. The caller's BEFORE trigger has locked old_row, so no reference can be added meanwhile.
CREATE OR REPLACE FUNCTION cellshift.check_migrated_actions(table_oid oid, is_deletion boolean, old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    parent_key record;
    foreign_key record;
    is_affected boolean := true;
BEGIN
    FOR parent_key IN
        SELECT array_agg(tgconstraint) AS constraint_oids, (SELECT string_agg(format('($@).%I', attname), ', ') FROM pg_attribute WHERE attrelid = table_oid AND attnum = ANY (confkey)) AS fields
        FROM pg_trigger, LATERAL (SELECT confkey FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) AS constraints
        WHERE tgrelid = table_oid AND tgfoid = ANY (CASE WHEN is_deletion THEN '{"\"RI_FKey_cascade_del\"", "\"RI_FKey_setnull_del\"", "\"RI_FKey_setdefault_del\""}'::regproc[]
            ELSE '{"\"RI_FKey_cascade_upd\"", "\"RI_FKey_setnull_upd\"", "\"RI_FKey_setdefault_upd\""}' END)
        GROUP BY confkey
    LOOP
        IF NOT is_deletion THEN
            EXECUTE format('SELECT NOT record_image_eq(ROW(%s), ROW(%s))', replace(parent_key.fields, '($@)', '($1)'), replace(parent_key.fields, '($@)', '($2)')) INTO is_affected USING old_row, new_row;
            CONTINUE WHEN NOT is_affected;
        END IF;
        FOR foreign_key IN
            SELECT conname, conrelid::regclass AS child_table, (
                SELECT string_agg(format('($1).%I OPERATOR(%s.%s) cellshift_child.%I', parent.attname, oprnamespace::regnamespace, oprname, child.attname), ' AND ')
                FROM unnest(confkey, conkey, conpfeqop) AS pair(parent_number, child_number, operator_oid) JOIN pg_operator ON pg_operator.oid = operator_oid
                JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_number)
                JOIN pg_attribute child ON (child.attrelid, child.attnum) = (conrelid, child_number)) AS join_condition
            FROM pg_constraint WHERE oid = ANY (parent_key.constraint_oids) AND cellshift.is_non_global_table(conrelid)
        LOOP
            EXECUTE format('SELECT EXISTS (SELECT FROM %s AS cellshift_child WHERE %s)', foreign_key.child_table, foreign_key.join_condition) INTO is_affected USING old_row;
            IF is_affected AND is_deletion THEN
                RAISE EXCEPTION 'this migration deletes a row of global table % that foreign key % of % references, and the home could keep that row',
                    table_oid::regclass, foreign_key.conname, foreign_key.child_table USING ERRCODE = 'object_not_in_prerequisite_state',
                    HINT = 'Run the deletion on the home, outside `cellshift migrate`: it then runs its foreign key actions on every cell. Or change the references before the deletion.';
            ELSIF is_affected THEN
                RAISE EXCEPTION 'the key of a row of global table % cannot change, because foreign key % of % references it, and the home refuses that change',
                    table_oid::regclass, foreign_key.conname, foreign_key.child_table USING ERRCODE = 'object_not_in_prerequisite_state';
            END IF;
        END LOOP;
    END LOOP;
END $$;

-- Replica: refuses a migration's TRUNCATE of root that the home refuses, before its CASCADE empties tenants' tables.
CREATE OR REPLACE FUNCTION cellshift.check_migrated_truncation(root regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM cellshift.list_reached_foreign_keys(root)) THEN
        RAISE EXCEPTION 'global table % cannot be truncated, because rows on other cells can reference it', root USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
END $$;

-- The session's setting with the int8range of the values that its migration has generated for a column.
CREATE OR REPLACE FUNCTION cellshift.format_generated_keys_setting(root regclass, column_name text) RETURNS text
LANGUAGE sql RETURN 'cellshift.generated_keys_' || root::oid::text || '_' || encode(sha224(textsend(column_name)), 'hex');

-- Replica: records the values of new_row, which a migration inserts into root, that this session has just taken from a sequence.
CREATE OR REPLACE FUNCTION cellshift.record_generated_keys(root regclass, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    candidate record;
    generated_key bigint;
    is_generated boolean;
BEGIN
    FOR candidate IN
        SELECT sequence_oid, attname, cellshift.format_generated_keys_setting(root, attname) AS setting_name
        FROM cellshift.list_global_sequences(root) JOIN pg_attribute ON (attrelid, attnum) = (root, column_number)
        WHERE atttypid IN ('smallint'::regtype, 'integer'::regtype, 'bigint'::regtype)
            AND EXISTS (SELECT FROM pg_trigger, LATERAL (SELECT confrelid, confkey FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) AS constraints
                WHERE tgrelid = root AND confrelid = root AND attnum = ANY (confkey))
    LOOP
        BEGIN
            generated_key := currval(candidate.sequence_oid);
        EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
            CONTINUE; -- The session has not used the sequence, or the owner of this function cannot read it.
        END;
        -- advance_global_sequences also sets currval, to the key of an existing row.
        EXECUTE format('SELECT ($1).%1$I = $2 AND NOT EXISTS (SELECT FROM %2$s WHERE %1$I = $2)', candidate.attname, root) INTO is_generated USING new_row, generated_key;
        IF is_generated THEN
            PERFORM set_config('cellshift.has_generated_keys', 'on', false), set_config(candidate.setting_name,
                range_merge(coalesce(nullif(current_setting(candidate.setting_name, true), ''), 'empty')::int8range, int8range(generated_key, generated_key, '[]'))::text, false);
        END IF;
    END LOOP;
END $$;

-- Replica: refuses a reference to key_value in column_name of the global table root, if record_generated_keys has recorded that value.
CREATE OR REPLACE FUNCTION cellshift.check_generated_reference(root regclass, column_name text, key_value text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    generated_keys int8range := nullif(current_setting(cellshift.format_generated_keys_setting(root, column_name), true), '');
BEGIN
    IF generated_keys IS NULL THEN
        RETURN;
    ELSIF generated_keys @> substring(key_value COLLATE "C" FROM '^-?[0-9]+$')::bigint THEN
        RAISE EXCEPTION 'this migration references a row of global table % by the value that it has generated for column %, which the home can give to another row', root, column_name USING
            ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'Run `cellshift migrate --end`, insert the row on the home, and then run a migration that finds that row. Or give the row an explicit key.';
    END IF;
END $$;

-- Replica: records a migration's write of a row of root, which is stored in table_oid. The rows are the text of records.
CREATE OR REPLACE FUNCTION cellshift.record_migrated_write(root oid, table_oid oid, updated_key text[], old_text text, new_text text) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    INSERT INTO cellshift.global_migrated_write (relation, row_key, column_types, column_names, column_numbers, old_row, new_row, follows_tenant_access)
    SELECT root, updated_key::text, array_agg(atttypid), array_agg(attname::text),
        array_agg(CASE table_oid WHEN root THEN attnum ELSE (SELECT attnum FROM pg_attribute WHERE attrelid = root AND attname = own.attname) END),
        old_text, new_text, coalesce(current_setting('cellshift.follows_tenant_access', true) = 'on', false)
    FROM (SELECT attname, attnum, atttypid FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS own;
END $$;
