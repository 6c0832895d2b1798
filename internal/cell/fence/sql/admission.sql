-- The routers' read guard. admit_tenant checks a tenant in full, and returns an admission, which is valid until the server
-- restarts. Later guards only test that it still holds. spec/guard.pml is the model.

-- Ends every admission that rests on the cell's generation, unless no tenant of tenant_keys has ever been served here. NULL stands for all.
-- is_admission_current is a constant in cached plans. Its first argument is 0; routers of format version 3 take that for a bucket of tenants.
CREATE OR REPLACE FUNCTION cellshift.revoke_admissions(tenant_keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    new_generation bigint;
BEGIN
    -- Each sign-up in the fleet registers a foreign tenant here.
    IF tenant_keys IS NOT NULL AND NOT EXISTS (
        SELECT FROM cellshift.ownership JOIN cellshift.seal_counter USING (tenant) WHERE tenant = ANY (tenant_keys) AND (state <> 'foreign' OR seal_count > 0)) THEN
        RETURN;
    END IF;
    PERFORM cellshift.lock_filter();
    -- A transaction ID alone can be one that the server of a restored dump has used.
    new_generation := greatest(pg_current_xact_id()::text::bigint, (SELECT max(generation) + 1 FROM cellshift.admission_generation, unnest(generations) AS generation));
    INSERT INTO cellshift.admission_generation (generations) VALUES (array_fill(new_generation, '{1}', '{0}'))
    ON CONFLICT (singleton) DO UPDATE SET generations = excluded.generations;
    PERFORM cellshift.define_predicate('cellshift.is_admission_current(integer, bigint)', format('%L::pg_catalog.int8 OPERATOR(pg_catalog.=) $2', new_generation));
END $$;

SELECT cellshift.revoke_admissions(NULL);

-- Returns true, or raises a refusal: see confirmed_server.sql. On a confirmed primary, the planner reduces it to a constant.
CREATE OR REPLACE FUNCTION cellshift.require_confirmed_server() RETURNS boolean
LANGUAGE sql RETURN cellshift.is_server_confirmed() OR cellshift.require_current_plan(cellshift.is_admission_current(0, cellshift.wait_for_confirmation()));

-- The same for a write of a shared row, for which a router's check does not suffice: only a controller can tell whether a restore has removed its assignment.
CREATE OR REPLACE FUNCTION cellshift.require_confirmed_assignments() RETURNS boolean
LANGUAGE sql RETURN cellshift.is_server_confirmed() OR cellshift.require_current_plan(cellshift.is_admission_current(0, cellshift.wait_for_controller()));

-- Defines are_admissions_enabled. It is true only on this major version of the server, on which the installer has tested the domain checked_generation.
CREATE OR REPLACE FUNCTION cellshift.set_admissions_enabled(is_enabled boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    PERFORM cellshift.define_predicate('cellshift.are_admissions_enabled()', CASE WHEN is_enabled THEN format(
        'pg_catalog.starts_with(pg_catalog.current_setting(''server_version_num''), %L)', current_setting('server_version_num')::integer / 10000) ELSE 'false' END);
END $$;

SELECT cellshift.set_admissions_enabled(false);

-- A trigger evaluates this in a statement before require_confirmed_assignments. The domain processes invalidations after the wait, so the
-- next statement is planned with the controller's corrections, and need not be refused for them. On a confirmed primary it is a constant.
CREATE OR REPLACE FUNCTION cellshift.wait_for_confirmed_plans() RETURNS boolean
LANGUAGE sql RETURN cellshift.is_server_confirmed() OR NOT cellshift.are_admissions_enabled() OR cellshift.wait_for_controller()::cellshift.checked_generation IS NULL;

CREATE OR REPLACE FUNCTION cellshift.is_cutover_announced(tenant_key text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.cutover_announcement JOIN cellshift.lease USING (tenant, generation) WHERE tenant = tenant_key COLLATE "C");
END $$;

-- Makes the guards of an exporting tenant read its row, for the rest of its lease. A seal calls this too, and a mover does so earlier to
-- keep the work out of the pause. The lease lock outlasts the commit's invalidation, so no seal can precede that.
CREATE OR REPLACE FUNCTION cellshift.announce_cutover(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    FOUND := pg_advisory_xact_lock(cellshift.get_lease_lock(tenant_key)) IS NULL;
    IF NOT cellshift.is_cutover_announced(tenant_key) THEN
        -- A router that is cut off from the controllers needs about 2.5 s to record its backends.
        PERFORM cellshift.end_unguarded_transactions(tenant_key, '10 s');
        DELETE FROM cellshift.guarded_backend WHERE pid IN (SELECT pid FROM cellshift.guarded_backend AS guarded
            WHERE start_time < transaction_timestamp() AND NOT EXISTS (SELECT FROM pg_stat_get_activity(guarded.pid)) FOR UPDATE SKIP LOCKED);
        INSERT INTO cellshift.cutover_announcement SELECT tenant, generation FROM cellshift.lease WHERE tenant = tenant_key COLLATE "C"
        ON CONFLICT (tenant) DO UPDATE SET generation = excluded.generation;
        PERFORM cellshift.revoke_admissions(ARRAY[tenant_key]);
    END IF;
END $$;

-- Has a row if the tenant in the setting cellshift.checked_tenant is certainly exporting. It omits the timeline, which cannot
-- change during a connection to a primary. A query takes the lock on export_reader before its snapshot.
CREATE OR REPLACE VIEW cellshift.admitted_export AS
SELECT FROM cellshift.ownership
WHERE tenant = current_setting('cellshift.checked_tenant', true) COLLATE "C" AND state = 'exporting' AND xmax = '0'::xid
    AND NOT EXISTS (SELECT FROM cellshift.export_reader WHERE false);

-- The general case of admit_tenant.
CREATE OR REPLACE FUNCTION cellshift.resolve_admission(tenant_key text, minimum_epoch bigint) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    generation bigint;
    known_epoch bigint;
    is_announced boolean;
BEGIN
    IF cellshift.get_state(tenant_key) = 'importing' THEN
        PERFORM cellshift.wait_for_activation(tenant_key);
    END IF;
    PERFORM cellshift.check_owner(tenant_key);
    SELECT generations[0], (SELECT epoch FROM cellshift.ownership WHERE tenant = tenant_key COLLATE "C"), cellshift.is_cutover_announced(tenant_key)
    INTO generation, known_epoch, is_announced FROM cellshift.admission_generation;
    -- A key without a row is a sign-up, whose route has the first epoch.
    IF coalesce(known_epoch, 1) < minimum_epoch THEN
        PERFORM cellshift.raise_refusal(tenant_key, 'outdated');
    END IF;
    -- A write can wait for a confirmation. Only the full check makes a transaction's first request do that in the router, without a pooled connection.
    IF NOT cellshift.are_admissions_enabled() OR NOT cellshift.is_server_confirmed()
        AND EXISTS (SELECT FROM cellshift.confirmed_server WHERE NOT cellshift.is_current_incarnation(start_time, timeline)) THEN
        RETURN NULL;
    END IF;
    -- The state must not be older than the generation.
    RETURN CASE cellshift.get_state(tenant_key) WHEN 'active' THEN '0 ' || generation::text
        WHEN 'exporting' THEN CASE WHEN is_announced THEN 'cutover' ELSE '0 ' || generation::text || ' exporting' END END;
END $$;

-- check_owner for a router, which knows that the owner's epoch is at least minimum_epoch. It also assigns both tenant settings. The result
-- is the arguments of is_admission_current and for that state 'exporting', with spaces between them; or 'cutover' if admitted_export applies; or NULL.
CREATE OR REPLACE FUNCTION cellshift.admit_tenant(tenant text, max_wait_ms integer, minimum_epoch bigint) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    generation bigint;
BEGIN
    FOUND := pg_catalog.set_config('cellshift.checked_tenant', pg_catalog.set_config('cellshift.tenant', $1, true), true) IS NULL;
    FOUND := pg_catalog.set_config('cellshift.max_wait_ms', max_wait_ms::pg_catalog.text, true) IS NULL;
    SELECT (SELECT generations[0] FROM cellshift.admission_generation) INTO generation FROM cellshift.ownership AS o
    WHERE o.tenant OPERATOR(pg_catalog.=) $1 COLLATE pg_catalog."C" AND o.xmax OPERATOR(pg_catalog.=) '0'::pg_catalog.xid
        AND o.state OPERATOR(pg_catalog.=) 'active' AND o.epoch OPERATOR(pg_catalog.>=) minimum_epoch AND cellshift.is_server_confirmed()
        AND (o.epoch OPERATOR(pg_catalog.<=) 2 OR NOT cellshift.has_returned($1));
    IF NOT FOUND THEN
        RETURN cellshift.resolve_admission($1, minimum_epoch);
    END IF;
    RETURN CASE WHEN cellshift.are_admissions_enabled() THEN pg_catalog.concat('0 ', generation) END;
END $$;

-- Takes the result of is_admission_current. The planner evaluates both, so binding a statement with this call is a guard.
CREATE OR REPLACE FUNCTION cellshift.require_admission(is_current boolean) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF is_current THEN
        RETURN true;
    END IF;
    RAISE EXCEPTION 'Cellshift: a move has started, so the router repeats this request with a full check'
        USING ERRCODE = '40001', CONSTRAINT = 'cellshift_admission';
END $$;

-- For a router that is cut off from the controllers: the positions in tenant_keys whose epoch is higher here than in known_epochs.
-- The epoch of a foreign tenant can be a route's, which its owner need not have yet.
CREATE OR REPLACE FUNCTION cellshift.find_later_epochs(tenant_keys text[], known_epochs bigint[])
RETURNS TABLE (key_position bigint, later_epoch bigint, is_owner boolean)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT known.position, ownership.epoch, state IN ('active', 'exporting')
    FROM unnest(tenant_keys, known_epochs) WITH ORDINALITY AS known(tenant, epoch, position)
    JOIN cellshift.ownership ON ownership.tenant = known.tenant COLLATE "C" AND ownership.epoch > known.epoch AND state <> 'foreign'
$$;

-- Precedes a COMMIT. A freeze waits only for writers, so the locks of another transaction stop excluding
-- anyone at the flip, and it must not report success. One that has only read may still commit.
CREATE OR REPLACE FUNCTION cellshift.check_commit(tenant text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_current_xact_id_if_assigned() IS NULL THEN
        IF cellshift.is_owned(tenant) THEN
            RETURN;
        END IF;
        -- The locks of admit_locking_read and of an admission are not the application's, and a predicate lock of SERIALIZABLE excludes nobody.
        PERFORM FROM pg_lock_status() WHERE pid = pg_backend_pid()
            AND (locktype = 'advisory' AND classid NOT IN (1129533516, 1129533525) OR relation IS NOT NULL AND mode NOT IN ('AccessShareLock', 'SIReadLock'));
        IF NOT FOUND THEN
            RETURN;
        END IF;
    END IF;
    PERFORM cellshift.check_owner(tenant);
END $$;

-- Whether the caller holds an advisory lock of the application. Only the lock table shows that, and a read copies all of it with every
-- partition locked. So each read publishes its snapshot's xmax, and in 20 further bits the process IDs, modulo 20, of the holders. It omits other writers, which are not idle.
-- idle_xmax, unless it is NULL, is that of a snapshot since which the caller has run no client's statement and has written nothing. A read with a higher xmax has seen its locks.
CREATE OR REPLACE FUNCTION cellshift.holds_advisory_lock(idle_xmax bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_xmax bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint;
    last_scan bigint := CASE WHEN idle_xmax IS NOT NULL AND NOT pg_is_in_recovery() THEN pg_sequence_last_value('cellshift.lock_scan') END;
    holder_bits bigint;
    is_holder boolean;
BEGIN
    -- A restored dump can have any value.
    IF last_scan >> 20 BETWEEN idle_xmax + 1 AND current_xmax AND last_scan & (1 << pg_backend_pid() % 20) = 0 THEN
        RETURN false;
    END IF;
    -- The excluded classes are those of the routers' own locks.
    SELECT bit_or(1 << pid % 20) FILTER (WHERE NOT has_xid OR pid = pg_backend_pid()), bool_or(pid = pg_backend_pid()) INTO holder_bits, is_holder FROM (
        SELECT pid, bool_or(locktype = 'transactionid') FROM pg_lock_status()
        WHERE locktype = 'advisory' AND classid NOT IN (1129533516, 1129533525) AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
            OR locktype = 'transactionid' AND granted AND mode = 'ExclusiveLock'
        GROUP BY pid HAVING bool_or(locktype = 'advisory')) AS holders(pid, has_xid);
    IF current_setting('transaction_read_only') = 'off' THEN
        PERFORM setval('cellshift.lock_scan', current_xmax << 20 | coalesce(holder_bits, 0));
    END IF;
    RETURN is_holder IS TRUE;
END $$;

-- For a router: whether the session has state that cannot be rebuilt on another backend. lock_version is one under which the session can have taken
-- no advisory lock, -1 if there is none, or -2 if it has run no statement. A lower value is -3 - idle_xmax, for holds_advisory_lock.
-- In the router's own statement, each subquery would be initialized by every hand-over.
CREATE OR REPLACE FUNCTION cellshift.has_pinning_state(lock_version bigint, lists_statements boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    may_hold_lock boolean := lock_version <> -2 AND lock_version <> (SELECT coalesce(sum(lock_increment), 0) FROM cellshift.catalog_change);
BEGIN
    IF EXISTS (SELECT pg_listening_channels()) OR EXISTS (SELECT FROM pg_cursor() WHERE is_holdable) THEN
        RETURN true;
    END IF;
    IF pg_my_temp_schema() <> 0 THEN
        IF EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) THEN
            RETURN true;
        END IF;
    END IF;
    IF lists_statements OR may_hold_lock AND lock_version > -2 THEN
        IF EXISTS (SELECT FROM pg_prepared_statement() WHERE from_sql) THEN
            RETURN true;
        END IF;
    END IF;
    RETURN CASE WHEN may_hold_lock THEN cellshift.holds_advisory_lock(CASE WHEN lock_version < -2 THEN -3 - lock_version END) ELSE false END;
END $$;

-- Routers of format versions up to 5 call this in each hand-over, until they are upgraded.
CREATE OR REPLACE FUNCTION cellshift.has_temporary_objects() RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema());
