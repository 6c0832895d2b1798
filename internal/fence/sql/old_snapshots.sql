-- A REPEATABLE READ or SERIALIZABLE transaction resolves a row's tenant as of its snapshot, and so misses a later transfer of an
-- ancestor. A mover waits for the snapshots that precede a logged transfer. It does not know the transfers that precede
-- its export, and advances move_counter once they have committed. An older snapshot must therefore check its ancestors itself.

CREATE OR REPLACE FUNCTION cellshift.precedes_move() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.move_counter WHERE cellshift.is_replaced(xmax));
END $$;

-- True if a transaction that the snapshot does not show has updated or deleted a row, and committed. In an application's
-- table, xmax can be a locker or a multixact, so this tries to lock the row, without a wait, and releases it.
CREATE OR REPLACE FUNCTION cellshift.is_row_replaced(leaf oid, row_tid tid, row_xmax xid) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF row_xmax = '0' THEN
        RETURN false;
    END IF;
    BEGIN
        EXECUTE format('SELECT FROM ONLY %s WHERE ctid = $1 FOR SHARE SKIP LOCKED', leaf::regclass) USING row_tid;
        RAISE SQLSTATE 'CS006';
    EXCEPTION
        WHEN SQLSTATE 'CS006' THEN RETURN false;
        WHEN serialization_failure THEN RETURN true;
    END;
END $$;

-- Locks and logs a change for every exporting tenant, since any of them can own the row now. It refuses the change if one has been sealed.
CREATE OR REPLACE FUNCTION cellshift.guard_unknown_owner(root oid, is_reparented boolean, old_key text[], new_key text[],
    link_columns text[], link_enforced boolean[], old_links text[], new_links text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_keys text[] := cellshift.lock_exporting_tenants();
BEGIN
    PERFORM cellshift.raise_refusal(tenant, 'stale') FROM cellshift.seal_counter WHERE tenant = ANY (tenant_keys) AND cellshift.is_replaced(xmax);
    IF old_key IS NOT NULL THEN
        PERFORM cellshift.log_change('r', tenant_keys, root, old_key);
    END IF;
    IF new_key IS NOT NULL AND new_key IS DISTINCT FROM old_key THEN
        PERFORM cellshift.log_change('r', tenant_keys, root, new_key);
    END IF;
    IF is_reparented AND link_columns <> '{}' THEN
        PERFORM cellshift.log_transfer(root, tenant_keys, tenant_keys, link_columns, old_links, new_links);
    ELSE
        PERFORM cellshift.log_links(root, tenant_keys, old_key IS NOT NULL AND new_key IS NOT NULL, link_columns, link_enforced, old_links, new_links);
    END IF;
END $$;

-- The WHEN clause of a trigger function that checks the ancestors of an old snapshot. Both results are NULL for a table without a parent.
CREATE OR REPLACE FUNCTION cellshift.create_snapshot_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT bound ? 'has_unknown_owner' THEN
        RETURN;
    END IF;
    function_name := cellshift.create_guard_function('guard_old_snapshot', bound, salt,
        'cellshift_is_reparented boolean; cellshift_old_key text[]; cellshift_old_links text[]; cellshift_new_key text[]; cellshift_new_links text[];',
        cellshift.render_handler(format($template$
    cellshift_is_reparented := TG_OP = 'UPDATE' AND %s IS DISTINCT FROM %s COLLATE "C";
    IF (TG_OP <> 'INSERT' AND %s OR (TG_OP = 'INSERT' OR cellshift_is_reparented) AND %s) IS NOT TRUE THEN RETURN; END IF;
    IF TG_OP <> 'INSERT' THEN cellshift_old_key := %s; cellshift_old_links := %s; END IF;
    IF TG_OP <> 'DELETE' THEN cellshift_new_key := %s; cellshift_new_links := %s; END IF;$template$,
            cellshift.render_template(bound, 'owner_columns', 'OLD'), cellshift.render_template(bound, 'owner_columns', 'NEW'),
            cellshift.render_template(bound, 'has_unknown_owner', 'OLD'), cellshift.render_template(bound, 'has_unknown_owner', 'NEW'),
            cellshift.render_template(bound, 'key', 'OLD'), cellshift.render_template(bound, 'links', 'OLD'),
            cellshift.render_template(bound, 'key', 'NEW'), cellshift.render_template(bound, 'links', 'NEW')),
            $sql$RAISE serialization_failure USING MESSAGE = format('a move has begun since the snapshot of this transaction, and the tenancy rule of table %s no longer matches the schema', root::regclass);$sql$)
        || format('    PERFORM cellshift.guard_unknown_owner(root, cellshift_is_reparented, cellshift_old_key, cellshift_new_key, %L, %L, cellshift_old_links, cellshift_new_links);',
            cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced')));
    branch := cellshift.render_guard_call('cellshift.has_fenced_rows() AND cellshift.uses_transaction_snapshot() AND cellshift.precedes_move()', function_name, root);
END $$;
