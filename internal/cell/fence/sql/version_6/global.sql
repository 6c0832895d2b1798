DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.global_state'::regclass AND attname = 'log_id') THEN
        -- The identity of the home's log, or of the log that a replica's position refers to. All cells and backups of an earlier version get the same one.
        ALTER TABLE cellshift.global_state ADD log_id uuid NOT NULL DEFAULT '00000000-0000-0000-0000-000000000000';
        ALTER TABLE cellshift.global_state ALTER log_id SET DEFAULT gen_random_uuid();
        ALTER TABLE cellshift.global_deleted_key ADD IF NOT EXISTS deleted_at timestamptz NOT NULL DEFAULT now();
        CREATE INDEX IF NOT EXISTS global_deleted_key_deleted_at ON cellshift.global_deleted_key (deleted_at);
    END IF;
END $$;

-- Tombstones: the custom settings that the deletion's triggers read, with null for one that its session lacked.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.global_change'::regclass AND attname = 'settings') THEN
        ALTER TABLE cellshift.global_change ADD settings jsonb;
    END IF;
END $$;
