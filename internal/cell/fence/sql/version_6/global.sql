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

-- Replica: the rows that a migration has written, as the text of records. When it has ended, those remain that the home's rows lack, with is_discarded.
CREATE TABLE IF NOT EXISTS cellshift.global_migrated_write (
    -- Orders the writes of one row. A sequence would change the session's lastval.
    wal_position pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn(),
    relation regclass NOT NULL,
    -- The text of the key's array, as in the home's log. Only an UPDATE has one.
    row_key text COLLATE "C",
    column_names text[] NOT NULL,
    -- The numbers of those columns in relation, which outlast a rename.
    column_numbers smallint[] NOT NULL,
    old_row text,
    new_row text,
    -- The session has read a tenants' table in a transaction that has written a global one.
    follows_tenant_access boolean NOT NULL,
    is_discarded boolean NOT NULL DEFAULT false
);
CREATE INDEX IF NOT EXISTS global_migrated_write_pending ON cellshift.global_migrated_write (relation) WHERE NOT is_discarded;
CREATE INDEX IF NOT EXISTS global_migrated_write_row_key ON cellshift.global_migrated_write (md5(row_key)) WHERE row_key IS NOT NULL;
ALTER TABLE cellshift.global_migrated_write REPLICA IDENTITY FULL;

-- Home: the log lacks the keys of some deleted rows, so a joining replica's row that the home lacks can be one of them.
ALTER TABLE cellshift.global_table ADD IF NOT EXISTS has_unlogged_deletions boolean NOT NULL DEFAULT true;
ALTER TABLE cellshift.global_table ALTER has_unlogged_deletions SET DEFAULT false;

-- Home: the tables whose name this one has taken, and whose tombstones therefore apply to it too.
ALTER TABLE cellshift.global_table ADD IF NOT EXISTS replaced_relations regclass[] NOT NULL DEFAULT '{}';
-- The types of column_numbers at the write.
ALTER TABLE cellshift.global_migrated_write ADD IF NOT EXISTS column_types oid[];
-- The home's run has updated the row too, so every replica's run has ended.
ALTER TABLE cellshift.global_migrated_write ADD IF NOT EXISTS is_run_on_home boolean NOT NULL DEFAULT false;
