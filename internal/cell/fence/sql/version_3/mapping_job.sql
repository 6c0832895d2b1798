-- The replication job that has chosen a key mapping. It is NULL in the rows of format version 2.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.key_mapping'::regclass AND attname = 'job_id') THEN
        ALTER TABLE cellshift.key_mapping ADD COLUMN job_id text;
    END IF;
END $$;
