-- The schema cellshift_admin belongs to a superuser, and has what the cell's role cannot do itself. The application's code
-- can run as that role, and so change anything in the schema cellshift. These functions therefore read only the
-- system catalogs, and call the role's functions only through execute_as. The caller defines get_role.

-- True if membership in the role can lead to superuser.
CREATE OR REPLACE FUNCTION cellshift_admin.is_privileged(role_oid oid) RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (
    SELECT FROM pg_roles WHERE pg_has_role(role_oid, oid, 'MEMBER')
        AND (rolsuper OR rolcreaterole OR rolname IN ('pg_read_server_files', 'pg_write_server_files', 'pg_execute_server_program')));

CREATE OR REPLACE FUNCTION cellshift_admin.execute_pending_statement() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE pg_catalog.current_setting('cellshift.pending_statement');
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION cellshift_admin.evaluate_row(boolean) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN CASE WHEN $1 THEN cellshift_admin.execute_pending_statement() END;

-- The same for a table's owner. It can put this function in an index of its own, which the cell's role or a superuser then plans.
CREATE OR REPLACE FUNCTION cellshift_admin.execute_owner_statement() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT pg_has_role(nspowner, 'USAGE') FROM pg_namespace WHERE nspname = 'cellshift') IS NOT FALSE THEN
        RAISE insufficient_privilege USING MESSAGE = format('role %s does not execute the statement of a table''s owner', current_user);
    END IF;
    EXECUTE current_setting('cellshift.pending_statement');
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION cellshift_admin.evaluate_owner_row(boolean) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN CASE WHEN $1 THEN cellshift_admin.execute_owner_statement() END;

-- Runs statement as the expression of an index, because an index build is a security-restricted operation of the table's owner.
-- Unlike in a SECURITY DEFINER function, it cannot leave a setting, a cursor or a deferred trigger for the session's role.
-- A temporary table serves a whole transaction, so its locks do not grow with the number of calls. But it
-- prevents PREPARE TRANSACTION, and a security-restricted operation cannot create one.
CREATE OR REPLACE FUNCTION cellshift_admin.execute_as(role_oid regrole, statement text, uses_temporary_table boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    table_name text := CASE WHEN uses_temporary_table THEN 'pg_temp.cellshift_call_' || role_oid::oid::text
        ELSE 'cellshift_admin.call_' || replace(gen_random_uuid()::text, '-', '') END;
BEGIN
    PERFORM set_config('cellshift.pending_statement', statement, true);
    IF (SELECT rolsuper FROM pg_roles WHERE oid = role_oid) THEN
        EXECUTE statement;
    ELSIF to_regclass(table_name) IS NOT NULL THEN
        EXECUTE 'REINDEX TABLE ' || table_name;
    ELSE
        EXECUTE format(CASE WHEN uses_temporary_table THEN 'CREATE TEMPORARY TABLE %s USING heap ON COMMIT DROP' ELSE 'CREATE UNLOGGED TABLE %s USING heap' END
            || ' AS SELECT true AS is_pending; ALTER TABLE %1$s OWNER TO %2$s; CREATE INDEX ON %1$s (cellshift_admin.%3$s(is_pending))', table_name, role_oid,
            CASE WHEN pg_has_role(role_oid, cellshift_admin.get_role(), 'USAGE') THEN 'evaluate_row' ELSE 'evaluate_owner_row' END);
        -- A table that is created during an extension's script belongs to the extension, and only that script can drop it.
        IF NOT uses_temporary_table OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = to_regclass(table_name) AND deptype = 'e') THEN
            EXECUTE 'DROP TABLE ' || table_name;
        END IF;
    END IF;
END $$;

-- Gives the cell's role access to relations and their sequences, or to all relations if that is NULL. It becomes a member
-- of each owner that is not privileged, and is granted what it then lacks. Writes nothing if the privileges are current.
CREATE OR REPLACE FUNCTION cellshift_admin.grant_access(relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    cell_role regrole := cellshift_admin.get_role();
    statement text;
BEGIN
    IF relations IS NULL THEN
        relations := ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'S'));
    ELSE
        relations := relations || ARRAY(
            SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (relations) AND classid = 'pg_class'::regclass
            UNION SELECT refobjid FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
            WHERE adrelid = ANY (relations) AND refclassid = 'pg_class'::regclass);
    END IF;
    relations := ARRAY(
        SELECT oid FROM pg_class WHERE oid = ANY (relations) AND oid >= 16384 AND relpersistence <> 't' AND relkind IN ('r', 'p', 'm', 'S')
            AND relnamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('cellshift', 'cellshift_admin', 'information_schema'))
            AND (relkind = 'S' OR NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype = 'e' OFFSET 0)));
    FOR statement IN
        SELECT format('REVOKE %s FROM %s', roleid::regrole, cell_role) FROM pg_auth_members WHERE member = cell_role AND cellshift_admin.is_privileged(roleid)
        UNION ALL
        SELECT format('GRANT %I TO %s', rolname, cell_role) FROM pg_roles
        WHERE CASE WHEN oid IN (SELECT relowner FROM pg_class WHERE oid = ANY (relations)) AND rolname <> 'pg_database_owner' THEN
            NOT (pg_has_role(cell_role, oid, 'MEMBER') OR pg_has_role(oid, cell_role, 'MEMBER') OR cellshift_admin.is_privileged(oid)) END
    LOOP
        EXECUTE statement;
    END LOOP;
    FOR statement IN
        SELECT DISTINCT format('GRANT USAGE ON SCHEMA %s TO %s', relnamespace::regnamespace, cell_role)
        FROM pg_class WHERE oid = ANY (relations) AND NOT has_schema_privilege(cell_role, relnamespace, 'USAGE')
        UNION ALL
        SELECT format('GRANT %s ON %s TO %s', string_agg(privilege, ', '), oid::regclass, cell_role)
        FROM pg_class, unnest(CASE relkind WHEN 'S' THEN '{SELECT, UPDATE}' WHEN 'm' THEN '{SELECT}' ELSE '{SELECT, INSERT, UPDATE, DELETE, TRIGGER}' END::text[]) AS privilege
        WHERE oid = ANY (relations) AND NOT has_table_privilege(cell_role, oid, privilege) GROUP BY oid
        UNION ALL -- Only execute_as_owner needs this.
        SELECT DISTINCT 'GRANT EXECUTE ON FUNCTION cellshift_admin.evaluate_owner_row, cellshift_admin.execute_owner_statement TO ' || relowner::regrole::text FROM pg_class
        WHERE oid = ANY (relations) AND NOT pg_has_role(cell_role, relowner, 'USAGE') AND NOT has_function_privilege(relowner, 'cellshift_admin.evaluate_owner_row'::regproc, 'EXECUTE')
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Grants what the expressions and the key types of tables can need. Such a function runs with the caller's privileges only.
CREATE OR REPLACE FUNCTION cellshift_admin.grant_code_access() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    cell_role regrole := cellshift_admin.get_role();
    statement text;
BEGIN
    FOR statement IN
        WITH namespace AS (SELECT oid FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('cellshift', 'cellshift_admin', 'information_schema'))
        SELECT format('GRANT USAGE ON SCHEMA %s TO %s', oid::regnamespace, cell_role) FROM namespace
        WHERE NOT has_schema_privilege(cell_role, oid, 'USAGE') AND oid IN (SELECT typnamespace FROM pg_type WHERE typrelid = 0 AND typelem = 0
            UNION ALL SELECT pronamespace FROM pg_proc WHERE provolatile = 'i')
        UNION ALL
        SELECT format('GRANT EXECUTE ON ROUTINE %s TO %s', oid::regprocedure, cell_role) FROM pg_proc
        WHERE proacl IS NOT NULL AND pronamespace IN (TABLE namespace) AND NOT prosecdef AND NOT has_function_privilege(cell_role, oid, 'EXECUTE')
            AND (provolatile = 'i' OR prolang IN (SELECT oid FROM pg_language WHERE lanpltrusted))
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Grants what an administrator has revoked from PUBLIC in pg_catalog, such as pg_stat_activity, which the fence's triggers read.
CREATE OR REPLACE FUNCTION cellshift_admin.grant_catalog_access() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    checked_role regrole;
    missing_privilege text;
BEGIN
    FOREACH checked_role IN ARRAY array_remove(ARRAY[cellshift_admin.get_role(), to_regrole('@replication_role@')], NULL) LOOP
        FOR missing_privilege IN SELECT privilege FROM (@public_catalog_objects@) AS object WHERE NOT is_held LOOP
            EXECUTE format('GRANT %s TO %s', missing_privilege, checked_role);
        END LOOP;
    END LOOP;
END $$;

-- The event triggers call this instead of cellshift.update_fence and cellshift.offset_new_sequences, which the cell's role could redefine for a superuser's DDL.
CREATE OR REPLACE FUNCTION cellshift_admin.update_fence(relations oid[], can_add_sequences boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text := format('SELECT cellshift.reconcile_tables(%L);', relations);
BEGIN
    IF to_regproc('cellshift.reconcile_tables') IS NULL THEN
        RETURN;
    ELSIF can_add_sequences AND to_regproc('cellshift.offset_sequences') IS NOT NULL THEN
        statement := statement || format('SELECT cellshift.offset_sequences(%L)', relations);
    END IF;
    PERFORM cellshift_admin.grant_access(relations);
    PERFORM cellshift_admin.execute_as((SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'), statement, current_setting('max_prepared_transactions') = '0');
END $$;

-- Precedes a rewrite, during which the table's triggers cannot change.
CREATE OR REPLACE FUNCTION cellshift_admin.offset_sequences(relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift_admin.grant_access(relations);
    PERFORM cellshift_admin.execute_as((SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'),
        format('SELECT cellshift.offset_sequences(%L)', relations), current_setting('max_prepared_transactions') = '0');
END $$;

-- The cell's role can attach a trigger to the table that this writes, so the write must not run as a superuser.
CREATE OR REPLACE FUNCTION cellshift_admin.advance_catalog_version(change_level integer) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift_admin.execute_as((SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'), format('SELECT cellshift.advance_catalog_version(%s)', change_level));
END $$;

CREATE OR REPLACE FUNCTION cellshift_admin.lock_ddl_tenant(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift_admin.execute_as((SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'), format('SELECT cellshift.lock_ddl_tenant(%L)', tenant_key));
END $$;

CREATE OR REPLACE FUNCTION cellshift_admin.record_type_origins(type_oids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift_admin.execute_as((SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'), format('SELECT cellshift.record_type_origins(%L)', type_oids));
END $$;

-- Follows a REVOKE. The fence's triggers read parents as the cell's role, which can have had its access from PUBLIC or from an owner.
CREATE OR REPLACE FUNCTION cellshift_admin.restore_access() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    cell_role regrole := cellshift_admin.get_role();
BEGIN
    PERFORM cellshift_admin.grant_catalog_access();
    PERFORM cellshift_admin.grant_access(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p')
        AND NOT (has_table_privilege(cell_role, oid, 'SELECT') AND has_schema_privilege(cell_role, relnamespace, 'USAGE'))));
END $$;

-- Brings the privileges of the cell's role and the event triggers up to date.
CREATE OR REPLACE FUNCTION cellshift_admin.reconcile() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    PERFORM cellshift_admin.grant_access(NULL), cellshift_admin.grant_code_access(), cellshift_admin.grant_catalog_access();
    IF (SELECT count(*) < 3 FROM pg_event_trigger WHERE evtname IN ('cellshift_ddl_command_end', 'cellshift_sql_drop', 'cellshift_table_rewrite')
        AND evtenabled = 'A' AND evtfoid = 'cellshift_admin.handle_ddl'::regproc) OR NOT cellshift_admin.sees_all_ddl() THEN
        DROP EVENT TRIGGER IF EXISTS cellshift_zz_offset_new_sequences;
        PERFORM cellshift_admin.replace_event_triggers();
    ELSIF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_login') AND cellshift_admin.has_serializable_default() THEN
        DROP EVENT TRIGGER cellshift_login;
    END IF;
END $$;

-- Runs one of the commands that need the relation's owner, of which the cell's role may not be a member.
CREATE OR REPLACE FUNCTION cellshift_admin.execute_as_owner(relation regclass, command text, trigger_name name DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = on AS $$
DECLARE
    statement text := CASE
        WHEN command = 'LOCK SEQUENCE' THEN (SELECT format('ALTER SEQUENCE %s CACHE %s', relation, seqcache) FROM pg_sequence WHERE seqrelid = relation)
        WHEN command ~ '^(CACHE [0-9]+|MINVALUE -?[0-9]+ MAXVALUE -?[0-9]+ START -?[0-9]+( RESTART -?[0-9]+)?)$' THEN format('ALTER SEQUENCE %s %s', relation, command)
        WHEN starts_with(lower(trigger_name), 'cellshift_') IS NOT TRUE THEN NULL
        WHEN command = 'DROP TRIGGER' THEN format('DROP TRIGGER %I ON %s', trigger_name, relation)
        WHEN command IN ('ENABLE TRIGGER', 'ENABLE REPLICA TRIGGER', 'ENABLE ALWAYS TRIGGER') THEN format('ALTER TABLE %s %s %I', relation, command, trigger_name) END;
BEGIN
    -- If the role is absent, pg_restore also skips the revocation of this function from PUBLIC.
    IF cellshift_admin.get_role() IS NULL THEN
        RAISE EXCEPTION 'the cell''s role does not exist' USING ERRCODE = 'insufficient_privilege';
    -- The server itself makes a refresh a security-restricted operation.
    ELSIF command IN ('REFRESH MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW CONCURRENTLY') THEN
        EXECUTE format('%s %s', command, relation);
        RETURN;
    ELSIF statement IS NULL OR NOT has_table_privilege(cellshift_admin.get_role(), relation, 'UPDATE') THEN
        RAISE EXCEPTION 'command "%" is not allowed on %', command, relation USING ERRCODE = 'insufficient_privilege';
    END IF;
    PERFORM set_config('cellshift.is_installing', 'on', true);
    PERFORM cellshift_admin.execute_as((SELECT relowner FROM pg_class WHERE oid = relation), statement);
    PERFORM set_config('cellshift.is_installing', '', true);
END $$;

-- Drops one of Cellshift's slots of this database. The WAL budget must not depend on a free connection for the replication role.
CREATE OR REPLACE FUNCTION cellshift_admin.drop_slot(dropped_name name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
    WHERE slot_name = dropped_name AND database = current_database() AND starts_with(slot_name, 'cellshift_');
END $$;

-- Raises disk_full unless the volumes of tablespaces have room for byte_counts. Those and the WAL's must then keep a tenth of their size,
-- or 1 GiB, free. PostgreSQL does not report free space, so this runs df. The command has no input but numbers.
CREATE OR REPLACE FUNCTION cellshift_admin.check_free_space(tablespaces oid[], byte_counts bigint[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lc_messages = 'C' AS $$
DECLARE
    directories text;
    kilobyte_counts text;
    failure_detail text;
BEGIN
    SELECT string_agg(CASE WHEN spcname = 'pg_default' THEN 'base' ELSE 'pg_tblspc/' || oid::text || '/.' END, ' '), string_agg((byte_count / 1024)::text, ' ')
    INTO directories, kilobyte_counts FROM unnest(tablespaces, byte_counts) AS needed(oid, byte_count) JOIN pg_tablespace USING (oid) WHERE byte_count >= 0;
    EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L', format($sh$df -Pk pg_wal/. %s | awk -v counts='0 %s' '
        BEGIN { split(counts, needed) }
        NR > 1 { total[$6] += needed[NR - 1]; if ($4 - total[$6] < ($2 / 10 < 1048576 ? $2 / 10 : 1048576)) is_full = 1 }
        END { exit (NR < 2 ? 1 : is_full ? 28 : 0) }'$sh$, directories, kilobyte_counts));
EXCEPTION WHEN external_routine_exception THEN
    GET STACKED DIAGNOSTICS failure_detail = PG_EXCEPTION_DETAIL;
    IF failure_detail LIKE '%exit code 28' THEN
        RAISE disk_full USING MESSAGE = format('a volume lacks the space for %s of rows and a margin of a tenth of its size, at most 1 GiB',
            (SELECT pg_size_pretty(sum(byte_count)) FROM unnest(byte_counts) AS byte_count));
    END IF;
    RAISE feature_not_supported USING MESSAGE = 'the server cannot run df and awk', DETAIL = failure_detail;
END $$;

-- ALTER DEFAULT PRIVILEGES can have granted the functions to other roles.
DO $$
DECLARE
    grantees text := (SELECT concat('PUBLIC', string_agg(DISTINCT ', ' || grantee::regrole::text, '')) FROM (
        SELECT proacl, proowner FROM pg_proc WHERE pronamespace = 'cellshift_admin'::regnamespace
        UNION ALL SELECT nspacl, nspowner FROM pg_namespace WHERE nspname = 'cellshift_admin') AS object(acl, owner), aclexplode(acl) WHERE grantee NOT IN (0, owner));
BEGIN
    EXECUTE format('REVOKE ALL ON SCHEMA cellshift_admin FROM %1$s; REVOKE ALL ON ALL FUNCTIONS IN SCHEMA cellshift_admin FROM %1$s;
        GRANT USAGE ON SCHEMA cellshift_admin TO PUBLIC;
        GRANT EXECUTE ON FUNCTION cellshift_admin.evaluate_row, cellshift_admin.execute_pending_statement TO %2$s;
        GRANT EXECUTE ON FUNCTION cellshift_admin.reconcile, cellshift_admin.check_free_space, cellshift_admin.drop_slot, cellshift_admin.execute_as_owner TO %2$s', grantees, cellshift_admin.get_role());
    -- `cell prepare` creates this function.
    IF to_regproc('cellshift_admin.flush_file_system') IS NOT NULL THEN
        EXECUTE format('GRANT EXECUTE ON FUNCTION cellshift_admin.flush_file_system TO %s', cellshift_admin.get_role());
    END IF;
END $$;
