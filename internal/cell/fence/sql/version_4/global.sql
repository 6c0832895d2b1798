-- Global tables. Package global describes their replication.

-- Has one row while the cell has global tables. A replica's position is NULL until its first synchronization.
CREATE TABLE IF NOT EXISTS cellshift.global_state (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    home_cell text NOT NULL,
    is_home boolean NOT NULL,
    -- The global tables of the tenancy file that do not exist on this cell.
    missing_tables text[] NOT NULL DEFAULT '{}',
    home_snapshot pg_snapshot,
    change_count bigint,
    checksum bigint,
    -- The number of transactions that have inserted rows into a referenced table of this replica.
    insertion_count bigint NOT NULL DEFAULT 0,
    error text NOT NULL DEFAULT '',
    created_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE IF NOT EXISTS cellshift.global_table (
    relation regclass PRIMARY KEY,
    definition jsonb NOT NULL,
    -- Replica: the table's storage and columns on both cells at its last comparison. NULL until the first.
    signature text,
    -- Replica: the first comparison replaces a row that differs from the home's.
    prefers_home boolean NOT NULL DEFAULT false
);

-- The home's log. A replica keeps the entries that it has applied, without relation and key.
-- operation is I(nsert), U(pdate), D(elete), M(erge from a replica) or T(able, if the keys are unknown).
CREATE TABLE IF NOT EXISTS cellshift.global_change (
    transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
    token bigint NOT NULL DEFAULT hashtextextended(gen_random_uuid()::text, 0),
    relation regclass,
    key text[],
    operation text NOT NULL,
    -- True for the deletion of a row whose referential actions must run on every cell.
    is_tombstone boolean NOT NULL DEFAULT false,
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX IF NOT EXISTS global_change_transaction_id ON cellshift.global_change (transaction_id);
ALTER TABLE cellshift.global_change REPLICA IDENTITY FULL;

-- Earlier positions of the home. The log has every entry that is not visible in the oldest one.
CREATE TABLE IF NOT EXISTS cellshift.global_checkpoint (
    change_count bigint PRIMARY KEY,
    checksum bigint NOT NULL,
    home_snapshot pg_snapshot NOT NULL,
    system_id bigint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now()
);

-- Replica: the tables that a migration or an operator has written.
CREATE TABLE IF NOT EXISTS cellshift.global_modification (
    relation regclass,
    transaction_id xid8 DEFAULT pg_current_xact_id(),
    PRIMARY KEY (relation, transaction_id)
);

-- Replica: registers that every snapshot can read. They describe the latest synchronization:
-- its number, its start in microseconds since the epoch, and global_state.insertion_count after it.
-- They are logged because an unlogged sequence can be unreadable on a promoted standby.
CREATE SEQUENCE IF NOT EXISTS cellshift.global_cycle MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS cellshift.global_cycle_time MINVALUE 0;
CREATE SEQUENCE IF NOT EXISTS cellshift.global_insertion_count MINVALUE 0;
