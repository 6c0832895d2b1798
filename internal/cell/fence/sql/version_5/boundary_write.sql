-- The rows that do not move with a moving tenant, and whose write can make its cutover lose data or break a reference.
-- No round reads such a row, so each cutover attempt checks these records inside its freeze. See boundary.sql.
CREATE TABLE IF NOT EXISTS cellshift.boundary_write (
    tenant text COLLATE "C" NOT NULL,
    id uuid NOT NULL DEFAULT gen_random_uuid(),
    cause text NOT NULL CHECK (cause IN ('referrer', 'unowned', 'own_change', 'other_change')),
    -- Unlike an oid, a regclass survives a restore from pg_dump.
    relation regclass NOT NULL,
    -- NULL stands for every row of the table, whose key has changed since the write.
    key text[],
    -- Set if the tenant was active. Such a record expires, as one of deleted_key does.
    written_before_move_at timestamptz,
    PRIMARY KEY (tenant, id)
);

DO $$ BEGIN
    IF to_regclass('cellshift.boundary_write_time') IS NULL THEN
        CREATE INDEX boundary_write_time ON cellshift.boundary_write (written_before_move_at) WHERE written_before_move_at IS NOT NULL;
    END IF;
END $$;
