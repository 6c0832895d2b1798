-- Samples the sessions that write a tenant which is moving or fenced, and have not named it to the guard.

CREATE OR REPLACE FUNCTION cellshift.hash_tenant(tenant_key text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtext(tenant_key COLLATE "C") & 2147483647;

-- Keeps the first session until take_unguarded_write, so that it writes to the log at most once per sample.
CREATE OR REPLACE FUNCTION cellshift.record_unguarded_write(tenant_key text) RETURNS boolean
LANGUAGE sql RETURN CASE
    WHEN tenant_key IN (current_setting('cellshift.checked_tenant', true), current_setting('cellshift.tenant', true))
        OR current_setting('cellshift.migration', true) <> '' OR current_setting('transaction_read_only') = 'on' THEN false
    -- The actions of a global row's deletion reach tenants that no session can name, on the home and in a replica's replicator.
    WHEN current_setting('cellshift.deletes_global_rows', true) = 'on' THEN false
    WHEN pg_sequence_last_value('cellshift.unguarded_write') > 0 THEN false
    ELSE setval('cellshift.unguarded_write', cellshift.hash_tenant(tenant_key) << 32 | pg_backend_pid()) > 0 END;

CREATE OR REPLACE FUNCTION cellshift.take_unguarded_write() RETURNS TABLE (tenant_key text, is_refused boolean, session text)
LANGUAGE plpgsql AS $$
DECLARE
    sample bigint := pg_sequence_last_value('cellshift.unguarded_write');
BEGIN
    IF sample > 0 THEN
        PERFORM setval('cellshift.unguarded_write', 0);
        RETURN QUERY SELECT tenant::text COLLATE "default", state <> 'exporting', coalesce((
            SELECT format('pid %s (role %s, application "%s", client %s)', pid, usename, application_name, coalesce(host(client_addr), 'on a Unix socket'))
            FROM pg_stat_activity WHERE pid = sample & 4294967295), 'a session that has ended')
        FROM cellshift.ownership WHERE state IN ('exporting', 'sealed', 'importing') AND cellshift.hash_tenant(tenant) = sample >> 32;
    END IF;
END $$;
