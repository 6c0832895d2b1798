-- A server that has started or been promoted may have missed a seal, and cannot tell: a restored snapshot equals the disk after a crash.
-- So it serves no tenant until a controller has sealed those that have left. Meanwhile it trusts only a router, which has checked its route.

CREATE OR REPLACE FUNCTION cellshift.get_database_id() RETURNS text
LANGUAGE sql RETURN (SELECT (pg_control_system()).system_identifier || '/' || oid FROM pg_database WHERE datname = current_database());

CREATE OR REPLACE FUNCTION cellshift.is_current_incarnation(start_time timestamptz, timeline integer) RETURNS boolean
LANGUAGE sql RETURN NOT pg_is_in_recovery() AND start_time = pg_postmaster_start_time() AND timeline = cellshift.get_timeline();

CREATE OR REPLACE FUNCTION cellshift.raise_unconfirmed(cause text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE EXCEPTION USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', CONSTRAINT = 'cellshift_fence',
        MESSAGE = 'ownership is not confirmed on this server, which may have missed a move: ' || cause,
        DETAIL = json_build_object('tenant', coalesce(current_setting('cellshift.tenant', true), ''), 'state', 'unconfirmed', 'owner', '', 'epoch', 0)::text,
        HINT = 'Retry the transaction. In a copy that no controller manages, run DELETE FROM cellshift.confirmed_server as an administrator.';
END $$;

-- False on a standby, and on a primary that no controller has confirmed. It raises a refusal in a restored dump, whose rows may be incomplete.
-- It is IMMUTABLE so that the planner evaluates it: no plan outlives its server, and a plan that fails is not cached.
CREATE OR REPLACE FUNCTION cellshift.is_server_confirmed() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    confirmed cellshift.confirmed_server;
    difference text;
BEGIN
    SELECT * INTO confirmed FROM cellshift.confirmed_server;
    difference := CASE
        -- pg_restore creates constraints after it has loaded all rows.
        WHEN to_regclass('cellshift.ownership_pkey') IS NULL THEN 'table cellshift.ownership'
        WHEN confirmed.database_id <> cellshift.get_database_id() THEN 'system identifier or database OID'
        WHEN confirmed.ownership_oid <> to_regclass('cellshift.ownership')::oid THEN 'table cellshift.ownership' END;
    IF difference IS NOT NULL THEN
        PERFORM cellshift.raise_unconfirmed(format('its %s has changed, and no Cellshift controller has confirmed its tenants yet', difference));
    END IF;
    RETURN confirmed.singleton IS NULL OR cellshift.is_current_incarnation(confirmed.start_time, confirmed.timeline);
END $$;

-- For a router's check of an unconfirmed server: true if the server would accept a write of one of tenant_keys below its minimum epoch.
CREATE OR REPLACE FUNCTION cellshift.has_outdated_tenant(tenant_keys text[], minimum_epochs bigint[]) RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM unnest(tenant_keys, minimum_epochs) AS known(tenant, epoch) JOIN cellshift.ownership ON ownership.tenant = known.tenant COLLATE "C"
        WHERE ownership.epoch < known.epoch AND cellshift.get_state(ownership.tenant) IN ('active', 'exporting'))
$$;

-- For the same check, on the other cells: the positions in tenant_keys with an attempt that may still activate this cell. A target's epoch rises only then.
CREATE OR REPLACE FUNCTION cellshift.find_begun_attempts(tenant_keys text[]) RETURNS TABLE (key_position bigint, attempt bigint)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT known.position, begun_attempt FROM unnest(tenant_keys) WITH ORDINALITY AS known(tenant, position)
    JOIN cellshift.ownership ON ownership.tenant = known.tenant COLLATE "C" JOIN cellshift.lease ON lease.tenant = ownership.tenant
    WHERE state = 'importing' AND begun_attempt > coalesce(voided_attempt, -1)
$$;

-- True if the server would accept a write of one of tenant_keys, and has no record of the end of its attempt. A restore can have removed that attempt's seal.
CREATE OR REPLACE FUNCTION cellshift.can_lack_seal(tenant_keys text[], attempts bigint[]) RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM unnest(tenant_keys, attempts) AS known(tenant, attempt) LEFT JOIN cellshift.lease ON lease.tenant = known.tenant COLLATE "C"
        WHERE known.attempt > greatest(aborted_attempt, activated_attempt, -1) AND coalesce(cellshift.get_state(known.tenant), 'active') IN ('active', 'exporting'))
$$;

-- Gives the state unconfirmed to each exporting tenant of tenant_keys whose attempt has no record of its end, so that a router can serve the others.
-- The timeline is negated: as after a failover, a controller confirms it again, and so does the unseal of that attempt.
-- The commit waits for no standby: a server that loses it is checked again.
CREATE OR REPLACE FUNCTION cellshift.suspend_exports(tenant_keys text[], attempts bigint[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' AS $$
DECLARE
    known record;
BEGIN
    IF cellshift.is_server_confirmed() OR cellshift.uses_transaction_snapshot() OR NOT cellshift.may_break_tie('-infinity') THEN
        RETURN;
    END IF;
    FOR known IN
        SELECT ownership.tenant, begun.attempt FROM unnest(tenant_keys, attempts) AS begun(tenant, attempt)
        JOIN cellshift.ownership ON ownership.tenant = begun.tenant COLLATE "C" WHERE state = 'exporting' ORDER BY 1
    LOOP
        PERFORM set_config('synchronous_commit', 'local', true), pg_advisory_xact_lock(cellshift.get_lease_lock(known.tenant));
        UPDATE cellshift.lease SET suspended_attempt = known.attempt FROM cellshift.ownership
        WHERE lease.tenant = known.tenant AND ownership.tenant = lease.tenant AND state = 'exporting' AND abs(timeline) = cellshift.get_timeline()
            AND known.attempt > greatest(aborted_attempt, activated_attempt, CASE WHEN timeline < 0 THEN suspended_attempt END, -1);
        IF FOUND THEN
            UPDATE cellshift.ownership SET timeline = -timeline WHERE tenant = known.tenant AND timeline > 0;
        END IF;
    END LOOP;
END $$;

-- True once a standby streams, and has replayed all that it knew of at the call. A cutover waits until each listed standby has received its seal.
CREATE OR REPLACE FUNCTION cellshift.wait_for_received_wal(deadline timestamptz) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    call_time timestamptz := clock_timestamp();
    receiver record;
    target_lsn pg_lsn;
BEGIN
    BEGIN
        SELECT * INTO receiver FROM pg_stat_get_wal_receiver();
        IF receiver.status IS DISTINCT FROM 'streaming' OR receiver.latest_end_lsn IS NULL
            OR call_time - receiver.last_msg_receipt_time > nullif(current_setting('wal_receiver_timeout')::interval, '0') THEN
            RETURN false;
        END IF;
        target_lsn := greatest(receiver.flushed_lsn, receiver.latest_end_lsn);
    EXCEPTION WHEN insufficient_privilege THEN
        target_lsn := pg_last_wal_receive_lsn(); -- A managed service can refuse the function.
    END;
    WHILE pg_last_wal_replay_lsn() < target_lsn LOOP
        -- The primary can have flushed a part of a record, for whose rest the replay then waits.
        EXIT WHEN clock_timestamp() > call_time + interval '20 ms' AND pg_last_wal_receive_lsn() >= target_lsn
            AND EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup' AND wait_event = 'RecoveryWalStream');
        IF clock_timestamp() >= deadline THEN
            RETURN false;
        END IF;
        PERFORM pg_sleep(0.001);
    END LOOP;
    RETURN true;
EXCEPTION WHEN feature_not_supported OR undefined_function OR internal_error THEN
    RETURN true; -- A managed service whose replicas share the primary's storage lacks these functions.
END $$;

CREATE OR REPLACE FUNCTION cellshift.require_current_standby() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement_time text := date_part('epoch', statement_timestamp())::numeric;
BEGIN
    -- A query can call is_owned for each row.
    IF current_setting('cellshift.standby_check', true) IS DISTINCT FROM statement_time THEN
        IF NOT cellshift.wait_for_received_wal(least(cellshift.get_write_deadline(), statement_timestamp() + interval '1 second')) THEN
            PERFORM cellshift.raise_unconfirmed('it is in recovery, and does not stream from its primary or lags behind it');
        ELSIF NOT EXISTS (SELECT FROM cellshift.listed_standby WHERE start_time = pg_postmaster_start_time()) THEN
            -- A standby that is cut off cannot tell that from an idle primary, and a cutover asks only those that it knows.
            PERFORM cellshift.raise_unconfirmed('it is a standby that no Cellshift controller has reached through the cell''s DSN since its start; '
                'if that DSN omits it, repeat `cellshift cell add` with one that lists it');
        END IF;
        PERFORM set_config('cellshift.standby_check', statement_time, true);
    END IF;
END $$;

-- Runs where is_server_confirmed was false at planning. It raises a refusal unless the caller may proceed. If the confirmation
-- is newer than the transaction, whose plans can then lack its seals, the result is the admission generation. Otherwise it is NULL.
CREATE OR REPLACE FUNCTION cellshift.wait_for_confirmation() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    confirmed cellshift.confirmed_server;
BEGIN
    IF current_setting('cellshift.checks_routes', true) = 'on' AND current_setting('cellshift.tenant', true) <> '' THEN
        RETURN NULL;
    ELSIF pg_is_in_recovery() THEN
        PERFORM cellshift.require_current_standby();
        RETURN NULL;
    END IF;
    LOOP
        SELECT * INTO confirmed FROM cellshift.confirmed_server;
        EXIT WHEN NOT FOUND OR cellshift.is_current_incarnation(confirmed.start_time, confirmed.timeline);
        IF cellshift.uses_transaction_snapshot() OR clock_timestamp() >= cellshift.get_write_deadline() THEN
            PERFORM cellshift.raise_unconfirmed('it has started or been promoted, and no Cellshift controller has confirmed its tenants since');
        END IF;
        PERFORM pg_sleep(0.01);
    END LOOP;
    RETURN CASE WHEN confirmed.confirmation_time >= transaction_timestamp() THEN (SELECT generations[0] FROM cellshift.admission_generation) END;
END $$;

CREATE OR REPLACE FUNCTION cellshift.require_current_plan(is_current boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT is_current THEN
        PERFORM cellshift.raise_unconfirmed('a controller has corrected its tenants during this transaction');
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_server_recorded() RETURNS boolean
LANGUAGE sql RETURN EXISTS (SELECT FROM cellshift.confirmed_server WHERE cellshift.is_current_incarnation(start_time, timeline)
    AND database_id = cellshift.get_database_id() AND ownership_oid = to_regclass('cellshift.ownership')::oid);

-- The commit waits for no standby: one that loses it needs a confirmation of its own anyway.
CREATE OR REPLACE FUNCTION cellshift.confirm_server() RETURNS void
LANGUAGE sql AS $$
    SELECT set_config('synchronous_commit', 'local', true);
    INSERT INTO cellshift.confirmed_server (database_id, timeline, start_time, ownership_oid, confirmation_time)
    VALUES (cellshift.get_database_id(), cellshift.get_timeline(), pg_postmaster_start_time(), to_regclass('cellshift.ownership')::oid, clock_timestamp())
    ON CONFLICT (singleton) DO UPDATE SET database_id = excluded.database_id, timeline = excluded.timeline, start_time = excluded.start_time,
        ownership_oid = excluded.ownership_oid, confirmation_time = excluded.confirmation_time;
$$;

-- A statement that has waited for the upgrade inside require_confirmed_server of format version 4 calls this next. Its retry runs the current code.
CREATE OR REPLACE FUNCTION cellshift.describe_server() RETURNS cellshift.confirmed_server
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.raise_unconfirmed('the fence was upgraded during this statement');
END $$;
