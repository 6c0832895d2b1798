-- Tombstones. deletion_number is shared by the rows of one statement, and orders the statements. old_row is the text of the deleted record.
-- A replica keeps the relation and the key of each tombstone that it has applied.
DO $$ BEGIN
    IF to_regclass('cellshift.global_deletion_number') IS NULL THEN
        CREATE SEQUENCE cellshift.global_deletion_number;
        ALTER TABLE cellshift.global_change ADD IF NOT EXISTS deletion_number bigint, ADD IF NOT EXISTS old_columns text[], ADD IF NOT EXISTS old_row text;
        ALTER TABLE cellshift.global_table
            ADD IF NOT EXISTS id uuid,
            -- Replica: the id of the home's table at the last comparison. It outlasts a rename.
            ADD IF NOT EXISTS home_id uuid,
            -- Replica: a migration has created the table after its rule, and may have filled it on every cell.
            ADD IF NOT EXISTS is_created boolean NOT NULL DEFAULT false;
        -- A volatile default in ADD would rewrite the table, which is then empty in the snapshot of a running mover's batch.
        UPDATE cellshift.global_table SET id = gen_random_uuid() WHERE id IS NULL;
        ALTER TABLE cellshift.global_table ALTER id SET DEFAULT gen_random_uuid(), ALTER id SET NOT NULL;
        -- Replica: the quoted names of the tables that it has compared. A new table with such a name holds copies of the home's rows.
        ALTER TABLE cellshift.global_state ADD IF NOT EXISTS replicated_tables text[] NOT NULL DEFAULT '{}';
    END IF;
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.global_state'::regclass AND attname = 'former_home_tables') THEN
        -- Replica: the quoted names of the tables that were global under another home, as in a restored backup, until their first comparison.
        ALTER TABLE cellshift.global_state ADD former_home_tables text[] NOT NULL DEFAULT '{}';
    END IF;
END $$;

-- Home: what each replica has reported. home_snapshot is NULL until its first report.
CREATE TABLE IF NOT EXISTS cellshift.global_replica (
    cell_name text PRIMARY KEY,
    home_snapshot pg_snapshot
);

-- Home: a hash of each deleted value that other tables can reference. No new row may have it.
CREATE TABLE IF NOT EXISTS cellshift.global_deleted_key (
    relation regclass,
    key_hash bigint,
    transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
    PRIMARY KEY (relation, key_hash)
);
CREATE INDEX IF NOT EXISTS global_deleted_key_transaction_id ON cellshift.global_deleted_key (transaction_id);
