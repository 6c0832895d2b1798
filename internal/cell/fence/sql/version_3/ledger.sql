-- The round ledger. ledger.sql has its functions.

-- Source: the last round whose changes have left the log or the spool.
CREATE TABLE IF NOT EXISTS cellshift.source_ledger (
    tenant text COLLATE "C" PRIMARY KEY,
    ledger_id text NOT NULL DEFAULT '',
    -- The slot incarnation to which the positions of both cells refer.
    incarnation text NOT NULL DEFAULT '',
    round_number bigint NOT NULL DEFAULT 0,
    applied_lsn pg_lsn NOT NULL DEFAULT '0/0',
    -- The rows that movers have inserted into spooled_change, less those that recorded rounds have deleted.
    spooled_count bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20);

-- Source: the latest markers of each log reader. A source that was restored from an older copy lacks them.
CREATE TABLE IF NOT EXISTS cellshift.log_marker (
    reader_id text COLLATE "C" NOT NULL,
    marker_number bigint NOT NULL,
    written_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (reader_id, marker_number)
);

-- Target: the last round that is durable. Every key of the tenant that was committed
-- before applied_lsn is applied, spooled or waiting for its chunk.
CREATE TABLE IF NOT EXISTS cellshift.target_ledger (
    tenant text COLLATE "C" PRIMARY KEY,
    ledger_id text NOT NULL,
    round_number bigint NOT NULL DEFAULT 0,
    applied_lsn pg_lsn NOT NULL DEFAULT '0/0',
    -- The marker of that round.
    reader_id text,
    marker_number bigint,
    -- Not NULL once the current run has found a verified record of every chunk.
    verified_chunk_count bigint
) WITH (fillfactor = 20);
