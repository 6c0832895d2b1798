-- A session of a guarded role starts in a restricted role, which cannot use the tenants' tables: see package guardedrole.

-- Runs as its caller, because a SECURITY DEFINER function cannot assign the role. The assignment ends with the transaction.
CREATE OR REPLACE FUNCTION cellshift.check_owner(tenant text, max_wait_ms integer DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    FOUND := cellshift.require_owner($1, $2) IS NULL;
    IF pg_catalog.starts_with(current_user, 'cellshift_restricted_') THEN
        FOUND := pg_catalog.set_config('role', 'none', true) IS NULL;
    END IF;
END $$;

-- True if the session's transactions must name a tenant before they create a shared row.
CREATE OR REPLACE FUNCTION cellshift.requires_tenant() RETURNS boolean
LANGUAGE sql STABLE RETURN current_setting('cellshift.without_tenant', true) IS DISTINCT FROM 'on'
    AND EXISTS (SELECT FROM cellshift.guarded_role WHERE role_name = session_user AND earlier_sessions IS NOT NULL);

CREATE OR REPLACE FUNCTION cellshift.format_session(pid integer, start_time timestamptz) RETURNS text
LANGUAGE sql STABLE RETURN concat(pid, '/', extract(epoch FROM start_time));

-- A login holds a lock on its database from before it reads its role's settings until pg_stat_activity shows it.
CREATE OR REPLACE FUNCTION cellshift.list_logins() RETURNS SETOF text
LANGUAGE sql AS $$
    SELECT virtualtransaction FROM pg_locks JOIN pg_database ON pg_database.oid = objid
    WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND datname = current_database() AND mode = 'RowExclusiveLock'
$$;

-- The restricted role in which the direct sessions of role_name start, or NULL.
CREATE OR REPLACE FUNCTION cellshift.get_restricted_role(role_name name) RETURNS text
LANGUAGE sql SECURITY DEFINER RETURN (
    SELECT max(substr(setting, length('role=') + 1)) FROM pg_db_role_setting JOIN pg_database ON pg_database.oid = setdatabase, unnest(setconfig) AS setting
    WHERE datname = current_database() AND pg_get_userbyid(setrole) = role_name AND starts_with(setting, 'role=cellshift_restricted_'));

-- Returns the sessions of role_names, once every further one on this server starts in a restricted role. A standby waits for its replay for up to about 1 s.
CREATE OR REPLACE FUNCTION cellshift.list_sessions(role_names name[]) RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    logins text[];
BEGIN
    FOR attempt IN 1..80 LOOP
        EXIT WHEN NOT EXISTS (SELECT FROM unnest(role_names) AS role_name WHERE cellshift.get_restricted_role(role_name) IS NULL);
        PERFORM pg_sleep(0.01);
    END LOOP;
    logins := ARRAY(SELECT cellshift.list_logins());
    WHILE logins && ARRAY(SELECT cellshift.list_logins()) LOOP
        PERFORM pg_sleep(0.001);
    END LOOP;
    PERFORM pg_stat_clear_snapshot();
    RETURN ARRAY(SELECT cellshift.format_session(pid, backend_start) FROM pg_stat_activity WHERE datname = current_database() AND usename = ANY (role_names));
END $$;

-- Makes guarded_role have exactly role_names, and returns those whose default role has taken effect, but whose sessions are not recorded. Writes nothing if it is current.
CREATE OR REPLACE FUNCTION cellshift.record_guarded_roles(role_names name[]) RETURNS name[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    enforced_names name[] := ARRAY(SELECT listed FROM unnest(role_names) AS listed WHERE cellshift.get_restricted_role(listed) IS NOT NULL);
BEGIN
    PERFORM set_config('synchronous_commit', 'local', true);
    DELETE FROM cellshift.guarded_role WHERE role_name <> ALL (role_names);
    INSERT INTO cellshift.guarded_role (role_name) SELECT unnest(role_names) ON CONFLICT DO NOTHING;
    UPDATE cellshift.guarded_role SET earlier_sessions = NULL WHERE earlier_sessions IS NOT NULL AND role_name <> ALL (enforced_names);
    RETURN ARRAY(SELECT role_name FROM cellshift.guarded_role WHERE earlier_sessions IS NULL AND role_name = ANY (enforced_names));
END $$;
