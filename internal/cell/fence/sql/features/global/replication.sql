-- The functions that only the triggers of global tables and their replicator call. ../../global.sql defines a position.

-- The condition is that of NOT pg_visible_in_snapshot, in a form that uses the index.
CREATE OR REPLACE FUNCTION cellshift.list_global_changes(since pg_snapshot) RETURNS SETOF cellshift.global_change
LANGUAGE sql STABLE SET enable_seqscan = off SET jit = off AS $$
    SELECT * FROM cellshift.global_change WHERE transaction_id >= pg_snapshot_xmax(since)
    UNION ALL
    SELECT * FROM cellshift.global_change WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip(since)))
$$;

-- True if this cell has exactly the entries of the given position, and possibly later ones.
CREATE OR REPLACE FUNCTION cellshift.contains_global_position(other_snapshot pg_snapshot, other_checksum bigint) RETURNS boolean
LANGUAGE sql STABLE AS $$
    SELECT coalesce(own.checksum = other_checksum
        OR own.checksum # (SELECT bit_xor(token) FROM cellshift.list_global_changes(other_snapshot)) = other_checksum, false)
    FROM cellshift.get_global_position() AS own
$$;

-- Replica: enables or disables the replication origin that the replicator has reserved, if any.
CREATE OR REPLACE FUNCTION cellshift.switch_global_origin(is_enabled boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (current_setting('cellshift.global_origin', true) <> '' AND cellshift.is_global_replicator()) IS NOT TRUE THEN
        RETURN;
    ELSIF is_enabled = pg_replication_origin_session_is_setup() THEN
        RETURN;
    ELSIF is_enabled THEN
        PERFORM pg_replication_origin_session_setup(current_setting('cellshift.global_origin'));
    ELSE
        PERFORM pg_replication_origin_session_reset();
    END IF;
END $$;

-- Makes each ascending sequence of root continue above its column's values.
CREATE OR REPLACE FUNCTION cellshift.advance_global_sequences(root regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('SELECT setval(%1$s, least(max(%2$I), %3$s)) FROM %4$s HAVING max(%2$I) > coalesce(pg_sequence_last_value(%1$s), %5$s - 1)',
            seqrelid, attname, seqmax, root, seqstart)
        FROM cellshift.list_global_sequences(root) JOIN pg_sequence ON seqrelid = sequence_oid JOIN pg_attribute ON (attrelid, attnum) = (root, column_number)
        WHERE seqincrement > 0 AND atttypid IN ('smallint'::regtype, 'integer'::regtype, 'bigint'::regtype)
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Refuses a write to a replica, unless it is a migration's or an operator's. The table is then compared with the home's again.
CREATE OR REPLACE FUNCTION cellshift.admit_replica_write(root regclass, home_cell text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cellshift.is_mover_session() THEN
        PERFORM FROM cellshift.open_migration WHERE id = current_setting('cellshift.migration', true) FOR SHARE;
        IF NOT FOUND THEN
            -- No handler for OTHERS may hide this. Without the field SCHEMA, no client retries it.
            RAISE EXCEPTION 'global table % is read-only on this cell: its home is cell %', root, home_cell USING
                ERRCODE = coalesce(nullif(cellshift.select_refusal_code(), '40001'), 'read_only_sql_transaction'),
                CONSTRAINT = 'cellshift_global', DETAIL = json_build_object('home', home_cell),
                HINT = format('Send the transaction to the home, through a router with dbname=DATABASE@cell:%s.', home_cell);
        END IF;
    END IF;
    INSERT INTO cellshift.global_modification VALUES (root) ON CONFLICT DO NOTHING;
END $$;

-- Replica: the caller waits for the replicator, which the deadlock detector cannot see. If the caller blocks it, also through a waiting migration, the caller fails.
-- Other sessions whose locks on rows have stopped the replica for seconds are terminated, as a standby terminates a conflicting query.
CREATE OR REPLACE FUNCTION cellshift.unblock_global_replicator() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
    blocker_pids integer[];
    terminates_blockers boolean;
BEGIN
    SELECT pg_blocking_pids(pid), waitstart < clock_timestamp() - interval '2 s' AND (locktype IN ('transactionid', 'tuple') OR locktype = 'relation' AND mode = 'ExclusiveLock')
    INTO blocker_pids, terminates_blockers FROM pg_locks
    WHERE NOT granted AND pid IN (SELECT pid FROM cellshift.advisory_lock WHERE key = hashtextextended('cellshift global replicator', 4) AND granted);
    IF pg_backend_pid() IN (WITH RECURSIVE blockers(pid) AS (SELECT unnest(blocker_pids) UNION SELECT unnest(pg_blocking_pids(pid)) FROM blockers) TABLE blockers) THEN
        RAISE EXCEPTION 'this transaction waits for the global tables of this cell, and holds a lock that their replication needs' USING
            ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift';
    ELSIF terminates_blockers AND NOT EXISTS (TABLE cellshift.open_migration) THEN
        PERFORM cellshift.terminate_transaction(pid, start_time) FROM pg_stat_get_activity(NULL) JOIN pg_roles ON oid = usesysid
        WHERE pid = ANY (blocker_pids) AND NOT rolsuper AND rolname <> CURRENT_USER;
    END IF;
END $$;

-- Pauses briefly and returns false, unless the replica has everything that the home had committed when get_global_cycle returned start_cycle.
CREATE OR REPLACE FUNCTION cellshift.poll_global_cycle(start_cycle bigint, start_time timestamptz) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.is_global_replicator() THEN
        RETURN true; -- A deletion's trigger has written a reference.
    ELSIF cellshift.get_global_cycle() >= start_cycle + 2 THEN
        IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
            AND (SELECT insertion_count FROM cellshift.global_state) < pg_sequence_last_value('cellshift.global_insertion_count') THEN
            RAISE EXCEPTION 'rows of global tables have arrived since the snapshot of this transaction' USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift';
        END IF;
        RETURN true;
    ELSIF clock_timestamp() > cellshift.get_wait_deadline(start_time) THEN
        RAISE EXCEPTION 'the global tables of this cell have not caught up with their home within 5 s' USING
            ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = '`cellshift cell list` shows the cause.';
    ELSIF clock_timestamp() > start_time + interval '300 ms' THEN
        PERFORM cellshift.unblock_global_replicator(), pg_sleep(0.045);
    END IF;
    PERFORM pg_sleep(0.005);
    RETURN false;
END $$;

-- A key that is deleted and inserted again names the old row on a replica that lacks the deletion, which would then remove the references to the new one.
-- A replica can lack it again after a failover or a restore, so the key stays reserved for as long as its tombstone.
-- Home: refuses a new row of root, whose referenced values have key_hashes, if a deleted row had one of them.
CREATE OR REPLACE FUNCTION cellshift.admit_global_insertion(root regclass, key_hashes bigint[]) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    probes tid[];
BEGIN
    IF cellshift.uses_transaction_snapshot() THEN
        -- This fails with 40001 for a deletion that the snapshot cannot see.
        WITH inserted AS (INSERT INTO cellshift.global_deleted_key SELECT root, unnest(key_hashes) ON CONFLICT DO NOTHING RETURNING ctid)
        SELECT ARRAY(TABLE inserted) INTO probes;
        DELETE FROM cellshift.global_deleted_key WHERE ctid = ANY (probes);
    END IF;
    IF EXISTS (SELECT FROM cellshift.global_deleted_key WHERE relation = root AND key_hash = ANY (key_hashes)) THEN
        RAISE EXCEPTION 'this row of global table % has the key of a deleted row, which other cells could take for that row', root USING
            ERRCODE = 'object_not_in_prerequisite_state',
            HINT = format('Use a new key, or update a row instead of deleting and inserting it. A deleted key is free after 30 days, '
                'or when an administrator has run on the home: SELECT cellshift.release_global_keys(%L);', root);
    END IF;
END $$;

-- Home, for an operator: frees the deleted keys of root whose deletion every replica has reported, and returns the number that stay reserved.
-- It also lets a joining replica insert the rows that the home lacks.
CREATE OR REPLACE FUNCTION cellshift.release_global_keys(root regclass) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    reserved_count bigint;
BEGIN
    DELETE FROM cellshift.global_deleted_key WHERE relation = root AND cellshift.is_applied_by_replicas(transaction_id);
    UPDATE cellshift.global_table SET has_unlogged_deletions = false WHERE relation = root AND has_unlogged_deletions;
    SELECT count(*) INTO reserved_count FROM cellshift.global_deleted_key WHERE relation = root;
    IF reserved_count > 0 THEN -- An error would roll back the release of the other keys.
        RAISE WARNING '% deleted keys of global table % stay reserved, because a replica or one of its standbys has not confirmed their deletion', reserved_count, root USING
            HINT = 'Repeat the call when `cellshift cell list` shows no lag, and every host in the DSN of each replica runs and streams.';
    END IF;
    RETURN reserved_count;
END $$;

-- Home: evaluates key_sql and hashes_sql, which call row_value cellshift_parent, and can use former names of its columns. Both results are NULL if one is dropped.
CREATE OR REPLACE FUNCTION cellshift.evaluate_renamed_key(root regclass, key_sql text, hashes_sql text, row_value anyelement, OUT row_key text[], OUT key_hashes bigint[])
LANGUAGE plpgsql AS $$
DECLARE
    from_sql text := format(' FROM (SELECT ($1).*%s) AS cellshift_parent', (SELECT string_agg(format(', ($1).%I AS %I', current_name, column_name), '')
        FROM cellshift.former_name WHERE relation = root AND former_label IS NULL AND current_name <> ''));
BEGIN
    EXECUTE 'SELECT ' || key_sql || from_sql INTO row_key USING row_value;
    EXECUTE 'SELECT ' || hashes_sql || from_sql INTO key_hashes USING row_value;
EXCEPTION WHEN undefined_function THEN
    key_hashes := ARRAY[hashtextextended(row_key::text, 0)]; -- The type has no hash function.
WHEN undefined_column THEN
    row_key := NULL;
END $$;
