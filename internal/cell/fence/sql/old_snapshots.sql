-- A REPEATABLE READ or SERIALIZABLE transaction resolves a row's tenant as of its snapshot, and so misses an edge that has ended since.
-- A mover does not wait for such a snapshot. It updates the row of edge_counter for the edge's key, and the snapshot's later writes
-- check their ancestors themselves. Bucket -1 changes with any other, and bucket -2 stands for every key.

-- The text of a char(n) key can have its padding or not.
CREATE OR REPLACE FUNCTION cellshift.get_edge_bucket(key_value text) RETURNS integer
LANGUAGE sql IMMUTABLE RETURN hashtext(rtrim(key_value COLLATE "C")) & 1023;

-- Must follow the commits that have ended the edges of key_values. NULL stands for every key.
CREATE OR REPLACE FUNCTION cellshift.outdate_edges(key_values text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    buckets integer[] := CASE WHEN key_values IS NULL THEN '{-2}' ELSE ARRAY(SELECT DISTINCT cellshift.get_edge_bucket(unnest(key_values))) END;
BEGIN
    -- An UPDATE that waits for another one would lock the row, and so set its xmax.
    PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('edge counter'));
    UPDATE cellshift.edge_counter SET end_count = end_count + 1 WHERE bucket = ANY (buckets || -1);
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_bucket_outdated(edge_bucket integer) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.edge_counter WHERE bucket IN (edge_bucket, -2) AND cellshift.is_replaced(xmax));
END $$;

CREATE OR REPLACE FUNCTION cellshift.has_outdated_snapshot() RETURNS boolean
LANGUAGE sql RETURN cellshift.uses_transaction_snapshot() AND cellshift.is_bucket_outdated(-1);

-- True if a transaction that the snapshot does not show has committed a change of a row that conflicts with lock_strength.
-- In an application's table, xmax can be a locker or a multixact, so this tries to lock the row, and releases it.
CREATE OR REPLACE FUNCTION cellshift.has_row_changed(leaf oid, row_tid tid, lock_strength text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT FROM ONLY %s WHERE ctid = $1 FOR %s SKIP LOCKED', leaf::regclass, lock_strength) USING row_tid;
    RAISE SQLSTATE 'CS006';
EXCEPTION
    WHEN SQLSTATE 'CS006' THEN RETURN false;
    WHEN serialization_failure THEN RETURN true;
END $$;

-- True if the edge of an ancestor row, which a child names by key_value, can have ended since the snapshot.
CREATE OR REPLACE FUNCTION cellshift.is_edge_outdated(leaf oid, row_tid tid, row_xmax xid, key_value anyelement) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN row_xmax <> '0' AND cellshift.is_bucket_outdated(cellshift.get_edge_bucket(cellshift.format_value(key_value)))
        AND cellshift.has_row_changed(leaf, row_tid, 'SHARE');
END $$;

-- Locks every exporting tenant, since any of them can own a row. It refuses the write if one has been sealed since the snapshot.
CREATE OR REPLACE FUNCTION cellshift.lock_possible_owners() RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
    tenant_keys text[] := cellshift.lock_exporting_tenants();
BEGIN
    IF cellshift.uses_transaction_snapshot() THEN
        PERFORM cellshift.raise_refusal(tenant, 'stale') FROM cellshift.seal_counter WHERE tenant = ANY (tenant_keys) AND cellshift.is_replaced(xmax);
    END IF;
    RETURN tenant_keys;
END $$;

CREATE OR REPLACE FUNCTION cellshift.includes_exporting_tenant(tenant_keys text[]) RETURNS boolean
LANGUAGE sql RETURN CASE WHEN tenant_keys = '{}' THEN false ELSE tenant_keys && cellshift.list_exporting_tenants() END;

-- Locks and logs a row for every exporting tenant. The rest of the trigger logs the edges that the write ends.
CREATE OR REPLACE FUNCTION cellshift.guard_unknown_owner(root oid, old_key text[], new_key text[], link_columns text[], link_enforced boolean[], inserted_links text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_keys text[] := cellshift.lock_possible_owners();
BEGIN
    PERFORM cellshift.log_row(root, tenant_keys, old_key, tenant_keys, new_key), cellshift.log_new_keys(root, tenant_keys, link_columns, link_enforced, inserted_links);
END $$;

-- The WHEN clause of a trigger function that finds a row whose tenant is unknown although its rule yields one: the snapshot has an
-- outdated edge, the rule has fallen back from an absent parent, or it can fall back to an exporting tenant.
-- Both results are NULL for a table without a parent.
CREATE OR REPLACE FUNCTION cellshift.create_snapshot_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT bound ? 'has_unknown_owner' THEN
        RETURN;
    END IF;
    function_name := cellshift.create_guard_function('guard_old_snapshot', bound, salt,
        'cellshift_old_key text[]; cellshift_new_key text[]; cellshift_links text[];',
        cellshift.render_handler(cellshift.render_statements(bound, $template$
    IF (TG_OP <> 'INSERT' AND @OLD.has_unknown_owner@
        OR (TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND @OLD.owner_columns@ IS DISTINCT FROM @NEW.owner_columns@ COLLATE "C") AND @NEW.has_unknown_owner@) IS NOT TRUE THEN RETURN; END IF;
    IF TG_OP = 'INSERT' THEN cellshift_links := @NEW.links@; END IF; -- if has_successor
    IF TG_OP <> 'INSERT' THEN cellshift_old_key := @OLD.key@; END IF;
    IF TG_OP <> 'DELETE' THEN cellshift_new_key := @NEW.key@; END IF;$template$),
            -- A current snapshot can pass: after a migration, a mover waits for the open writers and verifies the table again.
            $sql$IF NOT cellshift.is_bucket_outdated(-1) THEN RETURN; END IF;
    RAISE EXCEPTION USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', MESSAGE = format('a move has begun since the snapshot of this transaction, and the tenancy rule of table %s no longer matches the schema', root::regclass);$sql$)
        || format('    PERFORM cellshift.guard_unknown_owner(root, cellshift_old_key, cellshift_new_key, %L, %L, cellshift_links);',
            cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced')));
    branch := cellshift.render_guard_call(concat('cellshift.has_fenced_rows()',
        CASE WHEN NOT bound ? 'can_fall_back' THEN ' AND cellshift.has_outdated_snapshot()' END), function_name, root);
END $$;
