-- The round ledger, by which the two cells prove that a verified copy has received every change.
-- A target's entry travels to the source as the text of its cellshift.target_ledger row.
-- SQLSTATEs: CS020 the ledger is violated, CS021 the source has changes that the final round lacks.

CREATE OR REPLACE FUNCTION cellshift.raise_ledger_violation(message text, VARIADIC arguments text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION '%', format(message, VARIADIC arguments) USING ERRCODE = 'CS020';
END $$;

-- Starts the source's side of a ledger that requires the target to have first_round.
CREATE OR REPLACE FUNCTION cellshift.reset_source_ledger(tenant_key text, new_id text, new_incarnation text, first_round bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO cellshift.source_ledger (tenant, ledger_id, incarnation, round_number) VALUES (tenant_key, new_id, new_incarnation, first_round)
    ON CONFLICT (tenant) DO UPDATE SET ledger_id = new_id, incarnation = new_incarnation, round_number = first_round, applied_lsn = '0/0';
    -- The row is locked now, so every spool write has either committed or not yet been counted.
    UPDATE cellshift.source_ledger SET spooled_count = (SELECT count(*) FROM cellshift.spooled_change WHERE tenant = tenant_key)
    WHERE tenant = tenant_key;
END $$;

CREATE OR REPLACE FUNCTION cellshift.reset_target_ledger(tenant_key text, new_id text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO cellshift.target_ledger (tenant, ledger_id) VALUES (tenant_key, new_id)
    ON CONFLICT (tenant) DO UPDATE SET ledger_id = new_id, round_number = 0, applied_lsn = '0/0',
        reader_id = NULL, marker_number = NULL, verified_chunk_count = NULL;
END $$;

-- Target: records a round that follows required_round and covers the log from start_lsn to end_lsn.
-- The commit makes all earlier asynchronous commits durable.
CREATE OR REPLACE FUNCTION cellshift.record_applied_round(tenant_key text, expected_id text, required_round bigint, start_lsn pg_lsn,
    new_round bigint, end_lsn pg_lsn, new_reader_id text, new_marker_number bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    entry cellshift.target_ledger;
BEGIN
    UPDATE cellshift.target_ledger SET round_number = greatest(round_number, new_round), applied_lsn = greatest(applied_lsn, end_lsn),
        reader_id = new_reader_id, marker_number = greatest(new_marker_number, CASE WHEN reader_id = new_reader_id THEN marker_number END)
    WHERE tenant = tenant_key AND ledger_id = expected_id AND round_number >= required_round AND applied_lsn >= start_lsn;
    IF NOT FOUND THEN
        SELECT * INTO entry FROM cellshift.target_ledger WHERE tenant = tenant_key AND ledger_id = expected_id;
        PERFORM cellshift.raise_ledger_violation('the target has %s, and the log reader has released round %s up to LSN %s',
            coalesce('round ' || entry.round_number::text || ' up to LSN ' || entry.applied_lsn::text, 'no ledger'), required_round::text, start_lsn::text);
    END IF;
END $$;

-- Target: requires that each of relations has exactly its expected number of chunks, all verified
-- under its signature. Returns the first relation that does not, whose chunks are then planned again.
CREATE OR REPLACE FUNCTION cellshift.record_verified_chunks(tenant_key text, relations text[], signatures text[], chunk_counts bigint[]) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    incomplete_relations text[];
BEGIN
    SELECT array_agg(expected.relation) INTO incomplete_relations
    FROM unnest(relations, signatures, chunk_counts) AS expected(relation, signature, chunk_count), LATERAL (
        SELECT count(*), max(chunk_index) + 1, bool_and(verified_signature = expected.signature)
        FROM cellshift.chunk WHERE tenant = tenant_key AND relation = expected.relation
    ) AS recorded(chunk_count, index_count, is_verified)
    WHERE (recorded.chunk_count = expected.chunk_count AND recorded.index_count = expected.chunk_count AND recorded.is_verified) IS NOT TRUE;
    UPDATE cellshift.chunk SET key_signature = '' WHERE tenant = tenant_key AND relation = ANY (incomplete_relations);
    UPDATE cellshift.target_ledger SET verified_chunk_count = CASE WHEN incomplete_relations IS NULL
        THEN (SELECT coalesce(sum(chunk_count), 0) FROM unnest(chunk_counts) AS chunk_count) END
    WHERE tenant = tenant_key;
    RETURN incomplete_relations[1];
END $$;

-- Source: raises unless the target has every round that this cell has released, and no round from a history that this cell has lost.
CREATE OR REPLACE FUNCTION cellshift.check_target_entry(tenant_key text, entry cellshift.target_ledger) RETURNS cellshift.source_ledger
LANGUAGE plpgsql AS $$
DECLARE
    released cellshift.source_ledger;
BEGIN
    SELECT * INTO released FROM cellshift.source_ledger WHERE tenant = tenant_key;
    IF (released.ledger_id = entry.ledger_id) IS NOT TRUE THEN
        PERFORM cellshift.raise_ledger_violation('the target has ledger %L, and the source has ledger %L', entry.ledger_id, released.ledger_id);
    ELSIF entry.round_number < released.round_number OR entry.applied_lsn < released.applied_lsn THEN
        PERFORM cellshift.raise_ledger_violation('the target has round %s up to LSN %s, and the source has released round %s up to LSN %s',
            entry.round_number::text, entry.applied_lsn::text, released.round_number::text, released.applied_lsn::text);
    ELSIF entry.reader_id IS NOT NULL
        AND NOT EXISTS (SELECT FROM cellshift.log_marker WHERE reader_id = entry.reader_id AND marker_number >= entry.marker_number) THEN
        PERFORM cellshift.raise_ledger_violation('the target has round %s up to LSN %s, whose marker the source has lost',
            entry.round_number::text, entry.applied_lsn::text);
    END IF;
    RETURN released;
END $$;

-- Source: raises if a row of the spool was deleted, or inserted, without an entry in the ledger.
CREATE OR REPLACE FUNCTION cellshift.check_spool_count(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.raise_ledger_violation('the spool has %s changes, and the ledger has counted %s', actual.row_count::text, spooled_count::text)
    FROM cellshift.source_ledger, (SELECT count(*) FROM cellshift.spooled_change WHERE tenant = tenant_key) AS actual(row_count)
    WHERE tenant = tenant_key AND spooled_count <> actual.row_count;
END $$;

-- Target: raises unless the ledger still has the entry that check_final_round was given. The final round's transfers change only its marker.
CREATE OR REPLACE FUNCTION cellshift.check_entry_unchanged(tenant_key text, entry cellshift.target_ledger) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM cellshift.target_ledger WHERE tenant = tenant_key AND ledger_id = entry.ledger_id AND round_number = entry.round_number
        AND applied_lsn = entry.applied_lsn AND verified_chunk_count IS NOT DISTINCT FROM entry.verified_chunk_count;
    IF NOT FOUND THEN
        PERFORM cellshift.raise_ledger_violation('the ledger of tenant %s on the target is missing, or has changed during the final round', tenant_key);
    END IF;
END $$;

-- Source: the condition of a seal, in the transaction of its freeze. The target had previous_entry before the final round.
-- That round covers the log up to end_lsn and the spooled changes with drained_versions. The target records it concurrently.
CREATE OR REPLACE FUNCTION cellshift.check_final_round(tenant_key text, previous_entry cellshift.target_ledger,
    end_lsn pg_lsn, final_reader_id text, final_marker_number bigint, drained_versions bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    released cellshift.source_ledger := cellshift.check_target_entry(tenant_key, previous_entry);
    freeze_lsn pg_lsn := current_setting('cellshift.freeze_lsn');
    final_entry cellshift.target_ledger := previous_entry;
BEGIN
    final_entry.applied_lsn := greatest(previous_entry.applied_lsn, end_lsn);
    final_entry.reader_id := final_reader_id;
    final_entry.marker_number := final_marker_number;
    PERFORM cellshift.check_target_entry(tenant_key, final_entry);
    IF final_entry.verified_chunk_count IS NULL THEN
        PERFORM cellshift.raise_ledger_violation('the target has no record that every chunk of tenant %s is verified', tenant_key);
    ELSIF final_entry.applied_lsn < freeze_lsn THEN
        RAISE EXCEPTION 'the target has the log up to LSN %, and the freeze began at LSN %', final_entry.applied_lsn, freeze_lsn USING ERRCODE = 'CS021';
    END IF;
    -- A count of the spool would visit the dead rows of a long catch-up, so only a failure pays for it.
    IF released.spooled_count <> cardinality(drained_versions) OR released.spooled_count > 0 AND released.spooled_count <>
        (SELECT count(*) FROM cellshift.spooled_change WHERE tenant = tenant_key AND version = ANY (drained_versions)) THEN
        PERFORM cellshift.check_spool_count(tenant_key);
        RAISE EXCEPTION 'the spool has % changes, of which the final round has not applied all', released.spooled_count USING ERRCODE = 'CS021';
    END IF;
    -- The seal is the first round of the reverse job's ledger. An older copy of this cell does not have it.
    UPDATE cellshift.target_ledger SET round_number = 1 WHERE tenant = tenant_key;
END $$;

-- Source: records a round before its changes leave the log, or while they leave the spool. The commit is
-- asynchronous: the deletion is lost with it, and the reader flushes the log before it advances the slot.
CREATE OR REPLACE FUNCTION cellshift.record_released_round(tenant_key text, expected_id text, new_round bigint, end_lsn pg_lsn, drained_versions bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    deleted_count bigint := 0;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    IF cardinality(drained_versions) > 0 THEN
        -- A plan for one size of the array can be quadratic for another. The rows are locked in the order of spool_changes.
        EXECUTE 'DELETE FROM cellshift.spooled_change WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM cellshift.spooled_change WHERE tenant = $1 AND version = ANY ($2) ORDER BY digest FOR UPDATE))' USING tenant_key, drained_versions;
        GET DIAGNOSTICS deleted_count = ROW_COUNT;
    END IF;
    UPDATE cellshift.source_ledger SET spooled_count = spooled_count - deleted_count,
        round_number = CASE WHEN ledger_id = expected_id THEN greatest(round_number, new_round) ELSE round_number END,
        applied_lsn = CASE WHEN ledger_id = expected_id THEN greatest(applied_lsn, end_lsn) ELSE applied_lsn END
    WHERE tenant = tenant_key;
END $$;

-- Source: adds changes to the spool and counts them. The commit needs no standby, because a failover voids the verification.
CREATE OR REPLACE FUNCTION cellshift.spool_changes(tenant_key text, changes bytea[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('synchronous_commit', 'local', true);
    -- A new version keeps a batch that has already read the change from deleting it.
    -- The order prevents deadlocks between concurrent writers.
    WITH written AS (
        INSERT INTO cellshift.spooled_change (tenant, digest, change)
        SELECT DISTINCT ON (2) tenant_key, sha256(change), change FROM unnest(changes) AS change ORDER BY 2
        ON CONFLICT (tenant, digest) DO UPDATE SET version = excluded.version
        RETURNING xmax = 0 AS is_inserted
    )
    INSERT INTO cellshift.source_ledger AS entry (tenant, spooled_count) SELECT tenant_key, count(*) FROM written WHERE is_inserted
    ON CONFLICT (tenant) DO UPDATE SET spooled_count = entry.spooled_count + excluded.spooled_count;
END $$;

-- Runs the ledger's statements of a cutover for the key of warm_cutover_plans, which is frozen.
CREATE OR REPLACE FUNCTION cellshift.warm_ledger_plans(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.reset_source_ledger(tenant_key, '', '', 0), cellshift.reset_target_ledger(tenant_key, '');
    INSERT INTO cellshift.log_marker VALUES (tenant_key, 0) ON CONFLICT DO NOTHING;
    PERFORM cellshift.record_applied_round(tenant_key, '', 0, '0/0', 1, pg_current_wal_insert_lsn(), tenant_key, 0);
    UPDATE cellshift.target_ledger SET verified_chunk_count = 0 WHERE tenant = tenant_key;
    PERFORM cellshift.check_entry_unchanged(tenant_key, entry), cellshift.check_final_round(tenant_key, entry, '0/0', tenant_key, 0, '{}')
    FROM cellshift.target_ledger AS entry WHERE tenant = tenant_key;
END $$;
