-- A transaction of an active tenant needs only its first guard, if that takes the tenant's admission lock in shared mode before it tests the
-- generation. No seal commits while such a transaction exists, unless its router has recorded that it sends every guard again. A paused
-- router records nothing, so the cell terminates that transaction. spec/admission_lock.pml is the model.

-- The start time of the caller's backend, which identifies it together with its process ID. It is NULL if this role could not terminate the backend.
CREATE OR REPLACE FUNCTION cellshift.identify_backend() RETURNS numeric
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT extract(epoch FROM backend_start) FROM pg_stat_get_activity(pg_backend_pid()) JOIN pg_roles AS login ON login.oid = usesysid
    WHERE (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
        OR NOT login.rolsuper AND (pg_has_role('pg_signal_backend', 'USAGE') OR pg_has_role(usesysid, 'USAGE'))
$$;

-- The caller's router must already have stopped omitting guards on that backend, for good. start_epoch is a result of identify_backend.
CREATE OR REPLACE FUNCTION cellshift.record_guarded_backend(backend_pid integer, start_epoch numeric) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO cellshift.guarded_backend SELECT pid, backend_start FROM pg_stat_get_activity(backend_pid)
    WHERE extract(epoch FROM backend_start) = start_epoch AND pg_get_userbyid(usesysid) = session_user
    ON CONFLICT (pid) DO UPDATE SET start_time = excluded.start_time
$$;

-- The processes that hold the tenant's admission lock. A prepared transaction has none, and runs no further statement.
CREATE OR REPLACE FUNCTION cellshift.list_admitted_backends(tenant_key text) RETURNS TABLE (backend_pid integer, is_guarded boolean)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN QUERY SELECT held.pid, EXISTS (SELECT FROM cellshift.guarded_backend AS guarded, pg_stat_get_activity(held.pid) AS activity
        WHERE guarded.pid = held.pid AND guarded.start_time = activity.backend_start)
    FROM pg_locks AS held
    WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (1129533525, hashtext(tenant_key COLLATE "C")::oid, 2) AND granted
        AND held.pid <> pg_backend_pid() AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
END $$;

-- Returns when no transaction of the tenant omits its guards, and terminates those that still do after timeout. No new one can begin if the
-- tenant's admissions as an active tenant have been revoked by an earlier transaction, which has released its locks.
CREATE OR REPLACE FUNCTION cellshift.end_unguarded_transactions(tenant_key text, timeout interval) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
    poll_seconds double precision := 0.001;
BEGIN
    WHILE NOT pg_try_advisory_xact_lock(1129533525, hashtext(tenant_key COLLATE "C")) LOOP
        PERFORM CASE WHEN clock_timestamp() - start_time >= timeout THEN pg_terminate_backend(backend_pid) END
        FROM cellshift.list_admitted_backends(tenant_key) WHERE NOT is_guarded;
        EXIT WHEN NOT FOUND;
        PERFORM pg_sleep(poll_seconds);
        poll_seconds := least(2 * poll_seconds, 0.1);
    END LOOP;
END $$;

-- The same for a transaction that itself revokes those admissions. It keeps the lock until it has sent its invalidation, so new guards wait and then fail.
-- A prepared transaction can hold the lock indefinitely. The caller must therefore call end_unguarded_transactions after its commit.
CREATE OR REPLACE FUNCTION cellshift.exclude_admitted_transactions(tenant_key text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    LOOP
        BEGIN
            PERFORM pg_advisory_xact_lock(1129533525, hashtext(tenant_key COLLATE "C"));
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            PERFORM pg_terminate_backend(backend_pid) FROM cellshift.list_admitted_backends(tenant_key);
            EXIT WHEN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 1129533525 AND objid = hashtext(tenant_key COLLATE "C")::oid AND pid IS NULL);
        END;
    END LOOP;
END $$;
