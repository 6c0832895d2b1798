-- The sums of these columns are the cell's catalog versions: see advance_catalog_version. Routers read them as the application's role.
CREATE TABLE IF NOT EXISTS cellshift.catalog_change (
    schema_increment bigint NOT NULL,
    code_increment bigint NOT NULL,
    lock_increment bigint NOT NULL
);
DO $$
BEGIN
    -- A publication of all tables refuses deletions from a table without a replica identity.
    IF (SELECT relreplident <> 'f' FROM pg_class WHERE oid = 'cellshift.catalog_change'::regclass) THEN
        ALTER TABLE cellshift.catalog_change REPLICA IDENTITY FULL;
    END IF;
END $$;

-- The coordinator's last analysis of the application's code. Package cellcode defines the columns.
CREATE TABLE IF NOT EXISTS cellshift.code_summary (
    encoding_version integer PRIMARY KEY,
    catalog_state text NOT NULL,
    code_version bigint NOT NULL,
    lock_version bigint NOT NULL,
    analysis_time bigint NOT NULL,
    content_hash bigint NOT NULL,
    content bytea NOT NULL
);
