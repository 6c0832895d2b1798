-- A server that has started or been promoted may have missed a seal, and cannot tell: a restored snapshot equals the disk after a crash.
-- So it serves no tenant until a controller has sealed those that have left. Meanwhile it trusts only a router, which has checked its route.

CREATE OR REPLACE FUNCTION cellshift.get_database_id() RETURNS text
LANGUAGE sql RETURN (SELECT (pg_control_system()).system_identifier::text || '/' || oid::text FROM pg_database WHERE datname = current_database());

CREATE OR REPLACE FUNCTION cellshift.is_current_incarnation(start_time timestamptz, timeline integer) RETURNS boolean
LANGUAGE sql RETURN NOT pg_is_in_recovery() AND start_time = pg_postmaster_start_time() AND timeline = cellshift.get_timeline();

-- is_timeout means that the caller's wait for a confirmation has reached its deadline.
CREATE OR REPLACE FUNCTION cellshift.raise_unconfirmed_server(cause text, is_timeout boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE EXCEPTION USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', CONSTRAINT = 'cellshift_fence',
        MESSAGE = 'ownership is not confirmed on this server, which may have missed a move: ' || cause,
        DETAIL = json_build_object('tenant', coalesce(current_setting('cellshift.tenant', true), ''), 'state', 'unconfirmed', 'owner', '', 'epoch', 0, 'is_timeout', is_timeout)::text,
        HINT = 'Retry the transaction. In a copy that no controller manages, run DELETE FROM cellshift.confirmed_server as an administrator.';
END $$;

CREATE OR REPLACE FUNCTION cellshift.raise_unconfirmed(cause text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cellshift.raise_unconfirmed_server(cause, false);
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

-- Runs where is_server_confirmed was false at planning. It raises a refusal unless the caller may proceed. If the confirmation
-- is newer than the transaction, whose plans can then lack its seals, the result is the admission generation. Otherwise it is NULL.
CREATE OR REPLACE FUNCTION cellshift.wait_for_controller() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    confirmed cellshift.confirmed_server;
    is_timeout boolean;
BEGIN
    IF pg_is_in_recovery() THEN
        -- A standby that is cut off cannot tell that from an idle primary, and no mover waits for its readers. A router asks the primary.
        PERFORM cellshift.raise_unconfirmed('it is a standby; connect to the primary, or read through a router with cellshift.standby_reads=on');
    END IF;
    LOOP
        SELECT * INTO confirmed FROM cellshift.confirmed_server;
        EXIT WHEN NOT FOUND OR cellshift.is_current_incarnation(confirmed.start_time, confirmed.timeline);
        is_timeout := clock_timestamp() >= cellshift.get_write_deadline();
        IF is_timeout OR cellshift.uses_transaction_snapshot() THEN
            PERFORM cellshift.raise_unconfirmed_server('it has started or been promoted, and no Cellshift controller has confirmed its tenants since', is_timeout);
        END IF;
        PERFORM pg_sleep(0.01);
    END LOOP;
    RETURN CASE WHEN confirmed.confirmation_time >= transaction_timestamp() THEN (SELECT generations[0] FROM cellshift.admission_generation) END;
END $$;

-- wait_for_controller, except in a router's session.
CREATE OR REPLACE FUNCTION cellshift.wait_for_confirmation() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN current_setting('cellshift.checks_routes', true) = 'on' AND current_setting('cellshift.tenant', true) <> '' THEN NULL ELSE cellshift.wait_for_controller() END;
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
