-- Old copy: each table's signature at the flip. While it is unchanged, the reverse job has read
-- every change of the columns with column_versions, so no event after the flip can explain a difference in them.
CREATE TABLE IF NOT EXISTS cellshift.copy_audit_baseline (
    tenant text NOT NULL,
    relation text NOT NULL,
    epoch bigint NOT NULL,
    signature text NOT NULL,
    column_versions text[] NOT NULL,
    PRIMARY KEY (tenant, relation)
);

-- Old copy: the keys that a copy audit has found to differ. key has the owner's values, and
-- old_rows the text of this cell's rows, if it had any. A purge deletes these records, except those that
-- are both missing and explained: the owner may have lost their rows, and no operator has looked at them.
CREATE TABLE IF NOT EXISTS cellshift.copy_audit_difference (
    tenant text NOT NULL,
    epoch bigint NOT NULL,
    relation text NOT NULL,
    key_digest bytea NOT NULL,
    key text[],
    -- The latest audit that has found the difference.
    request bigint NOT NULL,
    description text NOT NULL,
    is_explained boolean NOT NULL,
    -- The owner has fewer rows with the key, or none.
    is_missing boolean NOT NULL,
    old_rows text[],
    -- A record without a key counts the differences that exceeded the size limit.
    key_count bigint NOT NULL DEFAULT 1,
    PRIMARY KEY (tenant, epoch, relation, key_digest)
);

-- The latest copy audit that has compared the chunk.
DO $$ BEGIN
    -- ADD COLUMN IF NOT EXISTS would wait for every chunk in flight.
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.chunk'::regclass AND attname = 'audit_request') THEN
        ALTER TABLE cellshift.chunk ADD COLUMN audit_request bigint NOT NULL DEFAULT 0;
    END IF;
END $$;
