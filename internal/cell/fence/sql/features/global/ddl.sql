-- Adapts the triggers of package global in the transaction of a migration. Its Install replaces the results some seconds later.

-- False for a registered global table, and for one of the tenancy file that a migration has just created.
CREATE OR REPLACE FUNCTION cellshift.is_non_global_table(table_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    root oid := coalesce(pg_partition_root(table_oid), table_oid);
BEGIN
    RETURN NOT EXISTS (SELECT FROM cellshift.global_table WHERE relation = root) AND NOT EXISTS (
        SELECT FROM cellshift.global_state, unnest(missing_tables) AS table_name WHERE parse_ident(table_name) = parse_ident(cellshift.quote_table(root)));
END $$;

-- Home: creates or replaces the triggers of root. homeSource, in package global, describes their arguments.
-- name_suffix lets a table that has the plain names become a partition of root.
CREATE OR REPLACE FUNCTION cellshift.create_home_triggers(root regclass, function_name text, name_suffix text, is_referenced boolean, replacing_transaction xid8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    expected record;
BEGIN
    PERFORM cellshift.execute_ddl(format('GRANT EXECUTE ON FUNCTION cellshift.%I TO %s', function_name, relowner::regrole)) FROM pg_class WHERE oid = root;
    FOR expected IN
        SELECT 'cellshift_global_' || name || name_suffix AS name, events, level
        FROM (VALUES ('log', 'AFTER INSERT OR UPDATE OR DELETE', 'ROW'), ('truncate', 'BEFORE TRUNCATE', 'STATEMENT'), ('key', 'BEFORE UPDATE OR DELETE', 'ROW')) AS triggers(name, events, level)
        WHERE name <> 'key' OR is_referenced
    LOOP
        PERFORM cellshift.execute_ddl(format('CREATE OR REPLACE TRIGGER %I %s ON %s FOR EACH %s EXECUTE FUNCTION cellshift.%I(%L, %L)',
            expected.name, expected.events, root, expected.level, function_name, is_referenced::text, concat(replacing_transaction)));
        PERFORM cellshift.enable_trigger(root, expected.name, 'A');
    END LOOP;
END $$;

-- Home: if root has taken the name of a global table, gives it that table's triggers, tombstones and reserved keys.
-- That table keeps its own, because the migration can be reverted, or root can be unrelated.
CREATE OR REPLACE FUNCTION cellshift.register_replacement_table(root regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    replaced cellshift.global_table;
BEGIN
    SELECT * INTO replaced FROM cellshift.global_table
    WHERE definition ->> 'name' = cellshift.quote_table(root) AND root NOT IN (SELECT relation FROM cellshift.global_table)
        AND NOT EXISTS (SELECT FROM jsonb_to_recordset(definition -> 'key') AS key(name name) WHERE name NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = root));
    IF FOUND THEN
        PERFORM cellshift.create_home_triggers(root, replaced.definition ->> 'function', '_' || root::oid::text, replaced.definition -> 'referrers' <> 'null', pg_current_xact_id());
        INSERT INTO cellshift.global_table (relation, definition, has_unlogged_deletions, replaced_relations)
        VALUES (root, replaced.definition, replaced.has_unlogged_deletions, replaced.replaced_relations || replaced.relation);
        UPDATE cellshift.global_table SET definition = definition - 'name' WHERE relation = replaced.relation;
        INSERT INTO cellshift.global_deleted_key (relation, key_hash, transaction_id, deleted_at)
        SELECT root, key_hash, transaction_id, deleted_at FROM cellshift.global_deleted_key WHERE relation = replaced.relation ON CONFLICT DO NOTHING;
    END IF;
END $$;

-- Home: makes each global table that has got its first foreign key from root log tombstones, and refuse what a replica could not repeat.
CREATE OR REPLACE FUNCTION cellshift.mark_referenced_tables(root regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.create_home_triggers(relation, definition ->> 'function', substr(tgname, length('cellshift_global_log') + 1), true, NULL)
    FROM cellshift.global_table JOIN pg_trigger ON tgrelid = relation AND starts_with(tgname, 'cellshift_global_log')
    WHERE definition ? 'function' AND cellshift.is_non_global_table(root)
        AND relation IN (SELECT confrelid FROM pg_constraint WHERE conrelid = ANY (ARRAY(SELECT cellshift.list_members(root))) AND contype = 'f' AND age(xmin) <= 0)
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND starts_with(tgname, 'cellshift_global_key'));
END $$;

-- A session's cached plan of NEW.column fails once that column has another type. A new version of the function discards the plans.
CREATE OR REPLACE FUNCTION cellshift.invalidate_global_plans(root regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.execute_ddl(pg_get_functiondef(oid)) FROM pg_proc
    WHERE oid = ANY (ARRAY(SELECT tgfoid FROM pg_trigger WHERE tgrelid = root)) AND pronamespace = 'cellshift'::regnamespace AND starts_with(proname, 'global_trigger_')
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND age(xmin) <= 0 AND strpos(prosrc, 'OLD.' || cellshift.quote_name(attname) COLLATE "default") > 0);
END $$;

-- The event triggers call this for the relations that a command has created or altered.
CREATE OR REPLACE FUNCTION cellshift.reconcile_global_tables(relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    root oid;
BEGIN
    FOR root IN SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'p') AND relpersistence = 'p' ORDER BY oid LOOP
        PERFORM cellshift.invalidate_global_plans(root);
        IF EXISTS (SELECT FROM cellshift.global_state WHERE is_home) THEN
            PERFORM cellshift.register_replacement_table(root);
            PERFORM cellshift.mark_referenced_tables(root);
        END IF;
    END LOOP;
EXCEPTION
    WHEN lock_not_available OR transaction_rollback THEN RAISE;
    -- The caller's handler would also undo the update of the fence.
    WHEN OTHERS THEN RAISE WARNING 'Cellshift could not update the triggers for global tables: %', SQLERRM;
END $$;
