-- Opens, closes and checks the scopes of ../../global_scope.sql.

-- Replaces the scope of the calling trigger's depth. A NULL scope admits nothing.
CREATE OR REPLACE FUNCTION cellshift.open_trigger_scope(scope text) RETURNS void
LANGUAGE sql AS $$ SELECT set_config('cellshift.trigger_scopes', (cellshift.get_trigger_scopes() || jsonb_build_object(pg_trigger_depth(), scope))::text, true) $$;

CREATE OR REPLACE FUNCTION cellshift.close_trigger_scope() RETURNS text
LANGUAGE sql RETURN set_config('cellshift.trigger_scopes', (cellshift.get_trigger_scopes() - pg_trigger_depth()::text)::text, true);

-- The tables whose rows belong to tenants.
CREATE OR REPLACE FUNCTION cellshift.list_tenants_tables() RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$ SELECT relation FROM cellshift.fenced_table WHERE NOT definition ?| '{is_local, is_reference}' $$;

-- Rises with each scan of a tenants' table or its indexes in this session, also one that finds no row, and with each insertion. No rollback lowers those counts.
-- The locks show a statement whose plan has not reached that table, as when the other side of a join is empty.
CREATE OR REPLACE FUNCTION cellshift.count_tenant_accesses() RETURNS bigint
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    relations oid[];
BEGIN
    IF (current_setting('cellshift.tenant_relations', true) <> '') IS NOT TRUE THEN
        PERFORM set_config('cellshift.tenant_relations', ARRAY(
            WITH members AS (SELECT cellshift.list_members(root)::oid FROM cellshift.list_tenants_tables() AS root)
            TABLE members UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE members))::text, true);
    END IF;
    relations := current_setting('cellshift.tenant_relations');
    RETURN (SELECT coalesce(sum(pg_stat_get_xact_numscans(relation) + pg_stat_get_xact_tuples_inserted(relation)), 0) FROM unnest(relations) AS relation)
        + (SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND relation = ANY (relations));
END $$;

-- Replica: refuses a migration's statement that has read a tenants' table to find its first row of root. The home's run cannot repeat
-- such a write, and the home's rows replace it. Later rows are not checked, because the triggers of the first one can use tenants' tables.
CREATE OR REPLACE FUNCTION cellshift.check_migrated_write(root regclass, trigger_level text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    opened_scope text := current_setting('cellshift.migrated_statement', true);
BEGIN
    IF current_setting('cellshift.discard_replica_writes', true) = 'on' THEN
        RETURN;
    ELSIF trigger_level = 'STATEMENT' THEN
        opened_scope := set_config('cellshift.migrated_statement', cellshift.format_global_scope(root), true);
        -- For record_migrated_write. DDL and writes scan a table too, but only a query takes this lock.
        PERFORM set_config('cellshift.follows_tenant_access', 'on', false)
        WHERE current_setting('cellshift.follows_tenant_access', true) IS DISTINCT FROM 'on' AND split_part(opened_scope, ' ', 3) <> '0' AND EXISTS (
            SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessShareLock' AND relation IN (SELECT cellshift.list_tenants_tables()::oid));
    ELSIF split_part(opened_scope, ' ', 2) = root::oid::text THEN
        IF opened_scope <> cellshift.format_global_scope(root) THEN
            RAISE EXCEPTION 'this migration derives a write of global table % from tenants'' rows, which the home lacks, so the write would be lost', root USING
                ERRCODE = 'object_not_in_prerequisite_state',
                HINT = 'Do that in a job instead, which reads each tenant on its own connection and writes on the home''s. '
                    'If the home''s run alone gives the right rows, add -c cellshift.discard_replica_writes=on to PGOPTIONS.';
        END IF;
        PERFORM set_config('cellshift.migrated_statement', '', true);
    END IF;
END $$;

-- The scope of a deleted row of relation, which is a global table or its partition.
CREATE OR REPLACE FUNCTION cellshift.format_global_scope(relation oid) RETURNS text
LANGUAGE sql RETURN concat_ws(' ', 'global', coalesce(pg_partition_root(relation)::oid, relation), cellshift.count_tenant_accesses());

-- Follows the application's triggers of a deleted global row. Until its first use of a tenants' table, a trigger does the same wherever
-- the tenants are. So one that has used none has missed no tenant, whatever its language and however it computes its statements.
CREATE OR REPLACE FUNCTION cellshift.check_global_scope(relation oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    opened_scope text := cellshift.get_trigger_scopes() ->> pg_trigger_depth()::text;
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE EXCEPTION 'rows of global table % cannot be deleted while track_counts is off, because it has a DELETE trigger', relation::regclass USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF opened_scope <> cellshift.format_global_scope(relation) THEN
        PERFORM cellshift.refuse_global_scope(opened_scope);
    END IF;
END $$;

-- The relations that the statements in source write. events has the bits of tgtype: insert 4, delete 8 and update 16.
CREATE OR REPLACE FUNCTION cellshift.parse_writes(source text) RETURNS TABLE (schema_name name, relation_name name, events integer)
LANGUAGE sql STABLE ROWS 10 AS $$
    SELECT coalesce(parts[2], lower(parts[3]))::name, coalesce(parts[4], lower(parts[5]))::name,
        CASE lower(left(parts[1], 1)) WHEN 'u' THEN 16 WHEN 'd' THEN 8 WHEN 'm' THEN 28 ELSE CASE WHEN source COLLATE "default" ~* E'\\mdo\\s+update\\M' THEN 20 ELSE 4 END END
    FROM regexp_matches(source COLLATE "default",
        E'\\m(update|delete\\s+from|(?:insert|merge)\\s+into)\\M[\\s(]*(?:only\\s+)?(?:(?:"([^"]+)"|(\\w+))[.])?(?:"([^"]+)"|(\\w+)\\M)', 'gi') AS parts
$$;

CREATE OR REPLACE FUNCTION cellshift.parse_written_names(source text) RETURNS SETOF name
LANGUAGE sql STABLE ROWS 10 AS $$ SELECT relation_name FROM cellshift.parse_writes(source) $$;

-- The source of a function and of those that it calls, also as triggers that inherit its scope, without line comments.
CREATE OR REPLACE FUNCTION cellshift.list_called_sources(function_oid oid) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE called(source) AS (
        SELECT prosrc FROM pg_proc WHERE oid = function_oid
        UNION
        SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM called, LATERAL (
            SELECT named.oid FROM regexp_matches(source, E'(?:"([^"]+)"|(\\w+))\\s*[(]', 'g') AS parts,
                LATERAL (SELECT oid FROM pg_proc WHERE proname = coalesce(parts[1], lower(parts[2]))::name OFFSET 0) AS named
            UNION SELECT tgfoid FROM cellshift.parse_written_names(source) AS table_name, LATERAL (SELECT tgfoid FROM pg_class JOIN pg_trigger ON tgrelid = pg_class.oid
                WHERE relname = table_name AND (relkind = 'v' OR tgtype & 28 = 4
                    AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = pg_class.oid AND NOT definition ? 'is_local')) OFFSET 0) AS triggers
        ) AS callee(callee_oid), LATERAL (SELECT oid, prosrc FROM pg_proc WHERE oid = callee_oid AND pronamespace <> ALL ('{pg_catalog, cellshift}'::regnamespace[]) OFFSET 0) AS functions
    )
    SELECT regexp_replace(source COLLATE "default", E'--[^\n]*', '', 'g') FROM called;
END $$;

-- True if the source of a function, or of one that it calls, writes a tenants' table or a view of one, or computes a statement.
CREATE OR REPLACE FUNCTION cellshift.can_write_tenants_table(function_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE sources AS (SELECT source FROM cellshift.list_called_sources(function_oid) AS source),
        written(relation_name) AS (
            SELECT cellshift.parse_written_names(source) COLLATE "C" FROM sources
            UNION SELECT base.relname FROM written, LATERAL (
                SELECT used.relname FROM pg_class AS view_class JOIN pg_rewrite ON ev_class = view_class.oid
                JOIN pg_depend ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, pg_rewrite.oid, 'pg_class'::regclass) JOIN pg_class AS used ON used.oid = refobjid
                WHERE view_class.relname = relation_name OFFSET 0) AS base)
        SELECT FROM written JOIN pg_class ON relname = relation_name WHERE oid IN (SELECT cellshift.list_tenants_tables())
        UNION ALL SELECT FROM sources WHERE source ~* E'\\mexecute\\M');
END $$;

-- The application's triggers that a global deletion can fire on the named tables, except those that claim to handle it.
-- The bits of tgtype are delete 8 and update 16.
CREATE OR REPLACE FUNCTION cellshift.list_deletion_triggers(deleted_tables text[], updated_tables text[]) RETURNS SETOF oid
LANGUAGE plpgsql STABLE SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY SELECT trigger_oid
    FROM (SELECT to_regclass(unnest(deleted_tables)), 8 UNION ALL SELECT to_regclass(unnest(updated_tables)), 16) AS reached(table_oid, event),
        cellshift.list_application_triggers(table_oid, event, NULL) AS trigger_oid
    WHERE NOT cellshift.admits_global_deletions(trigger_oid);
END $$;

-- Home: judges by their source the triggers of a deletion from root that check_global_scope does not observe. Those are the triggers of the local tables that
-- its actions reach, whose rows the home cannot see, and those of root that are deferrable, or so new that no scope encloses them.
-- deleted_tables and updated_tables have the quoted names of those local tables.
CREATE OR REPLACE FUNCTION cellshift.check_unobserved_triggers(root regclass, deleted_tables text[], updated_tables text[]) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    candidate record;
BEGIN
    FOR candidate IN
        SELECT tgname, tgrelid::regclass AS relation, tgfoid
        FROM cellshift.list_deletion_triggers(cellshift.quote_table(root) || deleted_tables, updated_tables) AS trigger_oid,
            LATERAL (SELECT * FROM pg_trigger WHERE oid = trigger_oid OFFSET 0) AS triggers
        -- A trigger is between an opening and a closing one if an odd number of them precede it. The bits of tgtype are row 1 and before 2.
        WHERE tgdeferrable OR (SELECT count(*) % 2 = 0 FROM pg_trigger AS enclosing WHERE enclosing.tgrelid = triggers.tgrelid AND enclosing.tgtype & 3 = triggers.tgtype & 3
            AND enclosing.tgenabled = 'O' AND enclosing.tgname < triggers.tgname AND strpos(enclosing.tgname, 'ellshift_global_access_') > 0)
    LOOP
        IF cellshift.can_write_tenants_table(candidate.tgfoid) THEN
            RAISE EXCEPTION 'rows of global table % cannot be deleted, because trigger % on % can write a tenants'' table, from a row that does not move with a tenant',
                root, candidate.tgname, candidate.relation USING ERRCODE = 'object_not_in_prerequisite_state',
                HINT = 'Move that write to a trigger of the tenant''s own rows, or give a local table an ownership rule in the tenancy file. '
                    'Or let the trigger read current_setting(''cellshift.deletes_global_rows'', true), and write no tenants'' table while that is ''on''.';
        END IF;
    END LOOP;
END $$;

-- Home: refuses a deletion from root if a trigger of a tenants' table can write one, and does not run for a row of one known tenant. The fence
-- would refuse its write of a copy, and so stop a replica. child_tables has those of the reached tables whose rows can lose their parent first.
CREATE OR REPLACE FUNCTION cellshift.check_unattributed_triggers(root regclass, deleted_tables text[], updated_tables text[], child_tables text[]) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    candidate record;
BEGIN
    FOR candidate IN
        SELECT tgname, tgrelid::regclass AS relation, tgfoid
        FROM cellshift.list_deletion_triggers(deleted_tables, updated_tables) AS trigger_oid, LATERAL (SELECT * FROM pg_trigger WHERE oid = trigger_oid OFFSET 0) AS triggers
        -- The bits of tgtype are row 1 and before 2.
        WHERE tgtype & 1 = 0 OR tgoldtable IS NOT NULL OR tgnewtable IS NOT NULL
            OR (tgtype & 2 <> 0 OR tgdeferrable) AND coalesce(pg_partition_root(tgrelid), tgrelid) IN (SELECT to_regclass(unnest(child_tables)))
    LOOP
        IF cellshift.can_write_tenants_table(candidate.tgfoid) THEN
            RAISE EXCEPTION 'rows of global table % cannot be deleted, because trigger % on % can write a tenants'' table, and does not run for one known tenant',
                root, candidate.tgname, candidate.relation USING ERRCODE = 'object_not_in_prerequisite_state',
                DETAIL = 'A statement or a transition table has the rows of several tenants, and a BEFORE or deferrable trigger cannot see its row''s deleted parent.',
                HINT = 'Replace it with an AFTER ... FOR EACH ROW trigger that is not deferrable and has no transition table, with `cellshift migrate`. '
                    'Or let the trigger read current_setting(''cellshift.deletes_global_rows'', true), and write no tenants'' table while that is ''on''.';
        END IF;
    END LOOP;
END $$;
