-- An operator clears refuses_old_ids when no client can still hold an ID from before the remap.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.key_mapping'::regclass AND attname = 'refuses_old_ids') THEN
        ALTER TABLE cellshift.key_mapping ADD COLUMN refuses_old_ids boolean NOT NULL DEFAULT true;
    END IF;
END $$;
