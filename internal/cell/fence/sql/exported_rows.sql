-- The common case of guard_change: a write with one tenant and one key, which the filter did not accept.

-- Returns NULL if the tenant is exporting and locked, and otherwise the result of admit_filtered_row.
CREATE OR REPLACE FUNCTION cellshift.check_writable(tenant_key text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_state text := CASE WHEN tenant_key IS NOT NULL THEN cellshift.lock_tenant(tenant_key) END;
BEGIN
    IF current_state = 'exporting' THEN
        RETURN NULL;
    ELSIF current_state = 'active' THEN
        -- To a migration a fenced copy is active too, and only guard_change refuses a transfer.
        RETURN (current_setting('cellshift.migration', true) <> '') IS NOT TRUE;
    ELSIF current_state IS NOT NULL AND (current_setting('cellshift.nested_row', true) <> '') IS NOT TRUE THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
    END IF;
    RETURN false;
END $$;

-- True if the tenant is exporting, and the transaction has its write lock. Otherwise only a query can tell.
-- The generation must be read after the lock, and does not show that a transaction's snapshot precedes a seal.
CREATE OR REPLACE FUNCTION cellshift.try_lock_exporting_tenant(tenant_key text) RETURNS boolean
LANGUAGE sql RETURN CASE WHEN cellshift.uses_transaction_snapshot() OR NOT cellshift.is_export_expected(tenant_key) THEN NULL
    WHEN pg_try_advisory_xact_lock_shared(cellshift.get_write_lock(tenant_key)) THEN cellshift.is_exporting_at(tenant_key, pg_sequence_last_value('cellshift.export_generation')) END;

-- Logs the key of an exporting tenant's row, and returns true.
CREATE OR REPLACE FUNCTION cellshift.log_exported_row(root_digits bytea, tenant_key text, encoded_key bytea) RETURNS boolean
LANGUAGE sql RETURN cellshift.emit_change('r', tenant_key, root_digits, encoded_key) IS NOT NULL
    AND (NOT cellshift.is_write_delayed(tenant_key) OR cellshift.delay_write(tenant_key, cellshift.parse_oid(root_digits)));

-- links is NULL unless the write is an INSERT. Returns false if the write needs the general path.
-- This runs with the writer's search_path, and must qualify every name.
CREATE OR REPLACE FUNCTION cellshift.admit_filtered_row(root_digits bytea, tenant_key text, encoded_key bytea, link_columns text[], link_enforced boolean[], links text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    is_admitted boolean;
BEGIN
    IF cellshift.try_lock_exporting_tenant(tenant_key) IS NOT TRUE THEN
        IF cellshift.is_export_expected(tenant_key) AND pg_catalog.pg_try_advisory_xact_lock_shared(cellshift.get_write_lock(tenant_key)) THEN
            PERFORM FROM cellshift.ownership WHERE tenant OPERATOR(pg_catalog.=) tenant_key COLLATE pg_catalog."C" AND state OPERATOR(pg_catalog.=) 'exporting'
                AND xmax OPERATOR(pg_catalog.=) '0'::pg_catalog.xid AND timeline OPERATOR(pg_catalog.=) ANY (ARRAY[0, cellshift.get_writer_timeline()]);
        END IF;
        IF NOT FOUND THEN
            is_admitted := cellshift.check_writable(tenant_key);
            IF is_admitted IS NOT NULL THEN
                RETURN is_admitted;
            END IF;
        END IF;
    END IF;
    -- A routed write does not initialize the larger expression.
    IF (tenant_key OPERATOR(pg_catalog.=) pg_catalog.current_setting('cellshift.checked_tenant', true)) IS NOT TRUE THEN
        FOUND := cellshift.record_unguarded_write(tenant_key);
    END IF;
    IF links IS NOT NULL THEN
        IF false OPERATOR(pg_catalog.=) ANY (link_enforced) OR cellshift.has_replica_writes() THEN
            FOUND := cellshift.log_new_keys(cellshift.parse_oid(root_digits), ARRAY[tenant_key], link_columns, link_enforced, links) IS NULL;
        END IF;
    END IF;
    RETURN cellshift.log_exported_row(root_digits, tenant_key, encoded_key);
END $$;
