-- True if this session belongs to the open migration, which may then change the tenant's fenced copy. The change
-- voids the copy's verification. The row lock makes the end of the migration wait for this transaction.
CREATE OR REPLACE FUNCTION cellshift.admit_migration(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM cellshift.open_migration WHERE id = current_setting('cellshift.migration', true) FOR SHARE;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    -- The only visible records in progress are this transaction's. A mover can delete any other before this one commits.
    INSERT INTO cellshift.cascaded_change SELECT tenant_key WHERE NOT EXISTS (
        SELECT FROM cellshift.cascaded_change WHERE tenant = tenant_key COLLATE "C" AND pg_xact_status(cellshift.widen_xid(xmin)) = 'in progress');
    RETURN true;
END $$;
