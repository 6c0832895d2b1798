-- An edge is a key that children name, together with the parent or tenant of its row. A writer attributes a row to the wrong tenant
-- only if an edge that it has read has since ended. So every end of an edge whose children can survive it is logged, whoever
-- writes it, and the mover decides whether the key is its tenant's. spec/links.pml models the whole rule.

-- The tenants that are exporting, or can be before this transaction commits: after an activation, or after an aborted attempt.
CREATE OR REPLACE FUNCTION cellshift.list_moving_tenants() RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
    RETURN cellshift.list_exporting_tenants() || ARRAY(SELECT tenant FROM cellshift.ownership WHERE state = 'importing'
        OR state = 'sealed' AND (SELECT sealed_attempt IS NOT NULL FROM cellshift.lease WHERE lease.tenant = ownership.tenant));
END $$;

-- A session in replica role neither checks a foreign key nor locks the parent, so it can leave a child without one. From its
-- first write on, no link of the cell counts as enforced. A sequence shows that to every snapshot at once, and is part of the
-- catalog's fingerprints: a mover waits for the writers that have missed it, and verifies the child tables again.
CREATE OR REPLACE FUNCTION cellshift.has_replica_writes() RETURNS boolean
LANGUAGE sql RETURN (pg_sequence_last_value('cellshift.replica_write') > 0) IS TRUE;

-- Returns false, which declines the trigger function's shortcut. This runs with the writer's search_path.
-- nextval would change the session's lastval, so replica_write_count gets the transaction's ID, which no later transaction repeats.
CREATE OR REPLACE FUNCTION cellshift.record_replica_write() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    transaction_id bigint := pg_catalog.pg_current_xact_id()::pg_catalog.text;
BEGIN
    FOUND := CASE WHEN pg_catalog.pg_sequence_last_value('cellshift.replica_write_count') OPERATOR(pg_catalog.=) transaction_id THEN NULL
        ELSE pg_catalog.setval('cellshift.replica_write_count', transaction_id) END IS NULL;
    IF NOT cellshift.has_replica_writes() THEN
        PERFORM pg_catalog.setval('cellshift.replica_write', pg_catalog.date_part('epoch', pg_catalog.clock_timestamp())::bigint);
    END IF;
    RETURN false;
END $$;

-- Logs the edges that an UPDATE or DELETE has ended, and records the keys whose children it can have orphaned.
-- new_links is NULL for a DELETE, unless another row has taken the key.
-- The caller must not have locked owners for this row.
CREATE OR REPLACE FUNCTION cellshift.log_ended_edges(root oid, owners text[], is_reparented boolean,
    link_columns text[], link_enforced boolean[], old_links text[], new_links text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tenant_keys text[];
    item text;
BEGIN
    FOR link_index IN 1 .. cardinality(link_columns) LOOP
        CONTINUE WHEN CASE WHEN new_links IS NULL THEN link_enforced[link_index] AND NOT cellshift.has_replica_writes()
            ELSE NOT is_reparented AND old_links[link_index] IS NOT DISTINCT FROM new_links[link_index] END;
        IF tenant_keys IS NULL THEN
            tenant_keys := cellshift.list_moving_tenants();
            FOREACH item IN ARRAY owners LOOP
                FOUND := CASE WHEN item = ANY (tenant_keys) THEN cellshift.wait_for_edge_hold(item) IS NULL END IS NULL;
            END LOOP;
        END IF;
        FOREACH item IN ARRAY array_remove(ARRAY[old_links[link_index], nullif(new_links[link_index], old_links[link_index])], NULL) LOOP
            FOUND := cellshift.log_change('t', tenant_keys, root, ARRAY[link_columns[link_index], item]);
        END LOOP;
        IF old_links[link_index] IS DISTINCT FROM new_links[link_index] AND old_links[link_index] IS NOT NULL
            AND (NOT link_enforced[link_index] OR cellshift.has_replica_writes()) THEN
            -- The caller locks the owner next. A cascade can have deleted the row's own parent, so that its owner is unknown.
            FOREACH item IN ARRAY tenant_keys LOOP
                CONTINUE WHEN item <> coalesce(owners[1], cellshift.get_checked_tenant(), item);
                INSERT INTO cellshift.boundary_write (tenant, cause, relation, key) VALUES (item, 'ended_key', root, ARRAY[link_columns[link_index], old_links[link_index]]);
            END LOOP;
        END IF;
    END LOOP;
END $$;

-- Logs the keys of an inserted row that existing children can name. Their writers need no wait: they have seen
-- either this row, or an absent parent, for which they have logged for every tenant.
CREATE OR REPLACE FUNCTION cellshift.log_new_keys(root oid, tenant_keys text[], link_columns text[], link_enforced boolean[], links text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    has_replica_writes boolean := cellshift.has_replica_writes();
BEGIN
    FOR link_index IN 1 .. cardinality(link_columns) LOOP
        CONTINUE WHEN links[link_index] IS NULL OR link_enforced[link_index] AND NOT has_replica_writes;
        FOUND := cellshift.log_change(CASE WHEN has_replica_writes THEN 'd' ELSE 'c' END, tenant_keys, root, ARRAY[link_columns[link_index], links[link_index]]);
    END LOOP;
END $$;

-- True if a wait of this transaction, which has written, could delay the tenant's cutover: it has the write lock, another
-- session waits for it, or it could survive a refusal in a savepoint. Each open savepoint has a lock on its own transaction ID.
CREATE OR REPLACE FUNCTION cellshift.can_delay_cutover(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.advisory_lock WHERE pid = pg_backend_pid() AND key = cellshift.get_write_lock(tenant_key))
        OR (SELECT count(*) FILTER (WHERE pid = pg_backend_pid() AND locktype = 'transactionid') <> 1
            OR bool_or(CASE WHEN granted THEN false ELSE pg_backend_pid() = ANY (pg_blocking_pids(pid)) END) FROM pg_locks);
END $$;

-- Waits until the hold ends, or refuses the write at its deadline. A transaction that can delay the cutover passes instead.
CREATE OR REPLACE FUNCTION cellshift.wait_for_edge_hold(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    is_held boolean := false;
    current_state text;
BEGIN
    WHILE NOT pg_try_advisory_xact_lock_shared(cellshift.get_edge_hold_lock(tenant_key)) LOOP
        -- The setting only saves a bulk statement from reading the lock table for each row.
        IF (CASE WHEN current_setting('cellshift.passed_hold', true) = tenant_key THEN true ELSE cellshift.can_delay_cutover(tenant_key) END) THEN
            IF NOT pg_try_advisory_xact_lock_shared(cellshift.get_strict_hold_lock(tenant_key)) THEN
                PERFORM cellshift.raise_refusal(tenant_key, 'frozen');
            END IF;
            PERFORM set_config('cellshift.passed_hold', tenant_key, true);
            EXIT;
        ELSIF clock_timestamp() >= cellshift.get_write_deadline() THEN
            PERFORM cellshift.raise_refusal(tenant_key, 'frozen');
        END IF;
        PERFORM pg_advisory_xact_lock_shared(cellshift.get_held_writer_lock(tenant_key)), pg_sleep(0.02);
        is_held := true;
    END LOOP;
    IF is_held THEN
        PERFORM cellshift.lock_tenant(tenant_key);
        current_state := cellshift.get_state(tenant_key);
        IF current_state NOT IN ('active', 'exporting') THEN
            PERFORM cellshift.raise_refusal(tenant_key, current_state);
        END IF;
    END IF;
END $$;
