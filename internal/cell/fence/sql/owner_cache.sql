-- A bulk statement looks each parent up once. The settings cellshift.unfiltered_00 to _ff hold a token for
-- each pair of a command and a parent whose tenant the filter has accepted, or is the one in cellshift.cached_tenant.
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
    || xidsend(row_xmin) || xidsend(row_xmax) || cidsend(row_cmin) || convert_to(owner_values::text, 'SQL_ASCII')), 1, 12), 'hex');

CREATE OR REPLACE FUNCTION cellshift.get_cache_setting(token text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN 'cellshift.unfiltered_' || left(token, 2);

CREATE OR REPLACE FUNCTION cellshift.is_cached(token text) RETURNS boolean
LANGUAGE sql RETURN strpos(current_setting(cellshift.get_cache_setting(token), true) COLLATE "C", token) > 0;

-- Returns true. Each setting keeps its newest 40 tokens.
CREATE OR REPLACE FUNCTION cellshift.save_token(token text) RETURNS boolean
LANGUAGE sql RETURN token IS NULL OR set_config(cellshift.get_cache_setting(token),
    concat(token, left(current_setting(cellshift.get_cache_setting(token), true), 936)), true) IS NOT NULL;

-- The token that says that a parent is tenant_key's. A client does not learn token, which is saved only if the filter accepts that tenant.
CREATE OR REPLACE FUNCTION cellshift.get_owner_token(token text, tenant_key text) RETURNS text
LANGUAGE sql STABLE RETURN encode(substr(sha256(convert_to(token || tenant_key, 'SQL_ASCII')), 1, 12), 'hex');

-- The tenant that cache_owner has saved last, if it has done so for token. Otherwise NULL.
CREATE OR REPLACE FUNCTION cellshift.find_cached_owner(token text) RETURNS text
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    tenant_key pg_catalog.text := pg_catalog.current_setting('cellshift.cached_tenant', true);
    owner_token pg_catalog.text := cellshift.get_owner_token(token, tenant_key);
BEGIN
    RETURN CASE WHEN cellshift.is_cached(owner_token) THEN tenant_key END;
END $$;

-- Returns tenant_key, and saves it as the owner of token's parent.
CREATE OR REPLACE FUNCTION cellshift.cache_owner(token text, tenant_key text) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF token IS NULL OR tenant_key IS NULL THEN
        RETURN tenant_key;
    ELSIF NOT cellshift.is_unfiltered(tenant_key) THEN
        token := cellshift.get_owner_token(token, pg_catalog.set_config('cellshift.cached_tenant', tenant_key, true));
    END IF;
    FOUND := cellshift.save_token(token);
    RETURN tenant_key;
END $$;
