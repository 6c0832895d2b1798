-- The changes of state. Each is a compare-and-swap under the tenant's lease lock, an advisory
-- lock that a mover's transactions on the target hold in shared mode.
-- SQLSTATEs: CS001 superseded, CS002 unregistered, CS003 not drained, CS004 import changed, CS005 unconfirmed timeline,
-- CS006 internal rollback, CS007 void attempt.

CREATE OR REPLACE VIEW cellshift.status AS
SELECT ownership.*, lease.generation, lease.has_retained_rows, lease.aborted_attempt, lease.sealed_attempt,
    lease.drained_attempt, lease.activated_attempt,
    ownership.state <> 'exporting' OR cellshift.is_timeline_confirmed(ownership.timeline) AS is_confirmed
FROM cellshift.ownership JOIN cellshift.lease USING (tenant);

-- The holders of, and waiters for, advisory locks with one bigint key in this database.
CREATE OR REPLACE VIEW cellshift.advisory_lock AS
SELECT (classid::bigint << 32) | objid::bigint AS key, pid, virtualtransaction, mode = 'ExclusiveLock' AS is_exclusive, granted
FROM pg_locks
WHERE locktype = 'advisory' AND objsubid = 1 AND database = (SELECT oid FROM pg_database WHERE datname = current_database());

CREATE OR REPLACE FUNCTION cellshift.register_tenants(tenant_keys text[], states text[], epochs bigint[], owners text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    foreign_tenants text[];
BEGIN
    WITH inserted AS (
        INSERT INTO cellshift.ownership (tenant, state, epoch, owner)
        SELECT * FROM unnest(tenant_keys, states, epochs, owners) ORDER BY 1
        ON CONFLICT DO NOTHING RETURNING tenant, state
    ), counters AS (
        INSERT INTO cellshift.seal_counter (tenant) SELECT tenant FROM inserted
    ), leases AS (
        INSERT INTO cellshift.lease (tenant) SELECT tenant FROM inserted
    )
    SELECT array_agg(tenant) INTO foreign_tenants FROM inserted WHERE state <> 'active';
    IF foreign_tenants IS NOT NULL THEN
        PERFORM cellshift.add_to_filter(foreign_tenants);
    END IF;
    -- A sign-up can commit just after its key has been registered as foreign. The controller then registers the key again.
    foreign_tenants := ARRAY(SELECT tenant FROM cellshift.ownership WHERE tenant = ANY (tenant_keys) AND state = 'foreign' EXCEPT SELECT unnest(foreign_tenants));
    IF foreign_tenants <> '{}' THEN
        PERFORM cellshift.set_fenced_rows_flag(foreign_tenants);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.get_status(tenant_key text) RETURNS cellshift.status
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status;
BEGIN
    SELECT * INTO status FROM cellshift.status WHERE tenant = tenant_key;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'no fence row for tenant %', tenant_key USING ERRCODE = 'CS002';
    END IF;
    RETURN status;
END $$;

-- Raises unless is_expected.
CREATE OR REPLACE FUNCTION cellshift.require_status(status cellshift.status, is_expected boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF is_expected IS NOT TRUE THEN
        RAISE EXCEPTION 'tenant % has state %, epoch %, generation % and aborted attempt % on this cell', status.tenant,
            status.state, status.epoch, status.generation, coalesce(status.aborted_attempt::text, 'none') USING ERRCODE = 'CS001';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.require_confirmed(status cellshift.status) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT status.is_confirmed THEN
        RAISE EXCEPTION 'the export of tenant % was confirmed on timeline %, and the server is on timeline %',
            status.tenant, status.timeline, cellshift.get_timeline() USING ERRCODE = 'CS005';
    END IF;
END $$;

-- Makes the commit wait for the synchronous standbys, even if a retry finds nothing to change:
-- the first commit's wait may have been cancelled.
CREATE OR REPLACE FUNCTION cellshift.make_durable(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('synchronous_commit', 'on', true);
    UPDATE cellshift.lease SET generation = generation WHERE tenant = tenant_key;
END $$;

CREATE OR REPLACE FUNCTION cellshift.lock_lease(tenant_key text) RETURNS cellshift.status
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.uses_transaction_snapshot() THEN
        RAISE EXCEPTION 'a change of fence state requires READ COMMITTED';
    END IF;
    PERFORM pg_advisory_xact_lock(cellshift.get_lease_lock(tenant_key));
    PERFORM cellshift.make_durable(tenant_key);
    RETURN cellshift.get_status(tenant_key);
END $$;

-- Takes the lease lock. A paused mover would hold it forever, so after a short wait the sessions
-- that hold it in shared mode are terminated. Raises, before any wait, if the caller is stale:
-- the cell has a higher epoch or generation. A NULL caller_generation is never stale.
CREATE OR REPLACE FUNCTION cellshift.preempt_lease(tenant_key text, caller_epoch bigint, caller_generation bigint) RETURNS cellshift.status
LANGUAGE plpgsql SET lock_timeout = '200ms' AS $$
DECLARE
    status cellshift.status;
    is_retry boolean := false;
BEGIN
    LOOP
        status := cellshift.get_status(tenant_key);
        PERFORM cellshift.require_status(status, status.epoch <= caller_epoch AND status.generation <= coalesce(caller_generation, status.generation));
        IF is_retry THEN
            PERFORM pg_terminate_backend(pid) FROM cellshift.advisory_lock
            WHERE key = cellshift.get_lease_lock(tenant_key) AND granted AND NOT is_exclusive AND pid <> pg_backend_pid();
        END IF;
        BEGIN
            PERFORM pg_advisory_xact_lock(cellshift.get_lease_lock(tenant_key));
            EXIT;
        EXCEPTION WHEN lock_not_available THEN
            is_retry := true;
        END;
    END LOOP;
    RETURN cellshift.lock_lease(tenant_key);
END $$;

CREATE OR REPLACE FUNCTION cellshift.take_generation(status cellshift.status, new_generation bigint, is_expected boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.require_status(status, is_expected AND status.generation <= new_generation);
    UPDATE cellshift.lease SET generation = new_generation WHERE tenant = status.tenant;
END $$;

CREATE OR REPLACE FUNCTION cellshift.count_move(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- An UPDATE that waits for another one would lock the row, and so set its xmax.
    PERFORM pg_advisory_xact_lock(cellshift.get_bucket_lock(cellshift.get_bucket(tenant_key)));
    UPDATE cellshift.move_counter SET move_count = move_count + 1 WHERE bucket = cellshift.get_bucket(tenant_key);
END $$;

CREATE OR REPLACE FUNCTION cellshift.begin_export(tenant_key text, route_epoch bigint, new_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
BEGIN
    PERFORM cellshift.take_generation(status, new_generation, status.state IN ('active', 'exporting') AND status.epoch = route_epoch);
    IF status.state = 'active' THEN
        -- Nothing was logged since an earlier export ended, so its ledger and its scan cannot continue.
        DELETE FROM cellshift.source_ledger WHERE tenant = tenant_key;
        DELETE FROM cellshift.assignment_scan WHERE tenant = tenant_key;
        DELETE FROM cellshift.departed_row WHERE tenant = tenant_key; -- A promotion of the old copy leaves them.
        PERFORM cellshift.lock_filter();
        DELETE FROM cellshift.earlier_transaction WHERE tenant = tenant_key;
        UPDATE cellshift.ownership SET state = 'exporting', timeline = cellshift.get_timeline() WHERE tenant = tenant_key;
        PERFORM cellshift.add_to_filter(ARRAY[tenant_key]);
        PERFORM cellshift.count_move(tenant_key);
        PERFORM cellshift.count_assignments();
    ELSE
        -- An activation replaces no function, so a reverse export is not yet in the predicate.
        PERFORM cellshift.refresh_exporting_tenants();
    END IF;
    PERFORM cellshift.outdate_edges(NULL);
END $$;

CREATE OR REPLACE FUNCTION cellshift.end_export(tenant_key text, route_epoch bigint, new_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
BEGIN
    PERFORM cellshift.take_generation(status, new_generation, status.state IN ('active', 'exporting') AND status.epoch = route_epoch);
    PERFORM cellshift.require_confirmed(status);
    UPDATE cellshift.ownership SET state = 'active' WHERE tenant = tenant_key AND state = 'exporting';
    IF FOUND THEN
        -- Otherwise routers would go on locking export_reader.
        PERFORM cellshift.revoke_admissions(ARRAY[tenant_key]);
    END IF;
END $$;

-- Takes over the lease of a tenant that another cell owns at route_epoch. A seal of that
-- epoch is undecided, so it does not qualify.
CREATE OR REPLACE FUNCTION cellshift.take_import_lease(tenant_key text, route_epoch bigint, new_generation bigint) RETURNS cellshift.status
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status;
BEGIN
    PERFORM cellshift.register_tenants(ARRAY[tenant_key], '{foreign}', ARRAY[route_epoch], '{""}');
    status := cellshift.preempt_lease(tenant_key, route_epoch, new_generation);
    PERFORM cellshift.take_generation(status, new_generation, status.state IN ('foreign', 'sealed', 'importing')
        AND (status.epoch < route_epoch OR status.epoch = route_epoch AND status.sealed_attempt IS NULL));
    RETURN status;
END $$;

CREATE OR REPLACE FUNCTION cellshift.begin_import(tenant_key text, route_epoch bigint, new_generation bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.take_import_lease(tenant_key, route_epoch, new_generation);
    has_old_copy boolean := status.has_retained_rows OR status.state = 'importing' AND status.epoch < route_epoch;
BEGIN
    IF status.state <> 'importing' OR status.epoch < route_epoch THEN
        UPDATE cellshift.ownership SET state = 'importing', epoch = route_epoch WHERE tenant = tenant_key;
        UPDATE cellshift.lease SET sealed_attempt = NULL, drained_attempt = NULL, begun_attempt = NULL, has_retained_rows = has_old_copy,
            unconfirmed_attempt = CASE WHEN NOT cellshift.is_server_recorded() THEN coalesce(sealed_attempt, unconfirmed_attempt) END
        WHERE tenant = tenant_key;
        INSERT INTO cellshift.tenant_return SELECT tenant_key, clock_timestamp() WHERE status.has_departed
        ON CONFLICT (tenant) DO UPDATE SET import_time = excluded.import_time;
        PERFORM cellshift.refresh_import_flag();
        PERFORM cellshift.count_move(tenant_key);
    END IF;
    RETURN has_old_copy;
END $$;

CREATE OR REPLACE FUNCTION cellshift.end_import(tenant_key text, route_epoch bigint, new_generation bigint, rows_retained boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.take_import_lease(tenant_key, route_epoch, new_generation);
BEGIN
    IF status.state = 'importing' THEN
        UPDATE cellshift.ownership SET state = CASE WHEN rows_retained THEN 'sealed' ELSE 'foreign' END WHERE tenant = tenant_key;
        UPDATE cellshift.lease SET has_retained_rows = rows_retained, drained_attempt = NULL, begun_attempt = NULL WHERE tenant = tenant_key;
        DELETE FROM cellshift.cascaded_change WHERE tenant = tenant_key AND NOT rows_retained;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.check_lease(tenant_key text, route_epoch bigint, held_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(cellshift.get_lease_lock(tenant_key));
    -- Every change of state replaces the lease row.
    PERFORM FROM cellshift.ownership JOIN cellshift.lease USING (tenant)
    WHERE tenant = tenant_key AND state = 'importing' AND epoch = route_epoch AND generation = held_generation
        AND NOT cellshift.is_replaced(lease.xmax);
    IF NOT FOUND THEN
        PERFORM cellshift.require_status(cellshift.get_status(tenant_key), false);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.check_attempt(status cellshift.status, route_epoch bigint, held_generation bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.require_status(status, status.state = 'exporting' AND status.epoch = route_epoch
        AND status.generation = held_generation AND attempt > coalesce(status.aborted_attempt, -1) AND status.timeline <> 0);
    PERFORM cellshift.require_confirmed(status);
END $$;

-- Identifies one freeze within one uninterrupted export.
CREATE OR REPLACE FUNCTION cellshift.get_freeze_token(tenant_key text, attempt bigint) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT concat_ws(' ', tenant, xmin, attempt) FROM cellshift.ownership WHERE tenant = tenant_key);
END $$;

-- Writes nothing, so that the transaction has no xid and delays no snapshot or slot.
CREATE OR REPLACE FUNCTION cellshift.freeze(tenant_key text, route_epoch bigint, held_generation bigint, attempt bigint, lock_timeout_ms bigint) RETURNS void
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(cellshift.get_attempt_lock(attempt));
    -- A stale caller must not delay writers.
    PERFORM cellshift.check_attempt(cellshift.get_status(tenant_key), route_epoch, held_generation, attempt);
    PERFORM set_config('cellshift.freeze_token', cellshift.get_freeze_token(tenant_key, attempt), true);
    PERFORM set_config('lock_timeout', cellshift.wait_for_locking_reads(tenant_key, lock_timeout_ms)::text, true);
    PERFORM pg_advisory_xact_lock(cellshift.get_write_lock(tenant_key));
    PERFORM set_config('cellshift.freeze_lsn', pg_current_wal_insert_lsn()::text, true);
    PERFORM cellshift.check_attempt(cellshift.get_status(tenant_key), route_epoch, held_generation, attempt);
END $$;

CREATE OR REPLACE FUNCTION cellshift.write_seal(tenant_key text, new_epoch bigint, new_owner text, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE cellshift.ownership SET state = 'sealed', epoch = new_epoch, owner = new_owner, has_departed = true WHERE tenant = tenant_key;
    UPDATE cellshift.seal_counter SET seal_count = seal_count + 1 WHERE tenant = tenant_key;
    UPDATE cellshift.lease SET sealed_attempt = attempt, has_retained_rows = true WHERE tenant = tenant_key;
END $$;

CREATE OR REPLACE FUNCTION cellshift.seal(tenant_key text, route_epoch bigint, held_generation bigint, attempt bigint, new_owner text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
BEGIN
    PERFORM cellshift.check_attempt(status, route_epoch, held_generation, attempt);
    PERFORM cellshift.require_status(status, current_setting('cellshift.freeze_token', true) = cellshift.get_freeze_token(tenant_key, attempt));
    PERFORM cellshift.require_checked_assignments(tenant_key);
    PERFORM cellshift.announce_cutover(tenant_key), cellshift.end_unguarded_transactions(tenant_key, '20 ms');
    PERFORM cellshift.write_seal(tenant_key, route_epoch, new_owner, attempt);
END $$;

CREATE OR REPLACE FUNCTION cellshift.unseal(tenant_key text, route_epoch bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status;
BEGIN
    -- A delayed call must not queue behind the transactions of a later import.
    IF (cellshift.get_status(tenant_key)).epoch <> route_epoch THEN
        RETURN;
    END IF;
    status := cellshift.lock_lease(tenant_key);
    UPDATE cellshift.lease SET aborted_attempt = greatest(aborted_attempt, attempt) WHERE tenant = tenant_key;
    IF status.state = 'exporting' AND status.timeline = -cellshift.get_timeline() THEN
        UPDATE cellshift.ownership SET timeline = -timeline FROM cellshift.lease
        WHERE ownership.tenant = tenant_key AND lease.tenant = tenant_key AND suspended_attempt <= attempt;
    ELSIF status.state = 'sealed' AND status.epoch = route_epoch AND status.sealed_attempt <= attempt THEN
        PERFORM cellshift.restore_sequences(tenant_key, status.sealed_attempt);
        UPDATE cellshift.ownership SET state = 'exporting', owner = (SELECT cell_name FROM cellshift.installation), has_departed = false
        WHERE tenant = tenant_key;
        UPDATE cellshift.lease SET sealed_attempt = NULL, has_retained_rows = false WHERE tenant = tenant_key;
        DELETE FROM cellshift.cascaded_change WHERE tenant = tenant_key;
        PERFORM cellshift.count_move(tenant_key);
    END IF;
END $$;

-- Terminates the sessions that hold or request a freeze for an attempt up to last_attempt.
CREATE OR REPLACE FUNCTION cellshift.terminate_freeze(tenant_key text, last_attempt bigint) RETURNS void
LANGUAGE sql AS $$
    SELECT pg_terminate_backend(pid) FROM (
        SELECT pid FROM cellshift.advisory_lock WHERE pid <> pg_backend_pid() GROUP BY pid
        HAVING bool_or(key = cellshift.get_write_lock(tenant_key) AND is_exclusive)
            AND bool_or(key BETWEEN cellshift.get_attempt_lock(0) AND cellshift.get_attempt_lock(last_attempt) AND NOT is_exclusive
                AND key <> cellshift.get_write_lock(tenant_key))
    ) AS freezes
$$;

CREATE OR REPLACE FUNCTION cellshift.mark_drained(tenant_key text, route_epoch bigint, held_generation bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.begin_attempt(tenant_key, route_epoch, held_generation, attempt);
    IF EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = tenant_key) THEN
        RAISE EXCEPTION 'a referential action has changed imported rows of tenant %', tenant_key USING ERRCODE = 'CS004';
    END IF;
    PERFORM set_config('synchronous_commit', 'on', true);
    UPDATE cellshift.lease SET drained_attempt = greatest(drained_attempt, attempt) WHERE tenant = tenant_key;
END $$;

CREATE OR REPLACE FUNCTION cellshift.activate(tenant_key text, old_epoch bigint, attempt bigint, is_exporting boolean, is_forced boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.get_status(tenant_key);
BEGIN
    IF status.state = 'importing' AND status.epoch = old_epoch AND status.drained_attempt = attempt THEN
        BEGIN
            status := cellshift.preempt_lease(tenant_key, old_epoch, NULL);
        EXCEPTION WHEN SQLSTATE 'CS001' THEN
            status := cellshift.get_status(tenant_key); -- Another caller has activated the tenant.
        END;
    END IF;
    IF status.epoch > old_epoch AND status.activated_attempt >= attempt THEN
        PERFORM cellshift.make_durable(tenant_key);
        RETURN;
    END IF;
    PERFORM cellshift.require_status(status, status.state = 'importing' AND status.epoch = old_epoch);
    IF status.drained_attempt IS DISTINCT FROM attempt THEN
        RAISE EXCEPTION 'the last drained attempt of tenant % on this cell is %, expected %', tenant_key,
            coalesce(status.drained_attempt::text, 'none'), attempt USING ERRCODE = 'CS003';
    END IF;
    IF NOT is_forced THEN
        PERFORM cellshift.check_not_void(tenant_key, attempt);
    END IF;
    PERFORM cellshift.restore_sequences(tenant_key, attempt);
    UPDATE cellshift.ownership SET state = CASE WHEN is_exporting THEN 'exporting' ELSE 'active' END, epoch = old_epoch + 1,
        owner = (SELECT cell_name FROM cellshift.installation), timeline = 0, has_departed = false
    WHERE tenant = tenant_key;
    UPDATE cellshift.lease SET activated_attempt = attempt, drained_attempt = NULL, begun_attempt = NULL, has_retained_rows = false WHERE tenant = tenant_key;
    DELETE FROM cellshift.cascaded_change WHERE tenant = tenant_key;
    DELETE FROM cellshift.departed_row AS departed WHERE tenant = tenant_key OR EXISTS (SELECT FROM cellshift.row_assignment
        WHERE relation = cellshift.quote_table(departed.relation) COLLATE "C" AND key = departed.key AND tenant || '' = tenant_key OFFSET 0);
    IF is_exporting THEN
        PERFORM cellshift.count_move(tenant_key);
    END IF;
END $$;

-- Lets an export that began with an activation be sealed. From here on, a failover makes it unconfirmed.
CREATE OR REPLACE FUNCTION cellshift.permit_seal(tenant_key text, route_epoch bigint, held_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.get_status(tenant_key);
BEGIN
    IF status.timeline = 0 THEN
        status := cellshift.lock_lease(tenant_key);
        PERFORM cellshift.require_status(status, status.state = 'exporting' AND status.epoch = route_epoch AND status.generation = held_generation);
        UPDATE cellshift.ownership SET timeline = cellshift.get_timeline() WHERE tenant = tenant_key AND timeline = 0;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.confirm_timeline(tenant_key text, route_epoch bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
BEGIN
    PERFORM cellshift.require_status(status, status.state IN ('active', 'exporting') AND status.epoch = route_epoch);
    UPDATE cellshift.ownership SET timeline = cellshift.get_timeline() WHERE tenant = tenant_key AND NOT status.is_confirmed;
END $$;

CREATE OR REPLACE FUNCTION cellshift.force_seal(tenant_key text, owner_epoch bigint, new_owner text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status;
BEGIN
    -- A promoted standby can lack even the registration.
    PERFORM cellshift.register_tenants(ARRAY[tenant_key], '{active}', '{0}', '{""}');
    IF (cellshift.get_status(tenant_key)).state IN ('active', 'exporting') THEN
        status := cellshift.lock_lease(tenant_key);
    END IF;
    IF status.state IN ('active', 'exporting') THEN
        PERFORM cellshift.require_status(status, status.epoch < owner_epoch);
        PERFORM cellshift.write_seal(tenant_key, owner_epoch, new_owner, NULL);
        UPDATE cellshift.lease SET departed_epoch = greatest(status.epoch, 1) WHERE tenant = tenant_key;
        PERFORM cellshift.add_to_filter(ARRAY[tenant_key]);
        PERFORM cellshift.count_move(tenant_key), cellshift.outdate_edges(NULL), cellshift.exclude_admitted_transactions(tenant_key);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.revoke_duplicate(tenant_key text, owner_epoch bigint, new_owner text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
BEGIN
    PERFORM cellshift.require_status(status, status.state IN ('active', 'exporting') AND status.epoch = owner_epoch);
    UPDATE cellshift.ownership SET state = 'foreign', owner = new_owner WHERE tenant = tenant_key;
    UPDATE cellshift.seal_counter SET seal_count = seal_count + 1 WHERE tenant = tenant_key;
    PERFORM cellshift.add_to_filter(ARRAY[tenant_key]);
    PERFORM cellshift.count_move(tenant_key), cellshift.outdate_edges(NULL), cellshift.exclude_admitted_transactions(tenant_key);
END $$;

-- Runs the steps of a cutover for a key that no other session sees, and rolls them back. The
-- session then has the plans that it would otherwise build inside the pause. A statement is
-- planned for each of its first five executions.
CREATE OR REPLACE FUNCTION cellshift.warm_cutover_plans() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text := 'cellshift/' || gen_random_uuid()::text;
BEGIN
    PERFORM cellshift.register_tenants(ARRAY[tenant_key], '{active}', '{1}', '{""}');
    UPDATE cellshift.ownership SET state = 'exporting', timeline = cellshift.get_timeline() WHERE tenant = tenant_key;
    INSERT INTO cellshift.cutover_announcement VALUES (tenant_key, 0);
    FOR attempt IN 1 .. 6 LOOP
        PERFORM cellshift.freeze(tenant_key, attempt, 0, attempt, 1);
        PERFORM cellshift.warm_ledger_plans(tenant_key);
        PERFORM cellshift.seal(tenant_key, attempt, 0, attempt, '');
        UPDATE cellshift.ownership SET state = 'importing' WHERE tenant = tenant_key;
        PERFORM cellshift.wait_for_transfers('{}'), cellshift.mark_drained(tenant_key, attempt, 0, attempt);
        PERFORM cellshift.activate(tenant_key, attempt, attempt, false, false);
        UPDATE cellshift.ownership SET state = 'exporting', timeline = cellshift.get_timeline() WHERE tenant = tenant_key;
    END LOOP;
    PERFORM cellshift.request_replay_position(), set_config('cellshift.replay_target', '', true), cellshift.wait_for_replay();
    RAISE SQLSTATE 'CS006';
EXCEPTION WHEN SQLSTATE 'CS006' THEN
    NULL;
END $$;
