-- These let a mover send a step before it has the result of the previous one. The server keeps the order.
-- SQLSTATEs: CS008 a check that was sent with its commit has found a row, CS009 a transfer has not committed.

CREATE OR REPLACE FUNCTION cellshift.raise_failed_check() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION 'a check of a transfer has found a row, so the mover repeats the transfer and examines that row' USING ERRCODE = 'CS008';
END $$;

-- Returns the transaction's ID, for which wait_for_transfers can then wait.
CREATE OR REPLACE FUNCTION cellshift.register_transfer() RETURNS xid8
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('transfer ' || pg_current_xact_id()::text));
    RETURN pg_current_xact_id();
END $$;

-- Returns when all of transaction_ids have ended, and raises unless they have committed.
CREATE OR REPLACE FUNCTION cellshift.wait_for_transfers(transaction_ids xid8[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    transaction_id xid8;
BEGIN
    FOREACH transaction_id IN ARRAY transaction_ids LOOP
        PERFORM pg_advisory_xact_lock_shared(cellshift.get_named_lock('transfer ' || transaction_id::text));
        IF pg_xact_status(transaction_id) IS DISTINCT FROM 'committed' THEN
            RAISE EXCEPTION 'transaction % of the final round has not committed', transaction_id USING ERRCODE = 'CS009';
        END IF;
    END LOOP;
END $$;

-- Reports whether every standby has replayed the position in the setting cellshift.replay_target. It waits up to about 50 ms.
CREATE OR REPLACE FUNCTION cellshift.wait_for_replay() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    target_lsn pg_lsn := nullif(current_setting('cellshift.replay_target'), '');
BEGIN
    FOR poll_index IN 1 .. 50 LOOP
        IF target_lsn IS NULL OR coalesce(cellshift.get_replay_position() >= target_lsn, true) THEN
            RETURN true;
        END IF;
        PERFORM pg_sleep(0.001);
    END LOOP;
    RETURN false;
END $$;
