-- The parent keys that the cell's own tenants have deleted recently. See deleted_parents.sql. It has no unique index, so that it makes no DELETE wait.
CREATE TABLE IF NOT EXISTS cellshift.deleted_key (
    key_digest bigint NOT NULL,
    tenant text COLLATE "C" NOT NULL,
    deleted_at timestamptz NOT NULL DEFAULT clock_timestamp()
);

DO $$ BEGIN
    IF to_regclass('cellshift.deleted_key_digest') IS NULL THEN
        CREATE INDEX deleted_key_digest ON cellshift.deleted_key (key_digest);
        CREATE INDEX deleted_key_time ON cellshift.deleted_key (deleted_at);
        ALTER TABLE cellshift.deleted_key REPLICA IDENTITY FULL;
    END IF;
END $$;
