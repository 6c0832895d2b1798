-- The transactions and standbys that a move waits for.

-- The open and prepared transactions of this database, other than this session's. Vacuum and the server's own processes change no row.
-- A transaction keeps its identifier when it is prepared. Its locks pass to a holder without a pid one partition of the lock table
-- at a time, so one reading of pg_locks can show both holders, and only the identifier groups all of its locks.
CREATE OR REPLACE VIEW cellshift.open_transaction AS
SELECT locks.virtualtransaction AS identifier, locks.pid, coalesce(activity.xact_start, prepared.prepared) AS start_time,
    locks.is_writer, cellshift.widen_xid(activity.backend_xmin) AS snapshot_xmin,
    coalesce(activity.application_name = 'pg_dump', false) AS is_dump,
    coalesce(activity.application_name = 'cellshift' AND (activity.usename = SESSION_USER OR activity.usename ~ '^cellshift_cell_.*[$]replication$'), false) AS is_cellshift,
    CASE WHEN locks.pid IS NULL THEN format('prepared transaction %L of role %s, prepared %s ago', gid, owner, date_trunc('second', clock_timestamp() - prepared.prepared))
        ELSE format('transaction of pid %s (role %s, application "%s"), open for %s', locks.pid, activity.usename, activity.application_name,
            coalesce(date_trunc('second', clock_timestamp() - activity.xact_start)::text, 'an unknown time')) END AS description,
    ARRAY(SELECT coalesce(pg_partition_root(relation)::oid, relation) FROM unnest(locks.written_relations) AS relation) AS written_tables,
    locks.advisory_keys
FROM (
    SELECT max(pid) AS pid, virtualtransaction, bool_or(locktype = 'transactionid' OR locktype = 'relation' AND mode = 'RowExclusiveLock') AS is_writer,
        bool_or(database = (SELECT oid FROM pg_database WHERE datname = current_database())) AS has_local_lock,
        array_agg(transactionid) FILTER (WHERE locktype = 'transactionid') AS transaction_ids,
        array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode = 'RowExclusiveLock') AS written_relations,
        coalesce(array_agg((classid::bigint << 32) | objid::bigint) FILTER (WHERE locktype = 'advisory' AND objsubid = 1 AND granted AND mode = 'ShareLock'), '{}') AS advisory_keys
    FROM pg_locks GROUP BY virtualtransaction HAVING bool_or(pid IS NULL AND locktype = 'transactionid' OR virtualxid = virtualtransaction)
) AS locks
LEFT JOIN pg_stat_activity AS activity USING (pid)
LEFT JOIN pg_prepared_xacts AS prepared ON locks.pid IS NULL AND prepared.transaction = ANY (locks.transaction_ids)
WHERE CASE WHEN activity.pid IS NULL THEN locks.has_local_lock
    ELSE activity.datname = current_database() AND activity.usesysid IS NOT NULL AND activity.pid <> pg_backend_pid()
        AND activity.pid NOT IN (SELECT pid FROM pg_stat_get_progress_info('VACUUM')) END;

-- The transactions that have written, or can still write, without logging. Any other
-- snapshot notices an export through xmax, unless it precedes the tenant's registration.
-- A mover's transaction that holds the lease lock of an import writes only fenced rows.
CREATE OR REPLACE VIEW cellshift.unlogged_writer AS
SELECT * FROM cellshift.open_transaction
WHERE CASE WHEN is_cellshift THEN is_writer AND pid NOT IN (
        SELECT pid FROM cellshift.advisory_lock WHERE pid IS NOT NULL
            AND key IN (SELECT cellshift.get_lease_lock(tenant) FROM cellshift.ownership WHERE state = 'importing'))
    ELSE is_writer OR NOT is_dump AND snapshot_xmin <= (
        SELECT max(registration_xid) FROM cellshift.ownership JOIN cellshift.lease USING (tenant)
        WHERE state = 'exporting' AND registration_xid < pg_snapshot_xmax(pg_current_snapshot())) END;

-- writer_pid is NULL for a prepared transaction.
CREATE OR REPLACE FUNCTION cellshift.list_writers(tenant_key text, minimum_age interval)
RETURNS TABLE (writer_description text, age interval, is_cancellable boolean, writer_pid integer)
LANGUAGE plpgsql AS $$
DECLARE
    holders text[] := ARRAY(SELECT virtualtransaction FROM cellshift.advisory_lock
        WHERE key = cellshift.get_write_lock(tenant_key) AND granted AND NOT is_exclusive);
BEGIN
    IF holders <> '{}' THEN
        PERFORM pg_stat_clear_snapshot();
        RETURN QUERY SELECT description, clock_timestamp() - start_time, EXISTS (
            SELECT FROM pg_stat_get_activity(writer.pid) AS activity JOIN pg_roles ON oid = usesysid
            WHERE activity.pid = writer.pid AND (pg_has_role(oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
                AND (NOT rolsuper OR (SELECT rolsuper FROM pg_roles WHERE rolname = CURRENT_USER))), pid
        FROM cellshift.open_transaction AS writer WHERE identifier = ANY (holders) AND start_time <= clock_timestamp() - minimum_age ORDER BY start_time;
    END IF;
END $$;

-- Terminates a session unless its transaction is younger than began_before. A signal names only a process, so this
-- check leaves the shortest possible time in which the session can begin another transaction. A commit is spared, since the signal
-- would end its wait for the synchronous standbys, and make it visible before they have it.
CREATE OR REPLACE FUNCTION cellshift.terminate_transaction(session_pid integer, began_before timestamptz) RETURNS boolean
LANGUAGE plpgsql STRICT AS $$
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN coalesce((SELECT CASE WHEN xact_start < began_before AND coalesce(wait_event, '') !~* '^(SyncRep|WAL)' THEN pg_terminate_backend(pid) END
        FROM pg_stat_get_activity(session_pid)), false);
END $$;

-- Terminates the writers of at least minimum_age, only while a freeze waits for them, and returns their descriptions.
-- One that waits for another of them is skipped, since it may be short.
CREATE OR REPLACE FUNCTION cellshift.cancel_writers(tenant_key text, minimum_age interval, OUT descriptions text[], OUT has_skipped boolean)
LANGUAGE plpgsql AS $$
DECLARE
    pids integer[];
    listed_at timestamptz := clock_timestamp();
BEGIN
    has_skipped := false;
    IF EXISTS (SELECT FROM cellshift.advisory_lock WHERE key = cellshift.get_write_lock(tenant_key) AND is_exclusive AND NOT granted) THEN
        -- The selection is complete before the first termination, which unblocks other writers.
        WITH writer AS MATERIALIZED (SELECT * FROM cellshift.list_writers(tenant_key, minimum_age) WHERE is_cancellable),
        classified AS MATERIALIZED (SELECT *, pg_blocking_pids(writer_pid) && ARRAY(SELECT writer_pid FROM writer) AS is_blocked FROM writer)
        SELECT array_agg(writer_pid) FILTER (WHERE NOT is_blocked), array_agg(writer_description) FILTER (WHERE NOT is_blocked), coalesce(bool_or(is_blocked), false)
        INTO pids, descriptions, has_skipped FROM classified;
        descriptions := ARRAY(SELECT description FROM unnest(pids, descriptions) AS selected(pid, description) WHERE cellshift.terminate_transaction(pid, listed_at));
    END IF;
END $$;

-- Terminates the sessions of other roles that hold or request the lock of a freeze, and returns their roles. An advisory lock needs no privilege.
CREATE OR REPLACE FUNCTION cellshift.terminate_unauthorized_freezes() RETURNS SETOF name
LANGUAGE plpgsql AS $$
DECLARE
    write_locks bigint[] := ARRAY(SELECT cellshift.get_write_lock(tenant) FROM cellshift.ownership WHERE state = 'exporting');
BEGIN
    IF write_locks <> '{}' THEN
        RETURN QUERY SELECT usename FROM pg_stat_activity, pg_namespace
        WHERE CASE WHEN nspname = 'cellshift' AND NOT pg_has_role(usesysid, nspowner, 'MEMBER')
            AND pid = ANY (ARRAY(SELECT pid FROM cellshift.advisory_lock WHERE is_exclusive AND key = ANY (write_locks))) THEN pg_terminate_backend(pid) END;
    END IF;
END $$;

-- The streaming physical standbys. A logical walsender has a database, and a log archiver replays nothing.
CREATE OR REPLACE FUNCTION cellshift.list_standbys() RETURNS TABLE (pid integer, flush_lsn pg_lsn, replay_lsn pg_lsn, is_synchronous boolean)
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
        RAISE EXCEPTION 'role % must be a member of pg_read_all_stats to see the standbys', CURRENT_USER USING ERRCODE = 'insufficient_privilege';
    END IF;
    RETURN QUERY SELECT sender.pid, sender.flush_lsn, sender.replay_lsn, sender.sync_priority > 0 FROM pg_stat_get_wal_senders() AS sender
    WHERE sender.state = 'streaming' AND sender.replay_lsn IS NOT NULL AND (SELECT datid FROM pg_stat_get_activity(sender.pid)) IS NULL;
END $$;

-- The lowest position that a streaming standby has replayed, or NULL if there is none. For a standby
-- that the session has set as delayed, it is the position that a promotion would replay.
CREATE OR REPLACE FUNCTION cellshift.get_replay_position() RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
    delayed_pids integer[] := nullif(current_setting('cellshift.delayed_standbys', true), '');
BEGIN
    RETURN (SELECT min(CASE WHEN pid = ANY (delayed_pids) AND NOT is_synchronous THEN flush_lsn ELSE replay_lsn END) FROM cellshift.list_standbys());
END $$;

-- If a standby has not replayed target_lsn, this also commits a record, whose receipt makes the standby report again.
CREATE OR REPLACE FUNCTION cellshift.list_lagging_standbys(target_lsn pg_lsn)
RETURNS TABLE (sender_pid integer, description text, has_flushed boolean, is_synchronous boolean)
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY SELECT standby.pid, format('standby "%s" at %s', activity.application_name, coalesce(host(activity.client_addr), 'a Unix socket')),
        coalesce(standby.flush_lsn >= target_lsn, false), standby.is_synchronous
    FROM cellshift.list_standbys() AS standby, pg_stat_get_activity(standby.pid) AS activity WHERE standby.replay_lsn < target_lsn;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'local', true);
        PERFORM pg_logical_emit_message(true, 'cellshift_barrier', '');
    END IF;
END $$;

-- Returns NULL if every standby is current, and otherwise the position to wait for. A standby
-- reports its replay at once only when it reaches a commit with remote_apply.
CREATE OR REPLACE FUNCTION cellshift.request_replay_position() RETURNS pg_lsn
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.get_replay_position() < pg_current_wal_insert_lsn() THEN
        PERFORM set_config('synchronous_commit', 'remote_apply', true);
        RETURN pg_logical_emit_message(true, 'cellshift_barrier', '');
    END IF;
    RETURN NULL;
END $$;
