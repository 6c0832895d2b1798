-- A tenant can insert a shared row, and reference it only after a move. So the fence records the creator
-- of every shared and immutable row, also while no tenant moves, and a move takes those rows along.
-- It does the same for a row whose owner columns are NULL, which blocks the moves of its creator, and no other tenant's.

-- Makes a freeze wait for the transaction, whose row is then either copied or refused. Returns true if the tenant is exporting.
CREATE OR REPLACE FUNCTION cellshift.lock_creator(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    current_state text := CASE WHEN cellshift.has_assignments() THEN cellshift.lock_tenant(tenant_key) ELSE 'active' END;
BEGIN
    IF current_state NOT IN ('active', 'exporting') THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
    END IF;
    RETURN current_state = 'exporting';
END $$;

-- Records a creator, and returns the result of lock_creator.
CREATE OR REPLACE FUNCTION cellshift.add_creator(root oid, row_key text[], tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    is_exporting boolean := cellshift.lock_creator(tenant_key);
BEGIN
    INSERT INTO cellshift.row_creator (relation, key, tenant) VALUES (root, row_key, tenant_key);
    RETURN is_exporting;
END $$;

-- Must precede an insertion into pending_creator. It overrides the application's SET CONSTRAINTS.
CREATE OR REPLACE FUNCTION cellshift.defer_creator_check() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.can_defer_triggers() THEN
        SET CONSTRAINTS cellshift.check_creator DEFERRED;
    ELSE
        SET CONSTRAINTS cellshift.check_creator IMMEDIATE;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.record_creation(root oid, row_key text[], is_assigned boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('cellshift.checked_tenant', true) <> '' AND NOT is_assigned THEN
        FOUND := cellshift.count_proposed_rows(-1) IS NULL;
        FOUND := cellshift.add_immutable_creator(root, row_key, cellshift.get_checked_tenant()) IS NULL;
    ELSIF current_setting('cellshift.checked_tenant', true) <> '' THEN
        FOUND := cellshift.add_creator(root, row_key, current_setting('cellshift.checked_tenant'));
    ELSIF current_setting('cellshift.migration', true) <> '' THEN
        -- The row has no tenant, but the migration can link it to a fenced copy.
        INSERT INTO cellshift.row_creator (relation, key, tenant) SELECT root, row_key, '' WHERE is_assigned;
    ELSE
        FOUND := cellshift.defer_creator_check() IS NULL;
        INSERT INTO cellshift.pending_creator VALUES (root, row_key, is_assigned);
        FOUND := set_config('cellshift.creator_checks', 'pending', true) IS NULL;
    END IF;
END $$;

-- Makes tenant_key a further creator of an immutable row. A SERIALIZABLE search would conflict with other inserts, and a second record is harmless.
CREATE OR REPLACE FUNCTION cellshift.add_immutable_creator(root oid, row_key text[], tenant_key text) RETURNS void
LANGUAGE plpgsql STRICT SET enable_seqscan = off SET jit = off AS $$
BEGIN
    -- A tenant that has left must be refused, although its records remain until the purge.
    IF current_setting('transaction_isolation') <> 'serializable' AND (NOT cellshift.has_assignments() OR cellshift.lock_tenant(tenant_key) IN ('active', 'exporting')) THEN
        IF EXISTS (SELECT FROM (SELECT * FROM cellshift.row_creator WHERE key = row_key COLLATE "C" OFFSET 0) AS records WHERE relation = root AND tenant = tenant_key COLLATE "C") THEN
            RETURN;
        END IF;
    END IF;
    IF cellshift.add_creator(root, row_key, tenant_key) THEN
        FOUND := cellshift.log_change('r', ARRAY[tenant_key], root, row_key);
    END IF;
END $$;

-- A record outlives a row that TRUNCATE or a mover deletes. So a row without a creator that gets its key hides it behind a record without a tenant.
-- A transaction's snapshot can lack the older record, and a SERIALIZABLE search would conflict with other inserts.
CREATE OR REPLACE FUNCTION cellshift.supersede_creator(root oid, row_key text[]) RETURNS void
LANGUAGE plpgsql STRICT SET enable_seqscan = off SET jit = off AS $$
BEGIN
    IF (CASE WHEN cellshift.uses_transaction_snapshot() THEN true
        ELSE EXISTS (SELECT FROM cellshift.row_creator WHERE key = row_key COLLATE "C" AND relation::oid::bigint = root::bigint) END) THEN
        INSERT INTO cellshift.row_creator (relation, key) VALUES (root, row_key);
    END IF;
END $$;

-- Gives the record of a row the key new_key, or deletes it if that is NULL. Returns true if new_key has got a record.
-- A sequential scan would conflict with every SERIALIZABLE insert.
CREATE OR REPLACE FUNCTION cellshift.change_creator_key(root oid, old_key text[], new_key text[]) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
    -- A row that the transaction has inserted before it named a tenant has no record yet, but a pending check.
    IF current_setting('cellshift.creator_checks', true) = 'pending' THEN
        FOUND := cellshift.defer_creator_check() IS NULL;
        WITH cancelled AS (
            DELETE FROM cellshift.pending_creator AS entry
            WHERE entry.key = old_key COLLATE "default" AND entry.root = change_creator_key.root AND entry.creator IS NULL RETURNING entry.is_assigned)
        INSERT INTO cellshift.pending_creator SELECT root, new_key, is_assigned FROM cancelled WHERE new_key IS NOT NULL;
    END IF;
    WITH deleted AS (
        DELETE FROM cellshift.row_creator WHERE ctid = (
            SELECT ctid FROM cellshift.row_creator WHERE key = old_key COLLATE "C" AND relation::oid::bigint = root::bigint ORDER BY created_at DESC LIMIT 1 FOR UPDATE SKIP LOCKED)
        RETURNING tenant)
    INSERT INTO cellshift.row_creator (relation, key, tenant) SELECT root, new_key, tenant FROM deleted WHERE new_key IS NOT NULL;
    RETURN FOUND;
END $$;

-- Gives root the records of replaced_root, whose name it has taken, as in a migration that rebuilds a table. That migration's own insertions hide none of them.
CREATE OR REPLACE FUNCTION cellshift.inherit_creators(root oid, replaced_root oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM cellshift.row_creator WHERE relation = root AND coalesce(tenant, '') = ''
        AND key IN (SELECT key FROM cellshift.row_creator WHERE relation = replaced_root);
    INSERT INTO cellshift.row_creator (relation, key, tenant, created_at) SELECT root, key, tenant, created_at FROM cellshift.row_creator WHERE relation = replaced_root;
    DELETE FROM cellshift.row_creator WHERE relation = replaced_root AND NOT EXISTS (SELECT FROM pg_class WHERE oid = replaced_root);
END $$;

-- record_written_tenant for each exporting tenant in owners, whose elements can be NULL.
CREATE OR REPLACE FUNCTION cellshift.record_written_owners(owners text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text;
BEGIN
    FOREACH tenant_key IN ARRAY cellshift.list_exporting_tenants() LOOP
        IF tenant_key COLLATE "C" = ANY (owners) THEN
            FOUND := cellshift.record_written_tenant(tenant_key);
        END IF;
    END LOOP;
END $$;

-- The only exporting tenant whose rows the transaction has written, or NULL. A transaction with DDL is no tenant's.
-- The result is kept for the statement, since reading pg_locks is slow.
CREATE OR REPLACE FUNCTION cellshift.find_written_tenant() RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    prefix text := date_part('epoch', statement_timestamp()) || ' ';
    cached text := current_setting('cellshift.written_tenant', true);
BEGIN
    IF starts_with(cached, prefix) IS NOT TRUE THEN
        WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid() AND granted)
        SELECT set_config('cellshift.written_tenant', concat(prefix, CASE WHEN count(*) = 1 THEN min(tenant) END), true) INTO cached
        FROM cellshift.ownership JOIN held ON locktype = 'advisory' AND objsubid = 1 AND (classid::bigint << 32 | objid::bigint) = cellshift.get_written_tenant_lock(tenant)
        WHERE state = 'exporting' AND NOT EXISTS (
            SELECT FROM held JOIN pg_class ON oid = relation WHERE relpersistence <> 't' AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'));
    END IF;
    RETURN nullif(substr(cached, length(prefix) + 1), '');
END $$;

-- Records tenant_key, which check_owner has just named, as the creator of the transaction's earlier rows, because the commit may be unable to write.
-- check_owner must not wait, so during a freeze that is left to the commit.
CREATE OR REPLACE FUNCTION cellshift.run_creator_checks(tenant_key text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (CASE WHEN cellshift.is_transaction_read_only() OR NOT cellshift.can_defer_triggers() THEN false ELSE CASE coalesce(cellshift.get_state(tenant_key), 'active')
        WHEN 'active' THEN true WHEN 'exporting' THEN pg_try_advisory_xact_lock_shared(cellshift.get_write_lock(tenant_key)) END END) THEN
        FOUND := set_config('cellshift.creator_checks', 'running', true) IS NULL;
        SET CONSTRAINTS cellshift.check_creator IMMEDIATE;
        FOUND := set_config('cellshift.creator_checks', '', true) IS NULL;
    END IF;
END $$;

-- Runs at commit or in run_creator_checks, for a row that got its key before its transaction had named a tenant.
CREATE OR REPLACE FUNCTION cellshift.check_creator() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
    tenant_key text := coalesce(NEW.creator, cellshift.get_checked_tenant());
BEGIN
    IF NOT cellshift.is_transaction_read_only() THEN
        DELETE FROM cellshift.pending_creator WHERE ctid = NEW.ctid;
        IF NOT FOUND THEN
            RETURN NULL; -- change_creator_key has cancelled the check.
        END IF;
    END IF;
    IF current_setting('cellshift.creator_checks', true) = 'running' AND coalesce(NEW.released_assignment, NEW.creator) IS NOT NULL THEN
        -- This entry can need another tenant's lock.
        FOUND := cellshift.defer_creator_check() IS NULL;
        INSERT INTO cellshift.pending_creator SELECT NEW.*;
        RETURN NULL;
    END IF;
    IF tenant_key IS NULL AND cellshift.list_exporting_tenants() <> '{}' THEN
        tenant_key := cellshift.find_written_tenant();
    END IF;
    IF NEW.released_assignment IS NOT NULL THEN
        PERFORM cellshift.guard_assigned_rows(ARRAY[NEW.released_assignment]);
        RETURN NULL;
    ELSIF tenant_key IS NULL OR cellshift.quote_table(NEW.root) IS NULL THEN
        RETURN NULL;
    END IF;
    IF cellshift.add_creator(NEW.root, NEW.key, tenant_key) THEN
        INSERT INTO cellshift.assignment_request (id, tenant, relation, key, stage)
        SELECT cellshift.generate_request_id(), tenant_key, cellshift.quote_table(NEW.root), NEW.key, 'created' WHERE NEW.is_assigned;
    END IF;
    RETURN NULL;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cellshift.pending_creator'::regclass AND tgname = 'check_creator') THEN
        CREATE CONSTRAINT TRIGGER check_creator AFTER INSERT ON cellshift.pending_creator
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cellshift.check_creator();
        ALTER TABLE cellshift.pending_creator ENABLE ALWAYS TRIGGER check_creator;
    END IF;
END $$;

-- old_key and new_key are NULL for an image that is absent or has an owner. guard_unowned_row locks a moving tenant.
CREATE OR REPLACE FUNCTION cellshift.record_null_owner(root oid, old_key text[], new_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF old_key IS NOT NULL THEN
        FOUND := cellshift.change_creator_key(root, old_key, new_key) IS NULL;
    ELSIF current_setting('cellshift.checked_tenant', true) <> '' THEN
        INSERT INTO cellshift.row_creator (relation, key, tenant) VALUES (root, new_key, current_setting('cellshift.checked_tenant'));
    END IF;
END $$;

-- The statements that set old_key and new_key to the values of the template template_name.
CREATE OR REPLACE FUNCTION cellshift.render_creator_keys(bound jsonb, template_name text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    statements constant text := $sql$IF TG_OP <> 'INSERT' THEN old_key := %s; END IF;
    IF TG_OP <> 'DELETE' THEN new_key := %s; END IF;$sql$;
    evaluation constant text := 'cellshift.evaluate_template(cellshift.bind_definition(root), %L, %s, NULL::text[])';
BEGIN
    RETURN cellshift.render_handler(format(statements, cellshift.render_template(bound, template_name, 'OLD'), cellshift.render_template(bound, template_name, 'NEW')),
        -- A migration can have dropped the key. The write must not fail for that.
        cellshift.render_handler(format(statements, format(evaluation, template_name, 'OLD'), format(evaluation, template_name, 'NEW')), 'RETURN;'));
END $$;

-- The WHEN clause of a trigger function that maintains row_creator. Both results are NULL unless the table is shared or its owner columns can be NULL.
CREATE OR REPLACE FUNCTION cellshift.create_creator_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
BEGIN
    IF bound ? 'creator_key' THEN
        function_name := cellshift.create_guard_function('record_creator', bound, salt, 'old_key text[]; new_key text[];', cellshift.render_creator_keys(bound, 'creator_key')
            || format($sql$    IF TG_OP = 'INSERT' AND new_key IS NOT NULL THEN
        IF %1$s AND cellshift.get_checked_tenant() IS NULL THEN FOUND := cellshift.supersede_creator(root, new_key) IS NULL; END IF;
        FOUND := cellshift.record_creation(root, new_key, %2$s) IS NULL;
    ELSIF old_key IS DISTINCT FROM new_key THEN
        FOUND := cellshift.change_creator_key(root, old_key, new_key);
        IF %1$s AND NOT FOUND THEN FOUND := cellshift.supersede_creator(root, new_key) IS NULL; END IF;
    END IF;$sql$, (bound ? 'has_unique_assignment_key')::text, (bound ? 'assignment_key')::text));
        branch := cellshift.render_guard_call('true', function_name, root);
    ELSIF bound ? 'null_owner_key' THEN
        function_name := cellshift.create_guard_function('guard_null_owner', bound, salt, 'old_key text[]; new_key text[];', cellshift.render_creator_keys(bound, 'null_owner_key')
            || '    IF old_key IS DISTINCT FROM new_key THEN FOUND := cellshift.record_null_owner(root, old_key, new_key) IS NULL; END IF;');
        -- Without the event triggers, the trigger function can outlive the names of the columns.
        branch := cellshift.render_guard_call(CASE WHEN cellshift.has_event_triggers()
            THEN cellshift.render_statements(bound, '@NEW.has_null_owner@ AND NEW.ctid IS NOT NULL OR OLD.ctid IS NOT NULL AND @OLD.has_null_owner@') ELSE 'true' END, function_name, root);
    END IF;
END $$;
