-- Holds the deferred check of the shared rows that a tenant's transaction has looked up without their locks, as pending_orphan does.
DO $$ BEGIN
    IF to_regclass('cellshift.pending_lookup') IS NULL THEN
        CREATE UNLOGGED TABLE cellshift.pending_lookup (tenant text NOT NULL, token text NOT NULL);
        ALTER TABLE cellshift.pending_lookup REPLICA IDENTITY FULL;
    END IF;
END $$;
