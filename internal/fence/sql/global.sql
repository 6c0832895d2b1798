-- The functions of global tables. A position is a snapshot of the home, with the number of log entries that are
-- visible in it and the exclusive or of their tokens. Equal checksums mean equal rows.

-- The condition is that of NOT pg_visible_in_snapshot, in a form that uses the index.
CREATE OR REPLACE FUNCTION cellshift.list_global_changes(since pg_snapshot) RETURNS SETOF cellshift.global_change
LANGUAGE sql STABLE SET enable_seqscan = off SET jit = off AS $$
    SELECT * FROM cellshift.global_change WHERE transaction_id >= pg_snapshot_xmax(since)
    UNION ALL
    SELECT * FROM cellshift.global_change WHERE transaction_id = ANY (ARRAY(SELECT pg_snapshot_xip(since)))
$$;

-- All fields are NULL on a replica before its first synchronization.
CREATE OR REPLACE FUNCTION cellshift.get_global_position(OUT home_snapshot pg_snapshot, OUT change_count bigint, OUT checksum bigint)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    state cellshift.global_state := (SELECT global_state FROM cellshift.global_state);
    latest cellshift.global_checkpoint;
BEGIN
    IF state.is_home IS NOT TRUE THEN
        SELECT state.home_snapshot, state.change_count, state.checksum INTO home_snapshot, change_count, checksum;
        RETURN;
    END IF;
    SELECT * INTO latest FROM cellshift.global_checkpoint AS stored ORDER BY stored.change_count DESC LIMIT 1;
    IF latest.system_id IS DISTINCT FROM (pg_control_system()).system_identifier THEN
        RAISE EXCEPTION 'the controllers have not started the log of global tables on this server yet' USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    SELECT pg_current_snapshot(), latest.change_count + count(*), latest.checksum # coalesce(bit_xor(token), 0)
    INTO home_snapshot, change_count, checksum FROM cellshift.list_global_changes(latest.home_snapshot);
END $$;

-- True if this cell has exactly the entries of the given position, and possibly later ones.
CREATE OR REPLACE FUNCTION cellshift.contains_global_position(other_snapshot pg_snapshot, other_checksum bigint) RETURNS boolean
LANGUAGE sql STABLE AS $$
    SELECT coalesce(own.checksum = other_checksum
        OR own.checksum # (SELECT bit_xor(token) FROM cellshift.list_global_changes(other_snapshot)) = other_checksum, false)
    FROM cellshift.get_global_position() AS own
$$;

-- Home: true if every replica has reported that it has the changes of a transaction.
CREATE OR REPLACE FUNCTION cellshift.is_applied_by_replicas(transaction_id xid8) RETURNS boolean
LANGUAGE sql STABLE RETURN NOT EXISTS (SELECT FROM cellshift.global_replica WHERE pg_visible_in_snapshot(transaction_id, home_snapshot) IS NOT TRUE);

-- Home: records the current position, and deletes the entries before the oldest checkpoint that is within both limits.
CREATE OR REPLACE FUNCTION cellshift.maintain_global_log(max_age interval, max_entry_count bigint, tombstone_age interval) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    current_system_id bigint := (pg_control_system()).system_identifier;
    base cellshift.global_checkpoint;
BEGIN
    PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('cellshift global log'));
    -- The log is new, or its transaction IDs are those of another server. A random checksum makes every replica compare its tables.
    IF NOT EXISTS (SELECT FROM cellshift.global_checkpoint WHERE system_id = current_system_id) THEN
        WITH former AS (DELETE FROM cellshift.global_checkpoint RETURNING change_count)
        SELECT coalesce(min(change_count), 0) INTO base.change_count FROM former;
        UPDATE cellshift.global_change SET transaction_id = pg_current_xact_id();
        UPDATE cellshift.global_deleted_key SET transaction_id = pg_current_xact_id();
        UPDATE cellshift.global_replica SET home_snapshot = NULL;
        INSERT INTO cellshift.global_checkpoint VALUES (base.change_count, hashtextextended(gen_random_uuid()::text, 0), '1:1:', current_system_id);
        RETURN;
    END IF;
    INSERT INTO cellshift.global_checkpoint SELECT change_count, checksum, home_snapshot, current_system_id FROM cellshift.get_global_position() AS own
    WHERE change_count > (SELECT max(change_count) FROM cellshift.global_checkpoint);
    SELECT * INTO base FROM cellshift.global_checkpoint
    WHERE created_at < now() - max_age OR change_count < (SELECT max(change_count) FROM cellshift.global_checkpoint) - max_entry_count
    ORDER BY change_count DESC LIMIT 1;
    DELETE FROM cellshift.global_checkpoint WHERE change_count < base.change_count;
    DELETE FROM cellshift.global_change WHERE transaction_id < pg_snapshot_xmax(base.home_snapshot) AND pg_visible_in_snapshot(transaction_id, base.home_snapshot)
        AND (NOT is_tombstone OR created_at < now() - tombstone_age);
    UPDATE cellshift.global_change SET old_columns = NULL, old_row = NULL
    WHERE transaction_id < pg_snapshot_xmax(base.home_snapshot) AND old_row IS NOT NULL AND cellshift.is_applied_by_replicas(transaction_id);
    DELETE FROM cellshift.global_deleted_key WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM cellshift.global_deleted_key WHERE cellshift.is_applied_by_replicas(transaction_id) FOR UPDATE SKIP LOCKED));
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_mover_session() RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN current_setting('cellshift.mover', true) = 'on'
        THEN pg_has_role(SESSION_USER, (SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'), 'MEMBER') ELSE false END;
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_global_replicator() RETURNS boolean
LANGUAGE sql STABLE RETURN CASE WHEN current_setting('cellshift.global_replicator', true) = 'on' THEN cellshift.is_mover_session() ELSE false END;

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

-- The sequences that supply the columns of root. One that also supplies a tenants' table is omitted: each cell issues from its own share of it.
CREATE OR REPLACE FUNCTION cellshift.list_global_sequences(root regclass) RETURNS TABLE (sequence_oid oid, column_number integer)
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    RETURN QUERY SELECT seqrelid, used.column_number FROM (
        SELECT objid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = root AND refobjsubid > 0
        UNION SELECT refobjid, adnum FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
        WHERE adrelid = root AND refclassid = 'pg_class'::regclass
    ) AS used(relation, column_number) JOIN pg_sequence ON seqrelid = used.relation
    WHERE NOT EXISTS (SELECT FROM pg_depend JOIN pg_attrdef ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid JOIN cellshift.fenced_table ON fenced_table.relation = adrelid
        WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid AND adrelid <> root AND NOT definition ? 'is_local' OFFSET 0);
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

-- The latest synchronization that has ended. One with a number that is greater by 2 has started after this call.
CREATE OR REPLACE FUNCTION cellshift.get_global_cycle() RETURNS bigint
LANGUAGE sql RETURN coalesce(pg_sequence_last_value('cellshift.global_cycle'), 0);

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

-- The end of a write's wait, for anything but a freeze, that has begun at start_time. All its waits share 5 s, less 100 ms for polling and delivery.
-- In a router's session, a positive cellshift.max_wait_ms is what the router has left of them, and a negative one what it has used.
-- In any other, that setting limits only the wait for a freeze. wait_for_write_lock assigns cellshift.paused_statement.
CREATE OR REPLACE FUNCTION cellshift.get_wait_deadline(start_time timestamptz) RETURNS timestamptz
LANGUAGE plpgsql AS $$
DECLARE
    max_wait_ms integer := coalesce(substring(current_setting('cellshift.max_wait_ms', true) FROM '^-?[0-9]{1,9}$'), '0');
BEGIN
    IF current_setting('cellshift.checks_routes', true) IS DISTINCT FROM 'on' THEN
        max_wait_ms := 0;
    END IF;
    IF current_setting('cellshift.paused_statement', true) = extract(epoch FROM statement_timestamp())::text THEN
        start_time := statement_timestamp();
    END IF;
    RETURN start_time + (CASE WHEN max_wait_ms > 0 THEN least(max_wait_ms, 5000) ELSE 5000 + max_wait_ms END - 100) * interval '1 millisecond';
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

-- A key that is deleted and inserted again names the old row on a replica, whose deletion would remove the references to the new one.
-- So the insertion waits until every replica has applied the deletion. If it cannot, because the deletion is its own, its snapshot is fixed
-- or its locks stop the replicas, it announces itself: it holds get_global_reinsertion_lock, and waits until every replica has set global_reinsertion_flag.
-- Home: returns when no replica can take a deleted row of root for a new one, whose referenced values have key_hashes.
CREATE OR REPLACE FUNCTION cellshift.admit_global_insertion(root regclass, key_hashes bigint[]) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    has_fixed_snapshot boolean := current_setting('transaction_isolation') IN ('repeatable read', 'serializable');
    start_time timestamptz := clock_timestamp();
    announced_number bigint := nullif(current_setting('cellshift.global_reinsertion', true), '');
    probes tid[];
    is_own_deletion boolean;
BEGIN
    IF has_fixed_snapshot THEN
        -- This fails with 40001 for a deletion that the snapshot cannot see.
        WITH inserted AS (INSERT INTO cellshift.global_deleted_key SELECT root, unnest(key_hashes) ON CONFLICT DO NOTHING RETURNING ctid)
        SELECT ARRAY(TABLE inserted) INTO probes;
        DELETE FROM cellshift.global_deleted_key WHERE ctid = ANY (probes);
        IF cardinality(probes) = cardinality(key_hashes) THEN
            RETURN;
        END IF;
    END IF;
    LOOP
        SELECT bool_or(transaction_id = pg_current_xact_id()) INTO is_own_deletion FROM cellshift.global_deleted_key
        WHERE relation = root AND key_hash = ANY (key_hashes) AND NOT cellshift.is_applied_by_replicas(transaction_id);
        EXIT WHEN is_own_deletion IS NULL OR pg_sequence_last_value('cellshift.global_acknowledged_reinsertion') >= announced_number;
        IF announced_number IS NULL AND (is_own_deletion OR has_fixed_snapshot OR clock_timestamp() > start_time + interval '1 s') THEN
            PERFORM pg_advisory_xact_lock_shared(cellshift.get_global_reinsertion_lock());
            announced_number := set_config('cellshift.global_reinsertion', nextval('cellshift.global_reinsertion')::text, true);
        ELSIF clock_timestamp() > cellshift.get_wait_deadline(start_time) THEN
            RAISE EXCEPTION 'this row of global table % has the key of a deleted row, which a replica still has after 5 s', root USING
                ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = '`cellshift cell list` shows the cause.';
        END IF;
        PERFORM pg_sleep(0.005);
    END LOOP;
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
    key_hashes := '{0}'; -- The type has no hash function.
WHEN undefined_column THEN
    row_key := NULL;
END $$;

-- Home: records that a replica has applied applied_snapshot, unless that is NULL, and has set its flag for the reinsertions up to flagged_number.
CREATE OR REPLACE FUNCTION cellshift.report_global_replica(replica_name text, applied_snapshot pg_snapshot, flagged_number bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- A lost report is repeated.
    PERFORM set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock(cellshift.get_named_lock('cellshift global replicas'));
    INSERT INTO cellshift.global_replica VALUES (replica_name, applied_snapshot, flagged_number)
    ON CONFLICT (cell_name) DO UPDATE SET home_snapshot = coalesce(applied_snapshot, global_replica.home_snapshot), reinsertion_number = flagged_number;
    PERFORM setval('cellshift.global_acknowledged_reinsertion', min(reinsertion_number)) FROM cellshift.global_replica;
END $$;

-- Replica: the value that clears global_reinsertion_flag. A failover or a restore can undo a deletion that the replica has reported,
-- so the value changes with each start of a server, and with the restore of a dump.
CREATE OR REPLACE FUNCTION cellshift.get_clear_flag_value() RETURNS bigint
LANGUAGE sql STABLE RETURN (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint + 'cellshift.global_reinsertion_flag'::regclass::oid::bigint;

CREATE OR REPLACE FUNCTION cellshift.is_reinsertion_flag_set() RETURNS boolean
LANGUAGE sql RETURN coalesce(pg_sequence_last_value('cellshift.global_reinsertion_flag') <> cellshift.get_clear_flag_value(), false);

-- Replica: precedes a reference while global_reinsertion_flag is set. One wait suffices for a client's statement.
CREATE OR REPLACE FUNCTION cellshift.wait_for_global_reinsertions() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
    start_cycle bigint := cellshift.get_global_cycle();
    statement_id text := extract(epoch FROM statement_timestamp());
BEGIN
    IF current_setting('cellshift.global_current_statement', true) IS DISTINCT FROM statement_id THEN
        WHILE cellshift.is_reinsertion_flag_set() AND NOT cellshift.poll_global_cycle(start_cycle, start_time) LOOP END LOOP;
        PERFORM set_config('cellshift.global_current_statement', statement_id, true);
    END IF;
END $$;

-- Home: refuses a deletion from root that a BEFORE DELETE trigger could refuse or skip on another cell, for rows that the home cannot see.
-- cascaded_tables has the quoted names of the tables that its cascades reach.
CREATE OR REPLACE FUNCTION cellshift.check_global_deletion_triggers(root regclass, cascaded_tables text[]) RETURNS void
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    candidate record;
BEGIN
    FOR candidate IN
        SELECT tgname, tgrelid::regclass AS relation, table_oid = root AS is_global, regexp_replace(prosrc COLLATE "default", E'--[^\n]*', '', 'g') AS source
        FROM (SELECT root::oid UNION ALL SELECT to_regclass(unnest(cascaded_tables))) AS reached(table_oid), cellshift.list_members(table_oid) AS member,
            LATERAL (SELECT * FROM pg_trigger WHERE tgrelid = member AND tgtype & 10 = 10 AND tgenabled IN ('O', 'A') OFFSET 0) AS triggers,
            LATERAL (SELECT prosrc FROM pg_proc WHERE oid = tgfoid AND pronamespace <> 'cellshift'::regnamespace
                AND strpos(prosrc || pg_get_triggerdef(triggers.oid), 'cellshift.deletes_global_rows') = 0 OFFSET 0) AS functions
    LOOP
        CONTINUE WHEN candidate.source !~* E'\\mraise\\M(?!\\s+(debug|log|info|notice|warning)\\M)|\\massert\\M'
            AND NOT (candidate.is_global AND candidate.source ~* E'\\mreturn\\s+null\\M');
        -- A trigger that reads only global rows decides on a replica as it does here.
        CONTINUE WHEN candidate.is_global AND NOT EXISTS (SELECT FROM cellshift.fenced_table JOIN pg_class ON oid = relation
            WHERE NOT definition ? 'is_reference' AND lower(relname) = ANY (regexp_split_to_array(lower(candidate.source), E'\\W+')));
        RAISE EXCEPTION 'rows of global table % cannot be deleted, because trigger % on % could keep them on another cell', root, candidate.tgname, candidate.relation USING
            ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Mark the row as inactive instead. Or let the trigger admit such deletions on every cell, with '
                '`cellshift migrate`: it must not refuse or skip a row while current_setting(''cellshift.deletes_global_rows'', true) is ''on''.';
    END LOOP;
END $$;

-- Public. Returns when this cell has every change of a global table that the home had committed before the call.
CREATE OR REPLACE FUNCTION cellshift.wait_for_global_tables() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
    start_cycle bigint;
BEGIN
    IF pg_is_in_recovery() OR current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        RAISE EXCEPTION 'wait_for_global_tables needs a primary and READ COMMITTED: call it before the transaction' USING ERRCODE = 'feature_not_supported';
    ELSIF EXISTS (SELECT FROM cellshift.global_state WHERE NOT is_home) THEN
        start_cycle := cellshift.get_global_cycle();
        WHILE NOT cellshift.poll_global_cycle(start_cycle, start_time) LOOP END LOOP;
    END IF;
    -- A cutover makes the new owner only as current as this cell was at the seal.
    PERFORM cellshift.check_owner(tenant_key) FROM current_setting('cellshift.checked_tenant', true) AS tenant_key
    WHERE tenant_key <> '' AND tenant_key = current_setting('cellshift.tenant', true);
END $$;

-- Public. Follows a routed statement that can have taken its snapshot long after the guard. The tenant's next owner is only as current
-- as this cell was at the seal, so a transaction that may have read a newer global row is refused.
CREATE OR REPLACE FUNCTION cellshift.check_global_reads() RETURNS SETOF void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tenant_key text := current_setting('cellshift.tenant', true);
BEGIN
    IF NOT cellshift.uses_transaction_snapshot() AND cellshift.get_state(tenant_key) NOT IN ('active', 'exporting') THEN
        IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid()
            AND relation IN (SELECT cellshift.list_members(global_table.relation) FROM cellshift.global_table)) THEN
            PERFORM cellshift.check_owner(tenant_key);
        END IF;
    END IF;
END $$;

-- Changes when rows of root can have changed without an entry in the log. It is NULL while the table's triggers are incomplete.
CREATE OR REPLACE FUNCTION cellshift.get_global_signature(root regclass) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT md5(string_agg(concat_ws('/', oid, relfilenode, triggers.version, columns.version), ';' ORDER BY oid))
    FROM pg_class, LATERAL (
        SELECT string_agg(xmin::text, ',' ORDER BY tgname), bool_and(tgenabled = 'A') FROM pg_trigger WHERE tgrelid = pg_class.oid AND starts_with(tgname, 'cellshift_global_')
    ) AS triggers(version, is_enabled), LATERAL (
        SELECT string_agg(concat_ws(' ', attnum, attname, atttypid, atttypmod, attgenerated), ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0
    ) AS columns(version)
    WHERE oid = ANY (ARRAY(SELECT cellshift.list_members(root))) HAVING bool_and(triggers.is_enabled IS TRUE)
$$;
