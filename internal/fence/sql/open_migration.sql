-- True if this session belongs to the open migration, or runs the referential actions of a deleted global row. It may then change the tenant's fenced copy. The change
-- voids the copy's verification. The row lock makes the end of the migration wait for this transaction.
CREATE OR REPLACE FUNCTION cellshift.admit_migration(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    -- The digests of the tenants that this transaction has recorded. A rollback discards a digest together with its record.
    recorded_digests text := current_setting('cellshift.migrated_tenants', true);
    digest text := encode(sha256(convert_to(tenant_key, 'SQL_ASCII')), 'hex');
BEGIN
    PERFORM FROM cellshift.open_migration WHERE id = current_setting('cellshift.migration', true) FOR SHARE;
    IF NOT FOUND AND NOT cellshift.is_global_replicator() THEN
        RETURN false;
    END IF;
    -- A mover can delete the record of any other transaction before this one commits.
    IF (strpos(recorded_digests, digest) > 0) IS NOT TRUE THEN
        INSERT INTO cellshift.cascaded_change VALUES (tenant_key);
        PERFORM set_config('cellshift.migrated_tenants', concat(recorded_digests, digest), true);
    END IF;
    RETURN true;
END $$;
