-- The event triggers, which update the fence in the transaction of a migration. This is a template for the
-- schemas cellshift and cellshift_admin, each of which defines update_fence, offset_sequences and restore_access. It reads only the system catalogs.

CREATE OR REPLACE FUNCTION @schema@.handle_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    relations oid[];
    revokes_access boolean := false;
    skips_event_triggers boolean;
BEGIN
    IF current_setting('cellshift.is_installing', true) = 'on' THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        IF to_regclass('cellshift.view_refresh') IS NOT NULL THEN
            LOCK TABLE ONLY cellshift.view_refresh IN ROW EXCLUSIVE MODE;
        END IF;
        RETURN;
    ELSIF TG_EVENT = 'sql_drop' THEN
        relations := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects()
            WHERE object_type IN ('table', 'table column') AND NOT is_temporary AND schema_name NOT IN ('cellshift', 'cellshift_admin')
            UNION -- CASCADE drops the foreign keys of other tables.
            SELECT pg_class.oid FROM pg_event_trigger_dropped_objects() JOIN pg_namespace ON nspname = address_names[1]
            JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = address_names[2]
            WHERE object_type = 'table constraint' AND NOT original AND NOT is_temporary AND nspname NOT IN ('cellshift', 'cellshift_admin'));
    ELSIF TG_EVENT = 'table_rewrite' THEN
        -- The reason 2 is a new column's default, which can number the existing rows from a new sequence.
        relations := ARRAY(SELECT pg_event_trigger_table_rewrite_oid() WHERE pg_event_trigger_table_rewrite_reason() & 2 <> 0 AND to_regproc('cellshift.offset_sequences') IS NOT NULL);
    ELSIF TG_TAG = 'REVOKE' THEN
        revokes_access := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('TABLE', 'SCHEMA', 'FUNCTION', 'ROUTINE') AND NOT in_extension);
    ELSE
        -- A function that is created during an extension's script would belong to the extension.
        relations := ARRAY(
            SELECT objid FROM pg_event_trigger_ddl_commands()
            WHERE (object_type IN ('table', 'table column') OR TG_TAG = 'CREATE SEQUENCE')
                AND schema_name NOT IN ('pg_temp', 'cellshift', 'cellshift_admin') AND NOT in_extension
            UNION
            SELECT polrelid FROM pg_event_trigger_ddl_commands() JOIN pg_policy ON pg_policy.oid = objid WHERE object_type = 'policy' AND NOT in_extension
            UNION
            SELECT pg_class.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class ON relnamespace = objid AND relkind IN ('r', 'p')
            WHERE object_type = 'schema' AND NOT in_extension);
    END IF;
    IF revokes_access OR relations <> '{}' THEN
        BEGIN
            PERFORM @skip_event_triggers@;
            skips_event_triggers := FOUND;
            IF revokes_access THEN
                PERFORM @schema@.restore_access();
            ELSIF TG_EVENT = 'table_rewrite' THEN
                PERFORM @schema@.offset_sequences(relations);
            ELSE
                PERFORM @schema@.update_fence(relations, TG_EVENT <> 'sql_drop' AND TG_TAG IN ('CREATE TABLE', 'ALTER TABLE'));
            END IF;
            PERFORM set_config('session_replication_role', 'origin', true) WHERE skips_event_triggers;
        EXCEPTION
            -- A migration can retry these, and must not commit with an outdated fence.
            WHEN lock_not_available OR transaction_rollback THEN RAISE;
            WHEN OTHERS THEN RAISE WARNING 'Cellshift could not update the fence after %: %', TG_TAG, SQLERRM;
        END;
    END IF;
END $$;

-- False for the event triggers of format versions 3 and 4, which miss a new policy and the refresh of a view.
CREATE OR REPLACE FUNCTION @schema@.has_current_event_tags() RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_ddl_command_end' AND evtenabled = 'A' AND 'CREATE POLICY' = ANY (evttags));

CREATE OR REPLACE FUNCTION @schema@.replace_event_triggers() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DROP EVENT TRIGGER IF EXISTS cellshift_ddl_command_end;
    DROP EVENT TRIGGER IF EXISTS cellshift_view_refresh;
    DROP EVENT TRIGGER IF EXISTS cellshift_sql_drop;
    DROP EVENT TRIGGER IF EXISTS cellshift_table_rewrite;
    CREATE EVENT TRIGGER cellshift_ddl_command_end ON ddl_command_end
        WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'CREATE POLICY', 'CREATE SEQUENCE', 'CREATE SCHEMA', 'ALTER SCHEMA', 'REVOKE')
        EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_sql_drop ON sql_drop EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_table_rewrite ON table_rewrite EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_view_refresh ON ddl_command_start WHEN TAG IN ('REFRESH MATERIALIZED VIEW') EXECUTE FUNCTION @schema@.handle_ddl();
    ALTER EVENT TRIGGER cellshift_table_rewrite ENABLE ALWAYS;
    ALTER EVENT TRIGGER cellshift_ddl_command_end ENABLE ALWAYS;
    ALTER EVENT TRIGGER cellshift_sql_drop ENABLE ALWAYS;
END $$;
