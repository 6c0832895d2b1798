-- Routers' registrations. The cell's generation rises whenever a tenant stops being active.

CREATE OR REPLACE FUNCTION cellshift.get_cell_generation() RETURNS bigint
LANGUAGE sql STABLE RETURN (SELECT sum(move_count) FROM cellshift.move_counter);

-- Records that the router has no unguarded request of a generation below acknowledged. Returns the cell's generation, or NULL if id is revoked.
CREATE OR REPLACE FUNCTION cellshift.poll_registration(router_id text, acknowledged bigint) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    registration cellshift.router_registration;
BEGIN
    SELECT * INTO registration FROM cellshift.router_registration WHERE id = router_id;
    IF registration.is_revoked THEN
        RETURN NULL;
    ELSIF registration.acknowledged_generation IS DISTINCT FROM acknowledged THEN
        PERFORM set_config('synchronous_commit', 'on', true);
        INSERT INTO cellshift.router_registration VALUES (router_id, acknowledged) ON CONFLICT (id) DO UPDATE SET acknowledged_generation = acknowledged;
    END IF;
    RETURN cellshift.get_cell_generation();
END $$;

-- Returns false, and the backend stays guarded, if the registration is revoked or absent.
CREATE OR REPLACE FUNCTION cellshift.register_backend(router_id text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM cellshift.router_registration WHERE id = router_id AND NOT is_revoked FOR SHARE;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO cellshift.router_backend SELECT pid, backend_start, router_id FROM pg_stat_get_activity(pg_backend_pid())
    ON CONFLICT (pid) DO UPDATE SET backend_start = excluded.backend_start, registration = router_id;
    RETURN true;
END $$;
