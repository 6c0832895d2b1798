-- A bulk statement looks each parent up once. The settings cellshift.unfiltered_00 to _ff hold a token for
-- each pair of a command and a parent whose tenant the filter has accepted.
--
-- A command's triggers fire after its last change, so one lookup follows the change of every row with that parent. A later
-- change of the parent is fenced and logged by its own trigger. No token is therefore invalidated: the rows of another
-- command or subtransaction have another cmin or xmin. xmax distinguishes a row whose cmin is a combo command ID.
--
-- A client can read and write the settings, but cannot compute a token. These functions are
-- inlined into, or called from, trigger functions, and must qualify every name.

-- A constant of the caller's plan, or NULL if the client would receive that plan.
CREATE OR REPLACE FUNCTION cellshift.create_cache_secret() RETURNS bytea
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN NOT current_setting('debug_print_plan')::boolean THEN uuid_send(gen_random_uuid()) END;
END $$;

-- The counters include the session's other writes of about the last second. Caching those only costs time.
CREATE OR REPLACE FUNCTION cellshift.is_bulk_write(leaf oid) RETURNS boolean
LANGUAGE sql RETURN greatest(pg_stat_get_xact_tuples_inserted(leaf), pg_stat_get_xact_tuples_updated(leaf)) > 2000;

-- NULL for a DELETE, which has no new row.
CREATE OR REPLACE FUNCTION cellshift.get_cache_token(row_xmin xid, row_xmax xid, row_cmin cid, owner_values text[]) RETURNS text
LANGUAGE sql STABLE RETURN encode(substr(sha256(cellshift.create_cache_secret()
    || xidsend(row_xmin) || xidsend(row_xmax) || cidsend(row_cmin) || array_send(owner_values)), 1, 12), 'hex');

CREATE OR REPLACE FUNCTION cellshift.get_cache_setting(token text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN 'cellshift.unfiltered_' || left(token, 2);

CREATE OR REPLACE FUNCTION cellshift.is_cached(token text) RETURNS boolean
LANGUAGE sql RETURN strpos(current_setting(cellshift.get_cache_setting(token), true) COLLATE "C", token) > 0;

-- Returns true. Each setting keeps its newest 40 tokens.
CREATE OR REPLACE FUNCTION cellshift.save_token(token text) RETURNS boolean
LANGUAGE sql RETURN token IS NULL OR set_config(cellshift.get_cache_setting(token),
    concat(token, left(current_setting(cellshift.get_cache_setting(token), true), 936)), true) IS NOT NULL;

-- Returns tenant_key, and saves token if the filter accepts it.
CREATE OR REPLACE FUNCTION cellshift.cache_owner(token text, tenant_key text) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.is_unfiltered(tenant_key) THEN
        FOUND := cellshift.save_token(token);
    END IF;
    RETURN tenant_key;
END $$;
