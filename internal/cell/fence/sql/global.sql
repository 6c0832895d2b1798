-- The functions of global tables. A position is a snapshot of the home, with the number of log entries that are
-- visible in it and the exclusive or of their tokens. Equal checksums mean equal rows.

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

-- Home: true if every other known cell has reported that it and its standbys have the changes of a transaction.
-- A cell is known before it applies a change, and can lack a report for any time afterwards.
CREATE OR REPLACE FUNCTION cellshift.is_applied_by_replicas(transaction_id xid8) RETURNS boolean
LANGUAGE sql STABLE RETURN NOT EXISTS (SELECT FROM cellshift.known_cell LEFT JOIN cellshift.global_replica ON cell_name = name
    WHERE name NOT IN (SELECT home_cell FROM cellshift.global_state) AND pg_visible_in_snapshot(transaction_id, home_snapshot) IS NOT TRUE);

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
        WITH former AS (DELETE FROM cellshift.global_checkpoint RETURNING *)
        SELECT * INTO base FROM former ORDER BY change_count LIMIT 1;
        -- The ID 0 is visible in every snapshot, so a tombstone from before the oldest checkpoint stays there. created_at excludes this server's own entries.
        UPDATE cellshift.global_change SET transaction_id = CASE WHEN created_at < base.created_at AND pg_visible_in_snapshot(transaction_id, base.home_snapshot)
            THEN '0' ELSE pg_current_xact_id() END;
        UPDATE cellshift.global_deleted_key SET transaction_id = pg_current_xact_id();
        UPDATE cellshift.global_replica SET home_snapshot = NULL;
        INSERT INTO cellshift.global_checkpoint VALUES (coalesce(base.change_count, 0), hashtextextended(gen_random_uuid()::text, 0), '1:1:', current_system_id);
        RETURN;
    END IF;
    INSERT INTO cellshift.global_checkpoint SELECT change_count, checksum, home_snapshot, current_system_id FROM cellshift.get_global_position() AS own
    WHERE change_count > (SELECT max(change_count) FROM cellshift.global_checkpoint);
    SELECT * INTO base FROM cellshift.global_checkpoint
    WHERE created_at < now() - max_age OR change_count < (SELECT max(change_count) FROM cellshift.global_checkpoint) - max_entry_count
    ORDER BY change_count DESC LIMIT 1;
    DELETE FROM cellshift.global_checkpoint WHERE change_count < base.change_count;
    WITH pruned AS (
        DELETE FROM cellshift.global_change WHERE transaction_id < pg_snapshot_xmax(base.home_snapshot) AND pg_visible_in_snapshot(transaction_id, base.home_snapshot)
            AND (NOT is_tombstone OR created_at < now() - tombstone_age) RETURNING relation, operation)
    UPDATE cellshift.global_table SET has_unlogged_deletions = true WHERE NOT has_unlogged_deletions AND relation IN (SELECT relation FROM pruned WHERE starts_with(operation, 'D'));
    UPDATE cellshift.global_change SET old_columns = NULL, old_row = NULL, settings = NULL
    WHERE transaction_id < pg_snapshot_xmax(base.home_snapshot) AND old_row IS NOT NULL AND cellshift.is_applied_by_replicas(transaction_id);
    DELETE FROM cellshift.global_deleted_key WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM cellshift.global_deleted_key WHERE deleted_at < now() - tombstone_age AND cellshift.is_applied_by_replicas(transaction_id) FOR UPDATE SKIP LOCKED));
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_mover_session() RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN current_setting('cellshift.mover', true) = 'on'
        THEN pg_has_role(SESSION_USER, (SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'), 'MEMBER') ELSE false END;
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_global_replicator() RETURNS boolean
LANGUAGE sql STABLE RETURN CASE WHEN current_setting('cellshift.global_replicator', true) = 'on' THEN cellshift.is_mover_session() ELSE false END;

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

-- The latest synchronization that has ended. One with a number that is greater by 2 has started after this call.
CREATE OR REPLACE FUNCTION cellshift.get_global_cycle() RETURNS bigint
LANGUAGE sql RETURN coalesce(pg_sequence_last_value('cellshift.global_cycle'), 0);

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

-- True from a migration that has given the name of a key column of root to another column, until the next installation. A logged key would name another row.
CREATE OR REPLACE FUNCTION cellshift.has_swapped_global_key(root regclass) RETURNS boolean
LANGUAGE plpgsql STABLE SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.classified_column JOIN pg_attribute ON attrelid = root AND attname = column_name::name AND attnum <> column_number
        WHERE relation = root AND saved_oid = root AND EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisunique AND column_number = ANY (indkey))
            AND (SELECT definition -> 'key' FROM cellshift.global_table WHERE relation = root) @> jsonb_build_array(jsonb_build_object('name', column_name)));
END $$;

-- Changes when rows of root can have changed without an entry in the log. It is NULL while the table's triggers are incomplete or outdated.
CREATE OR REPLACE FUNCTION cellshift.get_global_signature(root regclass) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT md5(string_agg(concat_ws('/', oid, relfilenode, triggers.version, columns.version), ';' ORDER BY oid))
    FROM pg_class, LATERAL (
        SELECT string_agg(xmin::text, ',' ORDER BY tgname), bool_and(tgenabled = 'A') FROM pg_trigger WHERE tgrelid = pg_class.oid AND starts_with(tgname, 'cellshift_global_')
    ) AS triggers(version, is_enabled), LATERAL (
        SELECT string_agg(concat_ws(' ', attnum, attname, atttypid, atttypmod, attgenerated), ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0
    ) AS columns(version)
    WHERE oid = ANY (ARRAY(SELECT cellshift.list_members(root))) HAVING bool_and(triggers.is_enabled IS TRUE) AND NOT cellshift.has_swapped_global_key(root)
$$;
