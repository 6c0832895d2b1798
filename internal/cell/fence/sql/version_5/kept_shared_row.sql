-- The route's epoch if an abort has left the row on the cell. Only a move from that epoch's owner may refresh it.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.imported_shared_row'::regclass AND attname = 'kept_epoch') THEN
        ALTER TABLE cellshift.imported_shared_row ADD kept_epoch bigint;
    END IF;
END $$;
