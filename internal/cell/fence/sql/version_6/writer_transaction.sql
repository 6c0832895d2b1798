-- The 64-bit ID of the transaction that has written a record. xmin alone repeats after a wraparound.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.detached_parent'::regclass AND attname = 'transaction_id') THEN
        ALTER TABLE cellshift.detached_parent ADD transaction_id xid8;
        ALTER TABLE cellshift.detached_parent ALTER transaction_id SET DEFAULT pg_current_xact_id();
        -- Only a mover's transfer sets it.
        ALTER TABLE cellshift.row_assignment ADD IF NOT EXISTS transaction_id xid8;
    END IF;
END $$;
