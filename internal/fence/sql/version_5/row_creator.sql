-- The tenant whose transaction, or whose import, inserted a row of a shared table. It is empty for `cellshift migrate`. key is that of Table.GetAssignmentKey.
-- It has no unique index, so that it makes no INSERT wait or fail. A record can outlive its row, as after TRUNCATE.
CREATE TABLE IF NOT EXISTS cellshift.row_creator (
    relation regclass NOT NULL,
    key text[] COLLATE "C" NOT NULL,
    tenant text COLLATE "C" NOT NULL,
    created_at timestamptz NOT NULL DEFAULT clock_timestamp()
);

-- Holds the deferred check of a new shared row whose transaction has named no tenant yet, as pending_orphan does.
CREATE UNLOGGED TABLE IF NOT EXISTS cellshift.pending_creator (root oid NOT NULL, key text[] NOT NULL, is_assigned boolean NOT NULL);

DO $$ BEGIN
    IF to_regclass('cellshift.row_creator_key') IS NULL THEN
        CREATE INDEX row_creator_key ON cellshift.row_creator USING hash (key); -- A B-tree would refuse a long key.
        CREATE INDEX row_creator_tenant ON cellshift.row_creator (tenant, relation);
        ALTER TABLE cellshift.row_creator REPLICA IDENTITY FULL;
        ALTER TABLE cellshift.pending_creator REPLICA IDENTITY FULL;
        -- created: the tenant has created the row, which is requested unless another tenant uses it.
        -- reused: another tenant has given a row one of the tenant's keys.
        ALTER TABLE cellshift.assignment_request DROP CONSTRAINT IF EXISTS assignment_request_stage_check,
            ADD CONSTRAINT assignment_request_stage_check CHECK (stage IN ('created', 'reused', 'requested', 'assigned', 'known'));
    END IF;
END $$;
