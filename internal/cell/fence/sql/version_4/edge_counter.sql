DO $$
BEGIN
    IF to_regclass('cellshift.edge_counter') IS NULL THEN
        -- Tells an old snapshot which edges can have ended since: see old_snapshots.sql. Like move_counter, its rows are never locked.
        CREATE TABLE cellshift.edge_counter (bucket integer PRIMARY KEY, end_count bigint NOT NULL DEFAULT 0) WITH (fillfactor = 50);
        -- Earlier formats did not log every ended edge, so a move in progress needs a new ledger.
        UPDATE cellshift.source_ledger SET incarnation = '';
    END IF;
END $$;
INSERT INTO cellshift.edge_counter (bucket) SELECT generate_series(-2, 1023) ON CONFLICT DO NOTHING;
