-- One row for each transaction of `cellshift migrate` that has written a tenant's fenced copy, until the cell owns the tenant or has
-- deleted the copy. Such a copy can have rows that exist nowhere else. is_reported is true once the authority has outdated its audit.
CREATE TABLE IF NOT EXISTS cellshift.migrated_copy (
    tenant text COLLATE "C" NOT NULL,
    id uuid NOT NULL DEFAULT gen_random_uuid(),
    is_reported boolean NOT NULL DEFAULT false,
    PRIMARY KEY (tenant, id)
);

-- True once a later comparison with the owner has preserved the rows that differ.
DO $$ BEGIN
    -- ADD COLUMN IF NOT EXISTS would wait for an open migration.
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.migrated_copy'::regclass AND attname = 'is_audited') THEN
        ALTER TABLE cellshift.migrated_copy ADD COLUMN is_audited boolean NOT NULL DEFAULT false;
    END IF;
END $$;
