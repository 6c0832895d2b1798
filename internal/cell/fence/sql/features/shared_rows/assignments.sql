-- The writer's side of the protocol in ../../assignments.sql.

CREATE OR REPLACE FUNCTION cellshift.lock_and_get_assignee(relation_name text, row_key text[]) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    lock_key bigint := cellshift.get_lookup_lock(relation_name, row_key);
    lock_entry text := lpad(to_hex(lock_key), 17);
    -- The entries of the transaction's row locks. The lock table is bounded, so after 32 it locks whole tables.
    lock_entries text := coalesce(current_setting('cellshift.lookup_locks', true), '');
    assignee text;
    is_unknown boolean;
BEGIN
    -- Only an unconfirmed server gets such entries, so they need no lock. A migration must reach the row also after the tenant's purge.
    -- An entry with an empty key stands for all rows.
    SELECT tenant, key = '{}' INTO assignee, is_unknown FROM cellshift.departed_row WHERE key IN (row_key COLLATE "C", '{}')
        AND CASE WHEN key = '{}' THEN true WHEN relation::oid = cellshift.find_table(relation_name) THEN cellshift.get_state(tenant) <> 'active' END;
    IF FOUND AND coalesce(current_setting('cellshift.migration', true), '') = '' THEN
        IF is_unknown THEN
            RAISE EXCEPTION 'the shared tables of this restored cell are read-only until the owner of tenant % has named the rows that have left', assignee
                USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Retry the transaction. `cellshift cell list` shows the cause.';
        END IF;
        RETURN assignee;
    END IF;
    IF strpos(lock_entries COLLATE "C", lock_entry) = 0 THEN
        IF octet_length(lock_entries) < 32 * 17 THEN
            FOUND := set_config('cellshift.lookup_locks', lock_entries || lock_entry, true) IS NULL;
        ELSIF cellshift.defer_lookup(relation_name, row_key, lock_key) THEN
            RETURN NULL;
        ELSE
            lock_key := cellshift.get_lookup_lock(relation_name, NULL);
        END IF;
    END IF;
    FOUND := pg_advisory_xact_lock_shared(lock_key) IS NULL;
    IF cellshift.uses_transaction_snapshot() THEN
        IF EXISTS (SELECT FROM cellshift.assignment_counter WHERE cellshift.is_replaced(xmax)) THEN
            BEGIN -- This raises a serialization failure if the row was assigned after the snapshot.
                INSERT INTO cellshift.row_assignment VALUES (relation_name, row_key, '') ON CONFLICT DO NOTHING;
                RAISE SQLSTATE 'CS006';
            EXCEPTION WHEN SQLSTATE 'CS006' THEN
                NULL;
            WHEN serialization_failure THEN
                RAISE EXCEPTION '%', SQLERRM USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift';
            END;
        END IF;
    END IF;
    SELECT tenant INTO assignee FROM cellshift.row_assignment WHERE relation = relation_name COLLATE "C" AND key = row_key COLLATE "C";
    IF NOT FOUND AND current_setting('cellshift.checked_tenant', true) <> '' THEN
        FOUND := set_config('cellshift.has_unassigned_lookup', 'on', true) IS NULL;
    END IF;
    RETURN assignee;
END $$;

-- The ID of a request that an application's session inserts. The column's sequence, whose values are positive, would change that session's lastval.
CREATE OR REPLACE FUNCTION cellshift.generate_request_id() RETURNS bigint
LANGUAGE sql RETURN uuid_hash_extended(gen_random_uuid(), 0) | (1::bigint << 63);

-- Handles a row that references assigned rows of other tenants. Each element of conflicts is the text of the array
-- {relation, key, tenant}. While that tenant is still here, the write is accepted, and its mover decides.
CREATE OR REPLACE FUNCTION cellshift.guard_assigned_rows(conflicts text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    conflict text[];
    current_state text;
BEGIN
    FOR conflict IN SELECT element::text[] FROM unnest(conflicts) AS element WHERE element IS NOT NULL LOOP
        CONTINUE WHEN conflict[3] IS NULL;
        current_state := cellshift.lock_tenant(conflict[3]);
        IF current_state = 'exporting' THEN
            CONTINUE WHEN conflict[1] IS NULL; -- A definition of format version 4 has such an element for a row that a rule gives to the tenant.
            INSERT INTO cellshift.assignment_request (id, tenant, relation, key) VALUES (cellshift.generate_request_id(), conflict[3], conflict[1], conflict[2]::text[]);
        ELSIF current_state <> 'active' THEN
            PERFORM cellshift.raise_refusal(conflict[3], current_state);
        END IF;
    END LOOP;
END $$;

-- True if a transaction can give a second row of root the key of an existing one.
CREATE OR REPLACE FUNCTION cellshift.has_deferrable_key(root oid) RETURNS boolean
LANGUAGE sql STABLE RETURN root IS NULL OR EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisunique AND NOT indimmediate
    AND (indisprimary OR NOT EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisprimary)));

-- An assignment outlives its row, so every write that gives a row a key calls this. row_tenant is the tenant whose row it is, or NULL.
-- Returns the tenant that keeps the key, or NULL. An exporting assignee's mover assigns the key again if its tenant references it.
-- A tenant of another cell keeps its keys against every transaction that can be its stale connection.
CREATE OR REPLACE FUNCTION cellshift.release_reused_key(relation_name text, row_key text[], row_tenant text, is_key_change boolean) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    assignee text := cellshift.lock_and_get_assignee(relation_name, row_key);
    is_migration boolean := (current_setting('cellshift.migration', true) <> '') IS TRUE;
    is_other_tenant boolean := coalesce(cellshift.get_checked_tenant() <> assignee, is_migration AND is_key_change);
    assignee_state text;
    is_released boolean;
BEGIN
    IF assignee IS NULL OR assignee = row_tenant THEN
        RETURN assignee;
    END IF;
    IF is_other_tenant AND cellshift.get_state(assignee) IN ('exporting', 'sealed') THEN
        FOUND := cellshift.lock_tenant(assignee) IS NULL;
    END IF;
    assignee_state := coalesce(cellshift.get_state(assignee), 'active');
    -- Only a unique key proves that the assignee's row is gone. A migration's INSERT replaces the row on the tenant's copy too, and an abort needs an adopted row's key.
    is_released := CASE WHEN assignee_state = 'foreign' THEN is_other_tenant
        WHEN is_migration AND NOT is_key_change
            OR NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE quoted_name = relation_name AND definition ? 'has_unique_assignment_key') THEN false
        WHEN assignee_state IN ('sealed', 'importing') THEN is_other_tenant AND NOT cellshift.has_deferrable_key(cellshift.find_table(relation_name))
            AND NOT EXISTS (SELECT FROM cellshift.row_assignment WHERE relation = relation_name COLLATE "C" AND key = row_key COLLATE "C" AND is_adopted)
        ELSE assignee_state IN ('active', 'exporting') END;
    IF assignee_state IN ('exporting', 'sealed') AND is_other_tenant THEN -- An aborted cutover resumes the export.
        INSERT INTO cellshift.assignment_request (id, tenant, relation, key) VALUES (cellshift.generate_request_id(), assignee, relation_name, row_key);
    ELSIF assignee_state = 'exporting' AND is_released THEN
        PERFORM cellshift.guard_assigned_rows(ARRAY[ARRAY[relation_name, row_key::text, assignee]::text]);
    END IF;
    IF NOT is_released THEN
        RETURN assignee;
    END IF;
    DELETE FROM cellshift.row_assignment WHERE relation = relation_name COLLATE "C" AND key = row_key COLLATE "C" AND tenant = assignee COLLATE "C";
    DELETE FROM cellshift.departed_row WHERE key = row_key COLLATE "C" AND relation::oid = cellshift.find_table(relation_name) AND tenant = assignee COLLATE "C";
    RETURN NULL;
END $$;

-- Assigns the key that this transaction has given to a row of tenant_key, which is not active. Returns false if the key keeps an older assignment.
CREATE OR REPLACE FUNCTION cellshift.assign_key(relation_name text, row_key text[], tenant_key text, is_key_change boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    LOOP
        INSERT INTO cellshift.row_assignment VALUES (relation_name, row_key, tenant_key) ON CONFLICT DO NOTHING;
        IF FOUND THEN
            RETURN true;
        ELSIF cellshift.release_reused_key(relation_name, row_key, tenant_key, is_key_change) IS NOT NULL THEN
            RETURN false;
        END IF;
    END LOOP;
END $$;

-- Assigns a new row to the exporting tenant for which the transaction has called check_owner, since a later transaction
-- can reference the row on the next cell. No other transaction has seen the row, so the mover has nothing to wait for.
CREATE OR REPLACE FUNCTION cellshift.assign_new_row(relation_name text, row_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text := cellshift.get_checked_tenant();
    current_state text := CASE WHEN tenant_key IS NULL THEN 'active' ELSE cellshift.lock_tenant(tenant_key) END;
BEGIN
    IF current_state = 'active' THEN
        FOUND := cellshift.release_reused_key(relation_name, row_key, tenant_key, false) IS NULL;
    ELSIF current_state <> 'exporting' THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
    -- The transaction may have written the row's children without logging them, or deleted an older row with this key.
    ELSIF (CASE WHEN cellshift.assign_key(relation_name, row_key, tenant_key, false) THEN current_setting('cellshift.has_unassigned_lookup', true) = 'on' END) THEN
        INSERT INTO cellshift.assignment_request (id, tenant, relation, key, stage) VALUES (cellshift.generate_request_id(), tenant_key, relation_name, row_key, 'assigned');
    END IF;
END $$;

-- Keeps a row of the table of bound with its tenant, or without one, under its new key.
CREATE OR REPLACE FUNCTION cellshift.change_assignment_key(bound jsonb, old_key text[], new_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    relation_name text := bound ->> 'name';
    assignee text := cellshift.get_assignee(relation_name, old_key);
    locked_state text := CASE WHEN assignee IS NOT NULL AND bound ? 'has_unique_assignment_key' THEN cellshift.lock_tenant(assignee) END;
    is_assigned boolean;
BEGIN
    -- A fenced copy is active only to a migration.
    IF (locked_state = 'exporting' OR locked_state = 'active' AND cellshift.get_state(assignee) IN ('sealed', 'importing')) IS NOT TRUE THEN
        PERFORM cellshift.release_reused_key(relation_name, new_key, assignee, true);
        PERFORM cellshift.guard_assigned_rows(ARRAY[ARRAY[relation_name, new_key::text, assignee]::text]);
        RETURN;
    END IF;
    -- A request alone would lose the row at its next change of key.
    is_assigned := cellshift.assign_key(relation_name, new_key, assignee, true);
    UPDATE cellshift.row_assignment AS changed SET preflight_xmin = former.preflight_xmin, is_adopted = former.is_adopted FROM cellshift.row_assignment AS former
    WHERE changed.relation = relation_name COLLATE "C" AND changed.key = new_key COLLATE "C" AND changed.tenant || '' = assignee
        AND former.relation = relation_name COLLATE "C" AND former.key = old_key COLLATE "C" AND (former.preflight_xmin IS NOT NULL OR former.is_adopted);
    INSERT INTO cellshift.assignment_request (id, tenant, relation, key, stage, is_key_change)
    SELECT cellshift.generate_request_id(), assignee, relation_name, new_key, CASE WHEN is_assigned THEN 'assigned' ELSE 'requested' END, true WHERE locked_state = 'exporting';
END $$;

-- Does the work of a reference guard with SQL that is bound to the current catalog, slowly.
CREATE OR REPLACE FUNCTION cellshift.guard_unbound_references(root oid, operation text, old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    bound jsonb := cellshift.bind_definition(root);
    query constant text := 'SELECT %s FROM (SELECT ($1).*) AS cellshift_image';
    conflicts text[];
    old_key text[];
    new_key text[];
BEGIN
    PERFORM cellshift.bind_owner_functions();
    IF bound ? 'assignment_key' AND operation = 'UPDATE' THEN
        EXECUTE format(query, bound ->> 'assignment_key') INTO old_key USING old_row;
        EXECUTE format(query, bound ->> 'assignment_key') INTO new_key USING new_row;
        IF old_key <> new_key THEN
            PERFORM cellshift.change_assignment_key(bound, old_key, new_key);
        END IF;
    END IF;
    IF bound ? 'reference_conflicts' THEN
        EXECUTE format(query, bound ->> 'reference_conflicts') INTO conflicts USING new_row;
    END IF;
    PERFORM cellshift.guard_assigned_rows(conflicts);
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
    RAISE EXCEPTION 'the references of table % cannot be evaluated: %', root::regclass, SQLERRM
        USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Apply a tenancy file that matches the schema.';
END $$;

CREATE OR REPLACE FUNCTION cellshift.raise_immutable(root regclass, operation text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE EXCEPTION '% is not allowed on table %, which the tenancy file declares immutable', operation, root
        USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Other cells can hold copies of its rows. Insert a new row instead.';
END $$;
