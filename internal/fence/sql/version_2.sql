-- Migrates the tables from format version 1 to 2, which adds the state of claims.sql.

-- A part of the range that get_claim_range gives the key. NULL for a shared or reference row.
ALTER TABLE cellshift.detached_parent ADD COLUMN claim int8range, ADD EXCLUDE USING gist (claim WITH &&) WHERE (claim IS NOT NULL);

-- False if the row may dangle, and only must not name an imported key.
ALTER TABLE cellshift.pending_orphan ADD COLUMN needs_parent boolean NOT NULL DEFAULT true, ADD COLUMN file_node oid;

-- Its result has more columns now.
DROP FUNCTION IF EXISTS cellshift.evaluate_image;

-- Updated by every transaction that has called lock_claims. Like move_counter, it is never locked.
CREATE TABLE cellshift.claim_counter (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    claim_count bigint NOT NULL DEFAULT 0
);

-- Parent keys that applications have deleted during an import. Transactions with
-- an ID or a snapshot before horizon can have seen the parent.
CREATE TABLE cellshift.released_key (key_hash bigint NOT NULL, horizon xid8);
CREATE INDEX ON cellshift.released_key (key_hash);
ALTER TABLE cellshift.released_key REPLICA IDENTITY FULL;
