-- Every cell runs the deletion of a referenced global row, with the application's triggers. Such a trigger may write a tenant's fenced copy only
-- if the tenant's owner makes the same write: the trigger is one of the deleted row, or of a row of that copy. The owner lacks any other row.
--
-- Package global puts one trigger before the application's and one after them. They record a scope for their trigger depth:
--
--   global       A deleted global row.
--   tentative    A global row whose deletion a BEFORE trigger can still skip.
--   tenant KEY   A row of that tenant.
--   changed      A statement on an owned table, or a row whose parent is gone. It stands for each copy that the transaction has changed.
--   any          The same on a replica, where the fence can see the copy's rows only after this trigger, and a refusal would stop the replica.
--
-- cellshift.trigger_scopes is a JSON object from a depth to its scope, and from the negated depth to a tenant whose copy a tentative scope has written.
CREATE OR REPLACE FUNCTION cellshift.get_trigger_scopes() RETURNS jsonb
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('cellshift.trigger_scopes', true), ''), '{}')::jsonb;

-- The depth whose scope applies to the statement that has fired the calling trigger, or NULL. A trigger of a view, or of an insertion
-- into a local table, gets its row from its caller, and therefore has the caller's scope. Any other without a scope has none.
CREATE OR REPLACE FUNCTION cellshift.find_scope_depth() RETURNS integer
LANGUAGE plpgsql AS $$
DECLARE
    scope_depth integer := pg_trigger_depth() - 1;
    call_stack text;
BEGIN
    WHILE scope_depth > 0 AND cellshift.get_trigger_scopes() ->> scope_depth::text IS NULL LOOP
        scope_depth := scope_depth - 1;
    END LOOP;
    IF scope_depth <= 0 THEN
        RETURN NULL;
    ELSIF scope_depth = pg_trigger_depth() - 1 THEN
        RETURN scope_depth;
    END IF;
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    RETURN CASE WHEN NOT EXISTS (
        SELECT FROM pg_proc JOIN pg_trigger ON tgfoid = pg_proc.oid JOIN pg_class ON pg_class.oid = tgrelid,
            LATERAL (SELECT EXISTS (SELECT FROM pg_trigger AS opening WHERE opening.tgrelid = pg_class.oid AND starts_with(opening.tgname, '!cellshift_global_'))) AS scope(is_installed)
        WHERE pronamespace <> ALL ('{pg_catalog, cellshift}'::regnamespace[]) AND relkind <> 'v'
            AND (strpos(call_stack, proname || '(') > 0 OR strpos(call_stack, proname || '"') > 0)
            -- The bits of tgtype are insert 4, delete 8 and update 16.
            AND CASE WHEN coalesce(pg_partition_root(tgrelid), tgrelid) IN (SELECT relation FROM cellshift.global_table) THEN tgtype & 20 <> 0 OR NOT is_installed
                ELSE tgtype & 24 <> 0 AND NOT is_installed END) THEN scope_depth END;
END $$;

CREATE OR REPLACE FUNCTION cellshift.get_writer_scope() RETURNS text
LANGUAGE sql RETURN cellshift.get_trigger_scopes() ->> cellshift.find_scope_depth()::text;

-- Replaces the scope of the calling trigger's depth. A NULL scope admits nothing. A tentative one that was never closed has skipped its deletion.
CREATE OR REPLACE FUNCTION cellshift.open_trigger_scope(scope text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    scopes jsonb := cellshift.get_trigger_scopes();
    written_tenant text := scopes ->> (-pg_trigger_depth())::text;
BEGIN
    IF written_tenant IS NOT NULL THEN
        PERFORM cellshift.raise_refusal(written_tenant, cellshift.get_state(written_tenant));
    END IF;
    PERFORM set_config('cellshift.trigger_scopes', (scopes || jsonb_build_object(pg_trigger_depth(), scope))::text, true);
END $$;

CREATE OR REPLACE FUNCTION cellshift.close_trigger_scope() RETURNS text
LANGUAGE sql RETURN set_config('cellshift.trigger_scopes', (cellshift.get_trigger_scopes() - ARRAY[pg_trigger_depth(), -pg_trigger_depth()]::text[])::text, true);

-- True if the tenant's owner also makes the write that has fired the calling trigger.
CREATE OR REPLACE FUNCTION cellshift.admit_repeated_write(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    scope text := cellshift.get_writer_scope();
BEGIN
    IF pg_trigger_depth() <= 1 OR current_setting('session_replication_role') = 'replica' THEN
        -- A referential action, which admit_cascade recognizes on the home, or a global table's trigger that fires on every replica.
        RETURN cellshift.is_global_replicator();
    ELSIF scope IS NULL OR NOT EXISTS (TABLE cellshift.global_state) THEN
        RETURN false;
    ELSIF NOT cellshift.is_global_replicator() AND cellshift.has_dynamic_deletion_trigger() THEN
        RETURN false;
    ELSIF scope = 'tentative' THEN
        PERFORM set_config('cellshift.trigger_scopes', (cellshift.get_trigger_scopes() || jsonb_build_object(-cellshift.find_scope_depth(), tenant_key))::text, true);
    ELSIF scope = 'changed' THEN
        RETURN EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = tenant_key COLLATE "C"
            AND CASE WHEN age(xmin) <= 0 THEN pg_xact_status(cellshift.widen_xid(xmin)) = 'in progress' END);
    END IF;
    RETURN scope COLLATE "C" IN ('global', 'tentative', 'any', 'tenant ' || tenant_key);
END $$;

-- The relations that the statements in source read or write. An UPDATE or DELETE also reads its target if the source uses its result.
CREATE OR REPLACE FUNCTION cellshift.parse_table_names(source text) RETURNS TABLE (table_name name, is_written boolean)
LANGUAGE plpgsql STABLE ROWS 10 AS $$
DECLARE
    name_pattern CONSTANT text := E'[\\s(]*(?:only\\s+)?(?:(?:"[^"]+"|\\w+)[.])?(?:"([^"]+)"|(\\w+)\\M)';
    code text COLLATE "default" := source;
BEGIN
    RETURN QUERY SELECT coalesce(parts[1], lower(parts[2]))::name, is_target FROM (
        SELECT regexp_matches(code, E'\\m(?:update|delete\\s+from|(?:insert|merge)\\s+into)\\M' || name_pattern, 'gi'), true
        UNION ALL SELECT regexp_matches(code, E'\\m(?:update|delete\\s+from)\\M' || name_pattern || E'(?=[^;]*\\mreturning\\M|[^;]*;[^;]*\\m(?:found|row_count)\\M)', 'gi'), false
        UNION ALL SELECT regexp_matches(code, E'\\m(?:(?<!delete\\s+)from|join|using|table)\\M' || name_pattern, 'gi'), false
        UNION ALL SELECT regexp_matches(substring(clause FROM E'(?i)\\m(?:from|using)\\M.*'), ',' || name_pattern, 'gi'), false
        FROM regexp_split_to_table(code, E';|\\m(select|where|group|order|returning|into|loop|then|set)\\M', 'i') AS clause
    ) AS matches(parts, is_target);
END $$;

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
            UNION SELECT tgfoid FROM cellshift.parse_table_names(source), LATERAL (SELECT tgfoid FROM pg_class JOIN pg_trigger ON tgrelid = pg_class.oid
                WHERE relname = table_name AND (relkind = 'v' OR tgtype & 28 = 4
                    AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = pg_class.oid AND NOT definition ? 'is_local')) OFFSET 0) AS triggers WHERE is_written
        ) AS callee(callee_oid), LATERAL (SELECT oid, prosrc FROM pg_proc WHERE oid = callee_oid AND pronamespace <> ALL ('{pg_catalog, cellshift}'::regnamespace[]) OFFSET 0) AS functions
    )
    SELECT regexp_replace(source COLLATE "default", E'--[^\n]*', '', 'g') FROM called;
END $$;

-- True if the source of a global table's deletion trigger, or of a function that it calls, matches pattern.
CREATE OR REPLACE FUNCTION cellshift.matches_deletion_trigger(pattern text) RETURNS boolean
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM cellshift.global_table, cellshift.list_members(relation) AS member,
            LATERAL (SELECT tgfoid FROM pg_trigger WHERE tgrelid = member AND tgtype & 8 <> 0 AND NOT tgisinternal
                AND (SELECT pronamespace <> 'cellshift'::regnamespace FROM pg_proc WHERE pg_proc.oid = tgfoid) OFFSET 0) AS triggers,
            cellshift.list_called_sources(tgfoid) AS source
        WHERE source ~* pattern);
END $$;

-- True if check_global_deletion_writes cannot see all that a deletion's trigger reads. The setting keeps the answer for the transaction.
CREATE OR REPLACE FUNCTION cellshift.has_dynamic_deletion_trigger() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN coalesce(nullif(current_setting('cellshift.has_dynamic_deletion_trigger', true), ''),
        set_config('cellshift.has_dynamic_deletion_trigger', cellshift.matches_deletion_trigger(
            -- The statement is no literal, can read a table or call a computed name, includes other text, or has a result that is used.
            E'\\mexecute\\M((?!\\s*(format\\s*[(]\\s*)?(''|[$]\\D))|.*(\\m(from|join|using|table|returning|found|row_count)\\M|%[-*$0-9]*(s|I\\s*[(])|[|][|]))')::text, true));
END $$;

-- False if a global table's deletion trigger may depend on the result of its own write. An exempt copy then takes those writes, and is verified again.
-- The setting keeps the answer for the transaction. The replicator assigns it after a failure.
CREATE OR REPLACE FUNCTION cellshift.can_skip_trigger_writes() RETURNS boolean
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
    RETURN coalesce(nullif(current_setting('cellshift.skips_trigger_writes', true), ''), set_config('cellshift.skips_trigger_writes',
        (NOT cellshift.matches_deletion_trigger(E'\\m(returning|found|row_count|strict|currval|lastval|while|exit)\\M')
            AND NOT cellshift.has_dynamic_deletion_trigger())::text, true));
END $$;

-- The names of the tables that a function, or one that it calls, reads or writes, as far as their source shows.
CREATE OR REPLACE FUNCTION cellshift.list_named_tables(function_oid oid) RETURNS TABLE (table_name name, is_written boolean)
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE named(relation_name, is_target) AS (
        SELECT parsed.* FROM cellshift.list_called_sources(function_oid) AS source, cellshift.parse_table_names(source) AS parsed
        UNION
        -- A view stands for its tables.
        SELECT base.relname, is_target FROM named, LATERAL (
            SELECT used.relname FROM pg_class AS view_class JOIN pg_rewrite ON ev_class = view_class.oid
            JOIN pg_depend ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, pg_rewrite.oid, 'pg_class'::regclass) JOIN pg_class AS used ON used.oid = refobjid
            WHERE view_class.relname = relation_name OFFSET 0) AS base
    ) TABLE named;
END $$;

-- The application's tables, without their partitions. One without a rule counts as local.
CREATE OR REPLACE VIEW cellshift.application_table AS
SELECT oid, relname, NOT EXISTS (SELECT FROM cellshift.global_table WHERE relation = oid)
    AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = oid AND NOT definition ? 'is_local') AS is_local
FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT relispartition
    AND relnamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'cellshift'));

-- Home: refuses a deletion from root whose triggers derive a write of a tenants' table from a local row. That row stays on its cell when the tenant moves.
-- deleted_tables and updated_tables have the quoted names of the local tables that the referential actions reach.
-- scanned_names count as read by each trigger with an EXECUTE.
DROP FUNCTION IF EXISTS cellshift.check_global_deletion_writes(regclass, text[], text[]);
CREATE OR REPLACE FUNCTION cellshift.check_global_deletion_writes(root regclass, deleted_tables text[], updated_tables text[], scanned_names name[] DEFAULT '{}') RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    candidate record;
BEGIN
    FOR candidate IN
        SELECT tgname, tgrelid::regclass AS relation, table_oid = root AS is_global, named.*
        FROM (SELECT root::oid, 8 UNION ALL SELECT to_regclass(unnest(deleted_tables)), 8 UNION ALL SELECT to_regclass(unnest(updated_tables)), 16) AS reached(table_oid, event),
            cellshift.list_members(table_oid) AS member,
            LATERAL (SELECT * FROM pg_trigger WHERE tgrelid = member AND tgtype & event <> 0 AND tgenabled IN ('O', 'A') AND NOT tgisinternal AND tgparentid = 0 OFFSET 0) AS triggers,
            LATERAL (SELECT oid FROM pg_proc WHERE oid = tgfoid AND pronamespace <> 'cellshift'::regnamespace
                AND strpos(prosrc || pg_get_triggerdef(triggers.oid), 'cellshift.deletes_global_rows') = 0 OFFSET 0) AS functions,
            LATERAL (SELECT array_agg(table_name) FILTER (WHERE is_written), array_agg(table_name) FILTER (WHERE NOT is_written)
                || (SELECT scanned_names FROM cellshift.list_called_sources(functions.oid) AS source WHERE scanned_names <> '{}' AND source ~* E'\\mexecute\\M' LIMIT 1)
                FROM cellshift.list_named_tables(functions.oid)) AS named(written_names, read_names)
    LOOP
        CONTINUE WHEN NOT EXISTS (SELECT FROM pg_class JOIN cellshift.fenced_table ON relation = oid
            WHERE relname = ANY (candidate.written_names) AND NOT definition ?| '{is_local, is_reference}');
        CONTINUE WHEN candidate.is_global AND NOT EXISTS (
            SELECT FROM cellshift.application_table WHERE relname = ANY (candidate.read_names) GROUP BY relname HAVING bool_and(is_local));
        RAISE EXCEPTION 'rows of global table % cannot be deleted, because trigger % on % writes tenants'' rows from local rows, which do not move with a tenant',
            root, candidate.tgname, candidate.relation USING ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'Give the local table an ownership rule in the tenancy file. Or let the trigger omit that write while '
                'current_setting(''cellshift.deletes_global_rows'', true) is ''on''.';
    END LOOP;
END $$;

-- The session's number of scans of each local table, by its OID. It is NULL unless this is the home, and a deletion's trigger can compute a table's name.
-- It omits the tables that a trigger of a global deletion or a referential action reads by name, because a scan does not show which trigger has made it.
CREATE OR REPLACE FUNCTION cellshift.count_local_scans() RETURNS jsonb
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
    IF cellshift.is_global_replicator() OR NOT EXISTS (SELECT FROM cellshift.global_state WHERE is_home) THEN
        RETURN NULL;
    ELSIF NOT cellshift.has_dynamic_deletion_trigger() THEN
        RETURN NULL;
    ELSIF (current_setting('cellshift.local_relations', true) <> '') IS NOT TRUE THEN
        -- The setting maps each partition and index to its table.
        PERFORM set_config('cellshift.local_relations', coalesce(jsonb_object_agg(scanned.relation, root.oid), '{}')::text, true)
        FROM cellshift.application_table AS root, cellshift.list_members(root.oid) AS member,
            LATERAL (SELECT member::oid UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid = member) AS scanned(relation)
        WHERE is_local AND relname <> ALL (ARRAY(
            SELECT table_name FROM (SELECT DISTINCT tgfoid FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
                WHERE NOT tgisinternal AND pronamespace <> 'cellshift'::regnamespace
                    AND (tgtype & 8 <> 0 AND coalesce(pg_partition_root(tgrelid), tgrelid) IN (SELECT global_table.relation FROM cellshift.global_table)
                        OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = tgrelid AND tgtype & CASE confdeltype WHEN 'c' THEN 8 WHEN 'n' THEN 16 END <> 0))
            ) AS triggers, cellshift.list_named_tables(tgfoid)
            WHERE NOT is_written));
    END IF;
    RETURN (SELECT jsonb_object_agg(root, scan_count) FROM (
        SELECT value, sum(pg_stat_get_xact_numscans(key::oid)) FROM json_each_text(current_setting('cellshift.local_relations')::json) GROUP BY value) AS counts(root, scan_count));
END $$;

-- Precedes the application's triggers of a deleted global row.
CREATE OR REPLACE FUNCTION cellshift.save_local_scans() RETURNS text
LANGUAGE sql RETURN set_config('cellshift.local_scans', coalesce(cellshift.count_local_scans()::text, ''), true);

-- Follows them, and repeats check_global_deletion_writes with the local tables that they have scanned. The scan of a write or a foreign key takes a stronger lock.
CREATE OR REPLACE FUNCTION cellshift.check_local_scans(root regclass) RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    saved_counts jsonb := nullif(current_setting('cellshift.local_scans', true), '');
    scanned_names name[];
BEGIN
    SELECT array_agg((SELECT relname FROM pg_class WHERE oid = key::oid)) INTO scanned_names FROM jsonb_each(cellshift.count_local_scans())
    WHERE CASE WHEN value > saved_counts -> key THEN (SELECT bool_and(mode = 'AccessShareLock') FROM pg_locks WHERE pid = pg_backend_pid() AND relation = key::oid) END;
    IF scanned_names IS NOT NULL THEN
        PERFORM cellshift.check_global_deletion_writes(root, '{}', '{}', scanned_names);
    END IF;
END $$;
