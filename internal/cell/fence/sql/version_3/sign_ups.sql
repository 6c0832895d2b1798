-- Holds the deferred check of a new root row, as pending_orphan does.
CREATE UNLOGGED TABLE IF NOT EXISTS cellshift.pending_sign_up (tenant text COLLATE "C" NOT NULL);
DO $$
BEGIN
    IF (SELECT relreplident <> 'f' FROM pg_class WHERE oid = 'cellshift.pending_sign_up'::regclass) THEN
        ALTER TABLE cellshift.pending_sign_up REPLICA IDENTITY FULL;
    END IF;
END $$;
