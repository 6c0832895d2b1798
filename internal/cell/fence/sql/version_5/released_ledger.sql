-- Old copy: the last marker that it has applied, after its replication has ended.
CREATE TABLE IF NOT EXISTS cellshift.released_ledger (
    tenant text COLLATE "C" PRIMARY KEY,
    ledger_id text NOT NULL,
    reader_id text NOT NULL,
    marker_number bigint NOT NULL
);

-- The released ledgers whose every write is in the history of this cell's rows. Unlike a marker, a record moves with its tenant, and does not expire.
CREATE TABLE IF NOT EXISTS cellshift.covered_ledger (
    tenant text COLLATE "C" NOT NULL,
    ledger_id text NOT NULL,
    PRIMARY KEY (tenant, ledger_id)
);
