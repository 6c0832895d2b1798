-- The event triggers, which update the fence in the transaction of a migration. This is a template for the
-- schemas cellshift and cellshift_admin, each of which defines lock_ddl_tenant, update_fence, offset_sequences, restore_access, advance_catalog_version and record_type_origins.
-- It reads only the system catalogs.

-- True if one of functions, or an expression or a reference to a function that this transaction has stored, can reach a session-level
-- advisory lock or SQL PREPARE. Only the lock table shows the former, so a router searches for them only where it expects them.
-- It must hold wherever cellcode.findHiddenState would find a new caller. It follows every word of a body that can name a function,
-- and a body with a write to every trigger, default and constraint. It prints no expression, which would lock the application's tables.
CREATE OR REPLACE FUNCTION @schema@.can_reach_session_lock(functions oid[], includes_expressions boolean) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE write_calls(tree) AS MATERIALIZED (
            SELECT string_agg(DISTINCT call[1], ' ') FROM (
                SELECT concat(':funcid ', tgfoid, ' ', tgqual) FROM pg_trigger WHERE NOT tgisinternal AND NOT starts_with(tgname, 'cellshift_')
                UNION SELECT ':funcid ' || evtfoid::text FROM pg_event_trigger UNION SELECT adbin::text FROM pg_attrdef UNION SELECT conbin::text FROM pg_constraint
                UNION SELECT typdefaultbin::text FROM pg_type WHERE typtype = 'd') AS attached(tree), regexp_matches(tree COLLATE "C", ':funcid \d+', 'g') AS call),
        code(source, tree, is_locking) AS (
            SELECT '' COLLATE "C", tree COLLATE "C", false FROM (
                SELECT ':funcid ' || unnest(functions)::text
                UNION ALL SELECT ':funcid ' || refobjid::text FROM pg_depend WHERE includes_expressions AND refclassid = 'pg_proc'::regclass AND age(xmin) <= 0
                UNION ALL SELECT concat(ev_qual, ev_action) FROM pg_rewrite WHERE includes_expressions AND oid >= 16384 AND age(xmin) <= 0
                UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE includes_expressions AND age(xmin) <= 0
                UNION ALL SELECT adbin::text FROM pg_attrdef WHERE includes_expressions AND age(xmin) <= 0
                UNION ALL SELECT conbin::text FROM pg_constraint WHERE includes_expressions AND age(xmin) <= 0 AND conbin IS NOT NULL
                UNION ALL SELECT tgqual::text FROM pg_trigger WHERE includes_expressions AND age(xmin) <= 0 AND tgqual IS NOT NULL
                UNION ALL SELECT typdefaultbin::text FROM pg_type WHERE includes_expressions AND oid >= 16384 AND age(xmin) <= 0 AND typdefaultbin IS NOT NULL
                UNION ALL SELECT ':funcid ' || oprcode::oid::text FROM pg_operator WHERE includes_expressions AND oid >= 16384 AND age(xmin) <= 0
                UNION ALL SELECT ':funcid ' || castfunc::text FROM pg_cast WHERE includes_expressions AND oid >= 16384 AND age(xmin) <= 0) AS changed(tree)
            UNION
            SELECT prosrc, concat(prosqlbody, proargdefaults,
                    CASE WHEN prosrc ~* '\m(insert|update|delete|merge|truncate|copy|create|alter|drop|grant|revoke|comment|security|import|refresh|reindex)\M'
                        OR prosqlbody::text ~ ':commandType [2-5] ' THEN (TABLE write_calls) END),
                prosrc ~* 'advisory_lock|\mprepare\M' OR proname ~ '^(query_to_xml|ts_stat$|ts_rewrite$)' OR called.oid >= 16384 AND CASE
                    WHEN strpos(obj_description(called.oid, 'pg_proc'), 'cellshift:no_session_locks') > 0 THEN false
                    WHEN lanname IN ('sql', 'plpgsql') THEN prosrc ~* '\m(execute|do(?!\s+(update|nothing)))\M|u&"'
                    WHEN lanname IN ('c', 'internal') THEN prokind = 'a' OR proparallel <> 's' AND provolatile <> 'i' AND 'internal'::regtype <> ALL (proargtypes) AND prosrc <> 'moddatetime'
                    ELSE true END
            FROM code, LATERAL (
                SELECT * FROM pg_proc WHERE oid = ANY (ARRAY(SELECT (regexp_matches(tree, ':funcid (\d+)', 'g'))[1]::oid))
                UNION ALL SELECT * FROM pg_proc WHERE proname = ANY (ARRAY(
                    SELECT unnest(ARRAY[word[1], lower(word[1])])::name FROM (
                        SELECT regexp_matches(source, '[\w$]+', 'g') UNION SELECT regexp_matches(source, '(?<=")[^"]+(?=")', 'g')) AS words(word)))) AS called
            JOIN pg_language ON pg_language.oid = prolang
            WHERE pronamespace::regnamespace::text NOT IN ('cellshift', 'cellshift_admin'))
        SELECT FROM code WHERE is_locking);
END $$;

-- Advances each catalog version that the current command affects, unless its transaction has done so.
CREATE OR REPLACE FUNCTION @schema@.record_ddl(is_drop boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    -- The levels are those of cellshift.advance_catalog_version.
    recorded_level integer := coalesce(nullif(current_setting('cellshift.catalog_change_level', true), ''), '0');
    change_level integer;
    functions oid[];
    skips_event_triggers boolean;
BEGIN
    IF is_drop THEN
        SELECT max(CASE WHEN object_type = 'index' THEN 1 ELSE 2 END) INTO change_level FROM pg_event_trigger_dropped_objects()
        WHERE original AND NOT is_temporary AND coalesce(schema_name, object_identity) NOT IN ('cellshift', 'cellshift_admin');
    ELSE
        -- A function's comment can be a declaration.
        SELECT max(CASE WHEN object_type = 'index' OR command_tag IN ('GRANT', 'REVOKE', 'ALTER DEFAULT PRIVILEGES') OR command_tag = 'COMMENT' AND classid <> 'pg_proc'::regclass THEN 1 ELSE 2 END),
            array_agg(objid) FILTER (WHERE classid = 'pg_proc'::regclass)
        INTO change_level, functions FROM pg_event_trigger_ddl_commands()
        WHERE command_tag <> ALL ('{REFRESH MATERIALIZED VIEW, REINDEX}') AND coalesce(schema_name, '') NOT IN ('cellshift', 'cellshift_admin')
            AND (schema_name IS DISTINCT FROM 'pg_temp' OR classid = 'pg_proc'::regclass);
        IF change_level = 2 AND recorded_level < 3 THEN
            change_level := 2 + @schema@.can_reach_session_lock(functions, functions IS NULL)::integer;
        END IF;
    END IF;
    IF change_level > recorded_level AND to_regproc('cellshift.advance_catalog_version') IS NOT NULL THEN
        PERFORM set_config('cellshift.catalog_change_level', change_level::text, true);
        PERFORM @skip_event_triggers@;
        skips_event_triggers := FOUND;
        PERFORM @schema@.advance_catalog_version(change_level);
        PERFORM set_config('session_replication_role', 'origin', true) WHERE skips_event_triggers;
    END IF;
END $$;

-- Passes the types that the current command has created or dropped, also the row types of relations, to record_type_origins.
CREATE OR REPLACE FUNCTION @schema@.record_types(is_drop boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    type_oids oid[];
    skips_event_triggers boolean;
BEGIN
    IF is_drop THEN
        type_oids := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects()
            WHERE classid = 'pg_type'::regclass AND NOT is_temporary AND schema_name NOT IN ('cellshift', 'cellshift_admin'));
    ELSE
        type_oids := array_remove(ARRAY(
            SELECT CASE classid WHEN 'pg_type'::regclass THEN objid WHEN 'pg_class'::regclass THEN (SELECT nullif(reltype, 0) FROM pg_class WHERE oid = objid) END
            FROM pg_event_trigger_ddl_commands() WHERE command_tag ~ '^(CREATE|SELECT INTO|IMPORT)' AND schema_name NOT IN ('pg_temp', 'cellshift', 'cellshift_admin')), NULL);
    END IF;
    IF type_oids <> '{}' AND to_regproc('cellshift.record_type_origins') IS NOT NULL THEN
        PERFORM @skip_event_triggers@;
        skips_event_triggers := FOUND;
        PERFORM @schema@.record_type_origins(type_oids);
        PERFORM set_config('session_replication_role', 'origin', true) WHERE skips_event_triggers;
    END IF;
END $$;

-- A command that changes a permanent object is a write of the session's tenant. A transaction checks that once: it then has the tenant's lock,
-- or is a writer that the start of an export waits for. A rollback to a savepoint discards the setting together with the lock.
CREATE OR REPLACE FUNCTION @schema@.guard_ddl(is_drop boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text := nullif(current_setting('cellshift.checked_tenant', true), '');
    is_write boolean;
    skips_event_triggers boolean;
BEGIN
    IF tenant_key IS NULL OR tenant_key = current_setting('cellshift.ddl_tenant', true) THEN
        RETURN;
    ELSIF is_drop THEN
        is_write := EXISTS (SELECT FROM pg_event_trigger_dropped_objects()
            WHERE original AND NOT is_temporary AND coalesce(schema_name, '') NOT IN ('cellshift', 'cellshift_admin'));
    ELSE
        is_write := EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
            WHERE command_tag <> 'REINDEX' AND coalesce(schema_name, '') NOT IN ('pg_temp', 'cellshift', 'cellshift_admin'));
    END IF;
    IF is_write AND to_regproc('cellshift.lock_ddl_tenant') IS NOT NULL THEN
        PERFORM set_config('cellshift.ddl_tenant', tenant_key, true);
        PERFORM @skip_event_triggers@;
        skips_event_triggers := FOUND;
        PERFORM @schema@.lock_ddl_tenant(tenant_key);
        PERFORM set_config('session_replication_role', 'origin', true) WHERE skips_event_triggers;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION @schema@.handle_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    relations oid[];
    revokes_access boolean := false;
    skips_event_triggers boolean;
    call_stack text;
BEGIN
    IF TG_EVENT IN ('ddl_command_start', 'ddl_command_end') THEN
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        PERFORM @schema@.check_ddl(TG_EVENT, TG_TAG, strpos(call_stack, E'\n') > 0);
    END IF;
    IF current_setting('cellshift.is_installing', true) = 'on' THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        IF TG_TAG = 'REFRESH MATERIALIZED VIEW' AND to_regclass('cellshift.view_refresh') IS NOT NULL THEN
            LOCK TABLE ONLY cellshift.view_refresh IN ROW EXCLUSIVE MODE;
        END IF;
        RETURN;
    ELSIF TG_EVENT <> 'table_rewrite' THEN
        PERFORM @schema@.guard_ddl(TG_EVENT = 'sql_drop');
        PERFORM @schema@.record_ddl(TG_EVENT = 'sql_drop'), @schema@.record_types(TG_EVENT = 'sql_drop');
    END IF;
    IF TG_EVENT = 'sql_drop' THEN
        relations := ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects()
            WHERE object_type IN ('table', 'table column') AND NOT is_temporary AND schema_name NOT IN ('cellshift', 'cellshift_admin')
            UNION -- CASCADE drops the foreign keys of other tables.
            SELECT pg_class.oid FROM pg_event_trigger_dropped_objects() JOIN pg_namespace ON nspname = address_names[1]
            JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = address_names[2]
            WHERE object_type = 'table constraint' AND NOT original AND NOT is_temporary AND nspname NOT IN ('cellshift', 'cellshift_admin'));
    ELSIF TG_EVENT = 'table_rewrite' THEN
        -- The reason 2 is a new column's default, which can number the existing rows from a new sequence.
        relations := ARRAY(SELECT pg_event_trigger_table_rewrite_oid() WHERE pg_event_trigger_table_rewrite_reason() & 2 <> 0 AND to_regproc('cellshift.offset_sequences') IS NOT NULL);
        -- The sequence of a new identity column belongs to that column only after the rewrite.
        relations := relations || ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE relations <> '{}' AND command_tag = 'CREATE SEQUENCE');
    ELSIF TG_TAG = 'REVOKE' THEN
        revokes_access := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('TABLE', 'SCHEMA', 'FUNCTION', 'ROUTINE') AND NOT in_extension);
    ELSIF TG_TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'CREATE POLICY', 'CREATE SEQUENCE', 'CREATE SCHEMA', 'ALTER SCHEMA') THEN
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
            PERFORM set_config('cellshift.command_tag', CASE TG_EVENT WHEN 'table_rewrite' THEN TG_EVENT ELSE TG_TAG END, true)
            WHERE NOT revokes_access; -- The update of the fence runs REVOKE itself.
            IF revokes_access THEN
                PERFORM @schema@.restore_access();
            ELSIF TG_EVENT = 'table_rewrite' THEN
                PERFORM @schema@.offset_sequences(relations);
            ELSE
                PERFORM @schema@.update_fence(relations, TG_EVENT <> 'sql_drop');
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
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_ddl_command_end' AND evtenabled = 'A'
    AND (evttags IS NULL OR 'CREATE POLICY' = ANY (evttags)));

-- False for the event triggers of format versions up to 5, which do not advance the catalog versions.
CREATE OR REPLACE FUNCTION @schema@.sees_all_ddl() RETURNS boolean
LANGUAGE sql STABLE RETURN (
    SELECT count(*) = 2 FROM pg_event_trigger WHERE evtname IN ('cellshift_ddl_command_end', 'cellshift_sql_drop') AND evtenabled = 'A' AND evttags IS NULL);

CREATE OR REPLACE FUNCTION @schema@.replace_event_triggers() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DROP EVENT TRIGGER IF EXISTS cellshift_ddl_command_end;
    DROP EVENT TRIGGER IF EXISTS cellshift_view_refresh;
    DROP EVENT TRIGGER IF EXISTS cellshift_statement_check;
    DROP EVENT TRIGGER IF EXISTS cellshift_login;
    DROP EVENT TRIGGER IF EXISTS cellshift_sql_drop;
    DROP EVENT TRIGGER IF EXISTS cellshift_table_rewrite;
    CREATE EVENT TRIGGER cellshift_ddl_command_end ON ddl_command_end EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_sql_drop ON sql_drop EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_table_rewrite ON table_rewrite EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_view_refresh ON ddl_command_start WHEN TAG IN ('REFRESH MATERIALIZED VIEW') EXECUTE FUNCTION @schema@.handle_ddl();
    CREATE EVENT TRIGGER cellshift_statement_check ON ddl_command_start WHEN TAG IN ('CREATE INDEX', 'ALTER DOMAIN') EXECUTE FUNCTION @schema@.handle_ddl();
    ALTER EVENT TRIGGER cellshift_statement_check ENABLE ALWAYS;
    IF current_setting('server_version_num')::integer >= 170000 AND NOT @schema@.has_serializable_default() THEN
        CREATE EVENT TRIGGER cellshift_login ON login EXECUTE FUNCTION @schema@.handle_login();
    END IF;
    ALTER EVENT TRIGGER cellshift_table_rewrite ENABLE ALWAYS;
    ALTER EVENT TRIGGER cellshift_ddl_command_end ENABLE ALWAYS;
    ALTER EVENT TRIGGER cellshift_sql_drop ENABLE ALWAYS;
END $$;
