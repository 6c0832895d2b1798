-- Has no rows. A transaction that passes the read guard of an exporting tenant holds an ACCESS SHARE lock on it.
CREATE TABLE IF NOT EXISTS cellshift.export_reader (singleton boolean PRIMARY KEY) WITH (vacuum_truncate = false);

-- The transactions that were open when the fence began to prepare for a tenant's export or import at epoch.
-- identifiers is NULL until they are listed.
CREATE TABLE IF NOT EXISTS cellshift.earlier_transaction (
    tenant text COLLATE "C",
    is_import boolean,
    epoch bigint NOT NULL,
    timeline integer,
    trigger_version text,
    identifiers text[],
    PRIMARY KEY (tenant, is_import)
);
