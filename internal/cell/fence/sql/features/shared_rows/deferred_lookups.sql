-- A transaction that has used up its lookup locks would lock whole tables, and a mover would wait for it before it copies any new row of them.
-- So the transaction of an active tenant records the further keys in 64 settings instead. At its commit it locks the tables, and reads those
-- assignments again. It is refused only if a mover has taken one of its rows. A transaction without a tenant can be the moving tenant's own,
-- so it requests such a row again instead, unless that tenant has been sealed.
--
-- cellshift.deferring_tenant is the quoted tenant, or NULL, whose check is pending. cellshift.deferral_token identifies that check, so RESET ALL cannot evade it.

CREATE OR REPLACE FUNCTION cellshift.get_lookup_setting(bucket bigint) RETURNS text
LANGUAGE sql IMMUTABLE RETURN 'cellshift.deferred_lookups_' || (bucket & 63)::text;

-- A transaction can become read-only after its writes. Its deferred checks then leave their unlogged entries, which nothing reads.
CREATE OR REPLACE FUNCTION cellshift.is_transaction_read_only() RETURNS boolean
LANGUAGE sql STABLE RETURN current_setting('transaction_read_only')::boolean;

-- Returns true if the row has no assignment, and the commit will check it again. Otherwise the caller must take a lock.
CREATE OR REPLACE FUNCTION cellshift.defer_lookup(relation_name text, row_key text[], lock_key bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tenant_key text := cellshift.get_checked_tenant();
    recorded text := coalesce(current_setting(cellshift.get_lookup_setting(lock_key), true), '');
    entry text := ',' || to_json(relation_name || row_key)::text;
BEGIN
    IF (NOT cellshift.uses_transaction_snapshot() AND octet_length(recorded) < 32768 AND CASE WHEN tenant_key IS NULL
        THEN coalesce(current_setting('cellshift.migration', true), '') = '' AND cellshift.can_defer_triggers() ELSE cellshift.is_unfiltered_on_pinned_path(tenant_key) END) IS NOT TRUE THEN
        RETURN false;
    ELSIF EXISTS (SELECT FROM cellshift.row_assignment WHERE relation = relation_name COLLATE "C" AND key = row_key COLLATE "C") THEN
        RETURN false;
    ELSIF coalesce(current_setting('cellshift.deferral_token', true), '') = '' THEN
        SET CONSTRAINTS cellshift.check_lookups DEFERRED;
        INSERT INTO cellshift.pending_lookup
        VALUES (coalesce(tenant_key, ''), set_config('cellshift.deferral_token', gen_random_uuid()::text, true));
        FOUND := set_config('cellshift.deferring_tenant', quote_nullable(tenant_key), true) IS NULL;
    ELSIF current_setting('cellshift.deferring_tenant', true) IS DISTINCT FROM quote_nullable(tenant_key) THEN
        RETURN false;
    END IF;
    IF strpos(recorded COLLATE "C", entry) = 0 THEN
        FOUND := set_config(cellshift.get_lookup_setting(lock_key), recorded || entry, true) IS NULL;
    END IF;
    RETURN set_config('cellshift.has_unassigned_lookup', 'on', true) IS NOT NULL;
END $$;

-- Runs at commit. The transaction's own tenant needs no check, because its export waits for the writers that began while it was active.
CREATE OR REPLACE FUNCTION cellshift.check_lookups() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    entry text[];
    assignee text;
BEGIN
    IF NOT cellshift.is_transaction_read_only() THEN
        DELETE FROM cellshift.pending_lookup WHERE ctid = NEW.ctid;
    END IF;
    IF current_setting('cellshift.deferral_token') <> NEW.token THEN
        RAISE EXCEPTION 'this transaction has reset its settings after it used more than 32 shared rows'
            USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Commit before RESET ALL.';
    END IF;
    FOUND := set_config('cellshift.deferring_tenant', '', true) IS NULL; -- After an early check, each lookup takes a lock.
    FOR entry IN
        SELECT ARRAY(SELECT json_array_elements_text(element)) FROM generate_series(0, 63) AS bucket,
            json_array_elements(('[' || substr(current_setting(cellshift.get_lookup_setting(bucket), true), 2) || ']')::json) AS element
    LOOP
        FOUND := pg_advisory_xact_lock_shared(cellshift.get_lookup_lock(entry[1], NULL)) IS NULL;
        SELECT tenant INTO assignee FROM cellshift.row_assignment WHERE relation = entry[1] COLLATE "C" AND key = entry[2:] COLLATE "C";
        IF (CASE WHEN assignee IS NOT NULL AND NEW.tenant = '' THEN cellshift.lock_tenant(assignee) = 'exporting' END) THEN
            INSERT INTO cellshift.assignment_request (id, tenant, relation, key, stage) VALUES (cellshift.generate_request_id(), assignee, entry[1], entry[2:], 'assigned');
        ELSIF (CASE WHEN assignee <> NEW.tenant THEN cellshift.get_state(assignee) <> 'active' END) THEN
            RAISE EXCEPTION 'a move has assigned a row of % to tenant % since this transaction used it', entry[1], assignee
                USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Retry the transaction.';
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cellshift.pending_lookup'::regclass AND tgname = 'check_lookups') THEN
        CREATE CONSTRAINT TRIGGER check_lookups AFTER INSERT ON cellshift.pending_lookup
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cellshift.check_lookups();
        ALTER TABLE cellshift.pending_lookup ENABLE ALWAYS TRIGGER check_lookups;
    END IF;
END $$;
