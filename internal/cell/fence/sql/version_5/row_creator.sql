-- The tenant whose transaction, or whose import, inserted a row of a shared table. It is empty for `cellshift migrate`. key is that of Table.GetAssignmentKey.
-- It has no unique index, so that it makes no INSERT wait or fail. Of a plain shared row's records only the latest counts; its tenant is NULL if it only supersedes older ones.
CREATE TABLE IF NOT EXISTS cellshift.row_creator (
    relation regclass NOT NULL,
    key text[] COLLATE "C" NOT NULL,
    tenant text COLLATE "C",
    created_at timestamptz NOT NULL DEFAULT clock_timestamp()
);

DO $$ BEGIN
    IF to_regclass('cellshift.row_creator_key') IS NULL THEN
        CREATE INDEX row_creator_key ON cellshift.row_creator USING hash (key); -- A B-tree would refuse a long key.
        CREATE INDEX row_creator_tenant ON cellshift.row_creator (tenant, relation);
        ALTER TABLE cellshift.row_creator REPLICA IDENTITY FULL;
        -- created: the tenant has created the row, which is requested unless another tenant uses it.
        -- is_key_change: the row was the tenant's under its previous key.
        ALTER TABLE cellshift.assignment_request DROP CONSTRAINT IF EXISTS assignment_request_stage_check,
            ADD CONSTRAINT assignment_request_stage_check CHECK (stage IN ('created', 'requested', 'assigned', 'known')),
            ADD IF NOT EXISTS is_key_change boolean NOT NULL DEFAULT false;
        -- Not NULL if the tenant was active, so that no trigger kept the assignment with its row. It is valid for a row whose xmin is lower.
        ALTER TABLE cellshift.row_assignment ADD IF NOT EXISTS preflight_xmin xid8;
    END IF;
END $$;
DROP FUNCTION IF EXISTS cellshift.release_purged_key(text, text[]);
