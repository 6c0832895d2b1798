-- Every cell repeats the deletion of a referenced global row. It reaches a tenant's rows only through foreign key actions, and through the
-- triggers of the rows that those change. So what it does to a tenant depends only on that tenant's rows, wherever they are.
--
-- Package global puts one trigger before the application's and one after them. They record a scope for their trigger depth:
--
--   global OID COUNT  A deleted row of that global table, with the result of count_tenant_accesses. Its triggers may not use a tenants' table.
--   tenant KEY        A row of that tenant. Its triggers may write that tenant's fenced copy, because the tenant's owner runs them too.
--   none              A row without a known tenant, or a statement, whose rows can be those of several. Its triggers may write no fenced copy.
--
-- A statement that a row's trigger runs has that row's scope.
-- cellshift.trigger_scopes is a JSON object from a depth to its scope.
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
            -- The bits of tgtype are delete 8 and update 16.
            AND (tgtype & 24 <> 0 AND NOT is_installed OR coalesce(pg_partition_root(tgrelid), tgrelid) IN (SELECT relation FROM cellshift.global_table))) THEN scope_depth END;
END $$;

CREATE OR REPLACE FUNCTION cellshift.get_writer_scope() RETURNS text
LANGUAGE sql RETURN cellshift.get_trigger_scopes() ->> cellshift.find_scope_depth()::text;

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
    END IF;
    RETURN scope COLLATE "C" = 'tenant ' || tenant_key;
END $$;

-- Raises if scope is a global row's.
CREATE OR REPLACE FUNCTION cellshift.refuse_global_scope(scope text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    root regclass := substring(scope COLLATE "C" FROM '^global ([0-9]+)')::oid;
BEGIN
    IF root IS NOT NULL THEN
        -- No handler for OTHERS may hide this.
        RAISE EXCEPTION 'rows of global table % cannot be deleted, because one of its triggers reads or writes a tenants'' table, whose rows are on several cells', root USING
            ERRCODE = coalesce(nullif(cellshift.select_refusal_code(), '40001'), 'object_not_in_prerequisite_state'),
            DETAIL = 'Its DELETE triggers are: ' || (SELECT string_agg(quote_ident(tgname), ', ' ORDER BY tgname) FROM cellshift.list_members(root) AS member
                JOIN pg_trigger ON tgrelid = member JOIN pg_proc ON pg_proc.oid = tgfoid
                WHERE tgtype & 8 <> 0 AND tgparentid = 0 AND NOT tgisinternal AND pronamespace <> 'cellshift'::regnamespace) || '.',
            HINT = 'Give the tenants'' table a foreign key with ON DELETE CASCADE or SET NULL, and move that work to a trigger of its own rows. '
                'Or do it for each tenant before the deletion, or mark the row as inactive instead.';
    END IF;
END $$;
