-- A cell that is restored to a time before a move shows the tenant as its own. So a server that is recognizably a copy
-- serves no tenant until a controller has sealed those that have left. A restart and a failover need no controller.

-- The calling server, as a row of confirmed_server. No tool can copy the time at which a file's inode last changed.
CREATE OR REPLACE FUNCTION cellshift.describe_server() RETURNS cellshift.confirmed_server
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    directory_time timestamptz;
BEGIN
    BEGIN
        directory_time := (pg_stat_file('PG_VERSION')).change;
    EXCEPTION WHEN insufficient_privilege OR feature_not_supported OR undefined_function OR undefined_file THEN
        NULL;
    END;
    RETURN ROW(true, (SELECT (pg_control_system()).system_identifier || '/' || oid FROM pg_database WHERE datname = current_database()),
        cellshift.get_timeline(), directory_time, pg_postmaster_start_time(), to_regclass('cellshift.ownership')::oid);
END $$;

-- Whether a server in recovery has reached its primary's position since it started. A recovery from an archive has not.
CREATE OR REPLACE FUNCTION cellshift.has_reached_primary() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_last_xact_replay_timestamp() > pg_postmaster_start_time() THEN
        RETURN true;
    END IF;
    RETURN coalesce((pg_stat_get_wal_receiver()).latest_end_lsn <= pg_last_wal_replay_lsn(), false);
EXCEPTION WHEN feature_not_supported OR undefined_function OR internal_error THEN
    RETURN true; -- A managed service whose replicas share the primary's storage lacks these functions.
END $$;

-- Returns true, or raises a refusal. It is IMMUTABLE so that the planner evaluates it: no plan outlives its server, and a plan that fails is not cached.
CREATE OR REPLACE FUNCTION cellshift.require_confirmed_server() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    confirmed cellshift.confirmed_server;
    actual cellshift.confirmed_server;
    difference text;
BEGIN
    SELECT * INTO confirmed FROM cellshift.confirmed_server;
    actual := cellshift.describe_server();
    difference := CASE
        -- pg_restore creates constraints after it has loaded all rows.
        WHEN to_regclass('cellshift.ownership_pkey') IS NULL THEN 'table cellshift.ownership'
        WHEN confirmed.singleton IS NULL THEN NULL
        WHEN pg_is_in_recovery() AND NOT cellshift.has_reached_primary() THEN 'recovery state'
        WHEN actual.database_id <> confirmed.database_id THEN 'system identifier or database OID'
        WHEN actual.ownership_oid <> confirmed.ownership_oid THEN 'table cellshift.ownership'
        WHEN pg_is_in_recovery() OR actual.start_time = confirmed.start_time THEN NULL
        -- A promoted standby has replayed a commit that was made while it ran. A recovery from an archive has not.
        WHEN pg_last_xact_replay_timestamp() > actual.start_time THEN NULL
        WHEN actual.timeline <> confirmed.timeline THEN 'timeline'
        WHEN actual.directory_time <> confirmed.directory_time THEN 'data directory' END;
    IF difference IS NULL THEN
        RETURN true;
    END IF;
    RAISE EXCEPTION USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', CONSTRAINT = 'cellshift_fence',
        MESSAGE = format('this cell may have been restored, because its %s has changed, and no Cellshift controller has confirmed its tenants yet', difference),
        DETAIL = json_build_object('tenant', coalesce(current_setting('cellshift.tenant', true), ''), 'state', 'unconfirmed', 'owner', '', 'epoch', 0)::text,
        HINT = 'Retry the transaction. In a copy that no controller manages, run DELETE FROM cellshift.confirmed_server as an administrator.';
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_server_recorded() RETURNS boolean
LANGUAGE sql RETURN EXISTS (SELECT FROM cellshift.confirmed_server WHERE confirmed_server IS NOT DISTINCT FROM cellshift.describe_server());

-- The commit waits for no standby: one that loses it needs a confirmation of its own anyway.
CREATE OR REPLACE FUNCTION cellshift.confirm_server() RETURNS void
LANGUAGE sql AS $$
    SELECT set_config('synchronous_commit', 'local', true);
    INSERT INTO cellshift.confirmed_server SELECT * FROM cellshift.describe_server() ON CONFLICT (singleton) DO UPDATE
    SET database_id = excluded.database_id, timeline = excluded.timeline, directory_time = excluded.directory_time, start_time = excluded.start_time,
        ownership_oid = excluded.ownership_oid;
$$;
