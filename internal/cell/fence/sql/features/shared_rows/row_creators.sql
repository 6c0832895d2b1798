-- Records the tenant that has inserted a shared row: see ../../row_creators.sql.

-- Makes a freeze wait for the transaction, whose row is then either copied or refused.
CREATE OR REPLACE FUNCTION cellshift.lock_checked_tenant() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text := cellshift.get_checked_tenant();
    current_state text := CASE WHEN tenant_key IS NOT NULL AND cellshift.has_assignments() THEN cellshift.lock_tenant(tenant_key) ELSE 'active' END;
BEGIN
    IF current_state NOT IN ('active', 'exporting') THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
    END IF;
END $$;

-- A tenant can read a row that another has inserted until its seal. So if a move copies all rows of the table, no insertion may commit after the final round's snapshot.
CREATE OR REPLACE FUNCTION cellshift.lock_immutable_insertion(copies_all_rows boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    FOUND := cellshift.lock_checked_tenant() IS NULL;
    IF copies_all_rows THEN
        FOUND := cellshift.lock_exporting_tenants() IS NULL;
    END IF;
END $$;

-- The creator is the tenant that the transaction has named before the insertion. Preflight refuses an unreferenced row without one.
CREATE OR REPLACE FUNCTION cellshift.record_creator(root oid, row_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.get_checked_tenant() IS NOT NULL THEN
        FOUND := cellshift.lock_checked_tenant() IS NULL;
        INSERT INTO cellshift.row_creator (relation, key, tenant) VALUES (root, row_key, cellshift.get_checked_tenant());
    ELSIF current_setting('cellshift.migration', true) <> '' THEN
        -- The row has no tenant, but the migration can link it to a fenced copy.
        INSERT INTO cellshift.row_creator (relation, key, tenant) VALUES (root, row_key, '');
    ELSIF cellshift.requires_tenant() THEN
        RAISE EXCEPTION 'an insertion into shared table % needs a transaction that has named its tenant', root::regclass USING ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'Call cellshift.check_owner first, and again after RESET ALL. For a row that no tenant creates, run SET LOCAL cellshift.without_tenant = on.';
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
