-- When the last import of a tenant that had left this cell began. It is no column of ownership, which every guard locks.
CREATE TABLE IF NOT EXISTS cellshift.tenant_return (
    tenant text COLLATE "C" PRIMARY KEY,
    import_time timestamptz NOT NULL
);
