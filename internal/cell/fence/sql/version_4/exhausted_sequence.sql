-- The positions that a tenant's own sequences had at its last seal.
CREATE TABLE IF NOT EXISTS cellshift.exhausted_sequence (
    tenant text COLLATE "C",
    quoted_name text,
    attempt bigint NOT NULL,
    last_value bigint NOT NULL,
    is_called boolean NOT NULL,
    PRIMARY KEY (tenant, quoted_name)
);
