-- What the deletion of a global row can do on another cell, to rows that the home cannot see. The bits of tgtype are insert 4, delete 8 and update 16.

-- The foreign keys of non-global tables that a deletion from root reaches, also through cascades.
CREATE OR REPLACE FUNCTION cellshift.list_reached_foreign_keys(root regclass) RETURNS TABLE (key_name name, child_table regclass, delete_action "char", column_numbers smallint[])
LANGUAGE plpgsql STABLE SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE reached(conname, conrelid, confdeltype, conkey) AS (
        SELECT NULL::name, root::oid, 'c'::"char", NULL::smallint[]
        UNION SELECT foreign_key.* FROM reached, cellshift.list_members(reached.conrelid) AS member,
            LATERAL (SELECT tgconstraint FROM pg_trigger WHERE tgrelid = member AND tgisinternal AND tgtype & 8 <> 0 OFFSET 0) AS triggers,
            LATERAL (SELECT conname, conrelid, confdeltype, coalesce(confdelsetcols, conkey) FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) AS foreign_key
        WHERE reached.confdeltype = 'c' AND cellshift.is_non_global_table(foreign_key.conrelid))
    SELECT conname, conrelid::regclass, confdeltype, conkey FROM reached WHERE conname IS NOT NULL;
END $$;

-- The application's triggers of a table and its partitions for one of events. column_numbers has the columns that an UPDATE assigns, or is NULL if they are unknown.
CREATE OR REPLACE FUNCTION cellshift.list_application_triggers(table_oid oid, events integer, column_numbers smallint[]) RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 2 SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY SELECT triggers.oid FROM cellshift.list_members(table_oid) AS member,
        LATERAL (SELECT * FROM pg_trigger WHERE tgrelid = member AND tgtype & events <> 0 AND tgenabled IN ('O', 'A') AND NOT tgisinternal OFFSET 0) AS triggers,
        LATERAL (SELECT FROM pg_proc WHERE oid = tgfoid AND pronamespace <> 'cellshift'::regnamespace OFFSET 0) AS functions
    WHERE (tgparentid = 0 OR member = table_oid) AND (member = table_oid AND cardinality(tgattr) > 0 AND NOT tgattr::smallint[] && column_numbers) IS NOT TRUE;
END $$;

-- The relations that a trigger's function, or one that it calls, writes by name.
CREATE OR REPLACE FUNCTION cellshift.list_trigger_writes(trigger_oid oid) RETURNS TABLE (table_oid regclass, events integer)
LANGUAGE plpgsql STABLE ROWS 2 SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT written.oid::regclass, write.events
    FROM pg_trigger, cellshift.list_called_sources(tgfoid) AS source, cellshift.parse_writes(source) AS write,
        LATERAL (SELECT oid FROM pg_class WHERE relname = relation_name AND relkind IN ('r', 'p', 'v') AND relpersistence <> 't'
            AND (schema_name IS NULL OR relnamespace = to_regnamespace(quote_ident(schema_name))) OFFSET 0) AS written
    WHERE pg_trigger.oid = trigger_oid;
END $$;

-- True if the comment of a trigger or of its function has declaration.
CREATE OR REPLACE FUNCTION cellshift.has_trigger_declaration(trigger_oid oid, declaration text) RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_trigger WHERE oid = trigger_oid
    AND strpos(concat(obj_description(oid, 'pg_trigger'), obj_description(tgfoid, 'pg_proc')), declaration) > 0);

-- True if a trigger claims to have the same effect in a deletion's run on every cell.
CREATE OR REPLACE FUNCTION cellshift.admits_global_deletions(trigger_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN cellshift.has_trigger_declaration(trigger_oid, 'cellshift:admits_global_deletions') OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
        WHERE pg_trigger.oid = trigger_oid AND strpos(prosrc || pg_get_triggerdef(trigger_oid), 'cellshift.deletes_global_rows') > 0);
END $$;

-- The triggers that a deletion from root can fire on a replica, also through other triggers' writes. needs_check is false
-- for those that the home's own run tests, and for those that are reached only through one that admits_global_deletions.
CREATE OR REPLACE FUNCTION cellshift.list_repeated_triggers(root regclass) RETURNS TABLE (trigger_oid oid, needs_check boolean)
LANGUAGE plpgsql STABLE SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE fired(oid, is_checked) AS (
        SELECT own, false FROM cellshift.list_application_triggers(root, 8, NULL) AS own
        UNION SELECT next_trigger, NOT cellshift.admits_global_deletions(next_trigger) FROM cellshift.list_reached_foreign_keys(root),
            cellshift.list_application_triggers(child_table, CASE delete_action WHEN 'c' THEN 8 ELSE 16 END, CASE WHEN delete_action <> 'c' THEN column_numbers END) AS next_trigger
        UNION SELECT next_trigger, is_checked AND NOT cellshift.admits_global_deletions(next_trigger)
        FROM fired, cellshift.list_trigger_writes(fired.oid), cellshift.list_application_triggers(table_oid, events, NULL) AS next_trigger WHERE cellshift.is_non_global_table(table_oid))
    SELECT oid, bool_or(is_checked) FROM fired GROUP BY oid ORDER BY oid;
END $$;

-- The calls of current_setting in a trigger's condition and functions, and in the defaults of the tables into which it inserts.
-- setting_name is NULL if it is computed. is_required is true if the call fails for a setting that the session lacks.
CREATE OR REPLACE FUNCTION cellshift.list_trigger_settings(trigger_oid oid) RETURNS TABLE (setting_name text, is_required boolean)
LANGUAGE plpgsql STABLE SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY WITH expressions(class_oid, object_oid, source) AS (
        SELECT 'pg_trigger'::regclass::oid, trigger_oid, pg_get_triggerdef(trigger_oid)
        UNION ALL SELECT 'pg_attrdef'::regclass, oid, pg_get_expr(adbin, adrelid)
        FROM cellshift.list_trigger_writes(trigger_oid), LATERAL (SELECT * FROM pg_attrdef WHERE adrelid = table_oid OFFSET 0) AS defaults WHERE events & 4 <> 0),
    sources AS (
        SELECT source COLLATE "default" FROM expressions UNION ALL SELECT cellshift.list_called_sources(refobjid)
        FROM expressions, LATERAL (SELECT refobjid FROM pg_depend WHERE classid = class_oid AND objid = object_oid AND refclassid = 'pg_proc'::regclass OFFSET 0) AS used)
    SELECT lower(parts[1]), parts[2] = ')' AND source !~* E'\\mexception\\s+when\\M'
    FROM sources, regexp_matches(source, E'\\mcurrent_setting\\s*[(](?:\\s*''+([\\w.$]+)''+(?:::text)?\\s*([,)]))?', 'gi') AS parts;
END $$;

CREATE OR REPLACE FUNCTION cellshift.refuse_deletion_trigger(root regclass, trigger_oid oid, reason text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    description text := (SELECT format('%I on %s', tgname, tgrelid::regclass) FROM pg_trigger WHERE oid = trigger_oid);
BEGIN
    RAISE EXCEPTION 'rows of global table % cannot be deleted, because trigger % %', root, description, reason USING
        ERRCODE = 'object_not_in_prerequisite_state', HINT = format('Mark the row as inactive instead. Or let the trigger admit such deletions on every cell, with `cellshift migrate`: '
            'it must not fail, skip a row or write a global table while current_setting(''cellshift.deletes_global_rows'', true) is ''on''. '
            'If it already does none of these, declare that: COMMENT ON TRIGGER %s IS ''cellshift:admits_global_deletions'';', description);
END $$;

-- Home: refuses a deletion from root that can have another effect on a replica. It adds the custom settings that
-- the deletion's triggers read to cellshift.global_setting_names, so that the tombstones get their values.
CREATE OR REPLACE FUNCTION cellshift.check_deletion_effects(root regclass) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    candidate record;
    setting record;
    -- A replica runs no action for a migration's deletion.
    is_migration boolean := coalesce(current_setting('cellshift.migration', true) <> '', false);
    setting_names text[] := nullif(current_setting('cellshift.global_setting_names', true), '');
BEGIN
    IF cellshift.has_swapped_global_key(root) THEN
        RAISE EXCEPTION 'rows of global table % cannot be deleted yet, because its key and another column have exchanged their names', root USING
            ERRCODE = 'object_not_in_prerequisite_state', HINT = 'The controllers update its triggers some seconds after the commit.';
    END IF;
    -- The caller knows only the foreign keys of the last installation.
    FOR candidate IN
        SELECT * FROM cellshift.list_reached_foreign_keys(root) WHERE NOT is_migration AND delete_action <> 'c'
            AND (delete_action <> 'n' OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = child_table AND attnum = ANY (column_numbers) AND attnotnull))
    LOOP
        RAISE EXCEPTION 'rows of global table % cannot be deleted, because the foreign key % of % could keep or need them on another cell', root, candidate.key_name, candidate.child_table USING
            ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Give it ON DELETE CASCADE, or SET NULL on columns that accept NULL, with `cellshift migrate`.';
    END LOOP;
    FOR candidate IN SELECT trigger_oid, needs_check AND NOT is_migration AS needs_check, tgfoid
        FROM cellshift.list_repeated_triggers(root), LATERAL (SELECT tgfoid FROM pg_trigger WHERE oid = trigger_oid OFFSET 0) AS triggers LOOP
        IF candidate.needs_check THEN
            PERFORM cellshift.refuse_deletion_trigger(root, candidate.trigger_oid, 'could keep them on another cell') FROM cellshift.list_called_sources(candidate.tgfoid) AS source
            WHERE source ~* E'\\mraise\\M(?!\\s+(debug|log|info|notice|warning)\\M)|\\massert\\M';
            PERFORM cellshift.refuse_deletion_trigger(root, candidate.trigger_oid, format('writes global table %s, which is read-only on the other cells', table_oid))
            FROM cellshift.list_trigger_writes(candidate.trigger_oid) WHERE NOT cellshift.is_non_global_table(table_oid);
        END IF;
        FOR setting IN SELECT * FROM cellshift.list_trigger_settings(candidate.trigger_oid) LOOP
            IF candidate.needs_check AND setting.setting_name IS NULL THEN
                PERFORM cellshift.refuse_deletion_trigger(root, candidate.trigger_oid, 'reads a setting with a computed name, which the other cells would lack');
            ELSIF setting.setting_name NOT LIKE '%.%' OR setting.setting_name LIKE 'cellshift.%' OR setting.setting_name IS NULL THEN
                CONTINUE;
            ELSIF candidate.needs_check AND setting.is_required AND current_setting(setting.setting_name, true) IS NULL THEN
                PERFORM cellshift.refuse_deletion_trigger(root, candidate.trigger_oid, format('needs setting %s, which this session lacks', setting.setting_name));
            END IF;
            setting_names := array_remove(setting_names, setting.setting_name) || setting.setting_name;
        END LOOP;
    END LOOP;
    PERFORM set_config('cellshift.global_setting_names', setting_names::text, true) WHERE setting_names IS NOT NULL;
END $$;

-- The triggers of tenants' tables that write a global table, and so fail on every cell but the home.
CREATE OR REPLACE FUNCTION cellshift.list_global_writers() RETURNS TABLE (trigger_name text, global_table text)
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE fired(oid) AS (
        SELECT next_trigger FROM cellshift.list_tenants_tables() AS root, cellshift.list_application_triggers(root, 28, NULL) AS next_trigger
        WHERE NOT cellshift.has_trigger_declaration(next_trigger, 'cellshift:no_global_writes')
        UNION SELECT next_trigger FROM fired, cellshift.list_trigger_writes(fired.oid), cellshift.list_application_triggers(table_oid, events, NULL) AS next_trigger
        WHERE cellshift.is_non_global_table(table_oid) AND NOT cellshift.has_trigger_declaration(next_trigger, 'cellshift:no_global_writes'))
    SELECT format('%I on %s', tgname, tgrelid::regclass), min(table_oid::text) FROM fired JOIN pg_trigger USING (oid), cellshift.list_trigger_writes(oid)
    WHERE NOT cellshift.is_non_global_table(table_oid) GROUP BY 1 ORDER BY 1;
END $$;
