-- Reading a tenant's state. Only require_owner, is_owned and the trigger functions are
-- SECURITY DEFINER. Those without a SET clause qualify every name, because the clause
-- is a measurable part of a write's cost.

-- SHA-256, because a bucket is stored and must survive a change of server.
CREATE OR REPLACE FUNCTION cellshift.get_bucket(tenant text) RETURNS integer
LANGUAGE sql STABLE RETURN get_byte(sha256(convert_to(tenant, 'SQL_ASCII')), 0) % 128;

CREATE OR REPLACE FUNCTION cellshift.uses_transaction_snapshot() RETURNS boolean
LANGUAGE sql STABLE RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');

CREATE OR REPLACE FUNCTION cellshift.get_standby_timeline() RETURNS integer
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (pg_catalog.pg_stat_get_wal_receiver()).received_tli;
EXCEPTION WHEN feature_not_supported OR insufficient_privilege OR undefined_function OR internal_error THEN
    RETURN NULL; -- A managed service can lack the function.
END $$;

-- NULL on a standby that is not connected to its primary.
CREATE OR REPLACE FUNCTION cellshift.get_timeline() RETURNS integer
LANGUAGE sql RETURN CASE WHEN pg_is_in_recovery() THEN cellshift.get_standby_timeline()
    ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer END;

-- ownership.timeline is 0 for an export that began with an activation, until permit_seal. Like the state active,
-- it cannot be sealed, so a promoted standby has missed no seal.
CREATE OR REPLACE FUNCTION cellshift.is_timeline_confirmed(confirmed_timeline integer) RETURNS boolean
LANGUAGE sql RETURN confirmed_timeline = 0 OR confirmed_timeline IS NOT DISTINCT FROM cellshift.get_timeline();

-- The 64-bit form of an xid that is less than 2^31 away from the current snapshot.
CREATE OR REPLACE FUNCTION cellshift.widen_xid(short_xid xid) RETURNS xid8
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    reference bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint;
BEGIN
    RETURN greatest(0, reference + ((short_xid::text::bigint - reference + 2147483648) & 4294967295) - 2147483648)::text::xid8;
END $$;

-- True if the transaction's snapshot shows a row version that has since been replaced.
-- Under READ COMMITTED each query has a current snapshot. A committed xmax that precedes
-- the snapshot has only locked the row.
CREATE OR REPLACE FUNCTION cellshift.is_replaced(row_xmax xid) RETURNS boolean
LANGUAGE sql RETURN row_xmax <> '0' AND cellshift.uses_transaction_snapshot()
    AND cellshift.widen_xid(row_xmax) >= pg_snapshot_xmin(pg_current_snapshot())
    AND pg_xact_status(cellshift.widen_xid(row_xmax)) IS NOT DISTINCT FROM 'committed';

-- The state that this transaction must assume: a stored state, stale, unconfirmed, or
-- NULL for an unregistered key. It is exporting if the tenant may be exporting.
CREATE OR REPLACE FUNCTION cellshift.get_state(tenant_key text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    visible_state text;
    confirmed_timeline integer;
    row_xmax xid;
BEGIN
    SELECT state, timeline, xmax INTO visible_state, confirmed_timeline, row_xmax
    FROM cellshift.ownership WHERE tenant = tenant_key COLLATE "C";
    IF NOT FOUND THEN
        IF cellshift.uses_transaction_snapshot() THEN
            RETURN (SELECT 'stale' FROM cellshift.move_counter
                    WHERE bucket = cellshift.get_bucket(tenant_key) AND cellshift.is_replaced(xmax));
        END IF;
        RETURN NULL;
    END IF;
    IF row_xmax <> '0' THEN
        IF cellshift.is_replaced(row_xmax) THEN
            IF visible_state NOT IN ('active', 'exporting') OR EXISTS (
                SELECT FROM cellshift.seal_counter WHERE tenant = tenant_key COLLATE "C" AND cellshift.is_replaced(xmax)) THEN
                RETURN 'stale';
            ELSIF visible_state = 'active' THEN
                RETURN 'exporting';
            END IF;
        END IF;
    END IF;
    RETURN CASE WHEN visible_state = 'exporting' AND NOT cellshift.is_timeline_confirmed(confirmed_timeline)
        THEN 'unconfirmed' ELSE visible_state END;
END $$;

-- Every tenant that may be exporting, in lock order.
CREATE OR REPLACE FUNCTION cellshift.list_exporting_tenants() RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.uses_transaction_snapshot() THEN
        IF EXISTS (SELECT FROM cellshift.move_counter WHERE cellshift.is_replaced(xmax)) THEN
            RETURN ARRAY(SELECT tenant FROM cellshift.ownership WHERE state = 'exporting' OR cellshift.is_replaced(xmax) ORDER BY tenant);
        END IF;
    END IF;
    RETURN ARRAY(SELECT tenant FROM cellshift.ownership WHERE state = 'exporting' ORDER BY tenant);
END $$;

CREATE OR REPLACE FUNCTION cellshift.raise_refusal(tenant_key text, refused_state text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    owner_hint text;
    known_epoch bigint;
BEGIN
    PERFORM cellshift.refuse_global_scope(cellshift.get_writer_scope()); -- No retry would succeed.
    SELECT CASE WHEN state NOT IN ('active', 'exporting') THEN owner END, epoch INTO owner_hint, known_epoch
    FROM cellshift.ownership WHERE tenant = tenant_key COLLATE "C";
    IF refused_state IN ('sealed', 'importing') THEN
        PERFORM cellshift.record_unguarded_write(tenant_key);
    END IF;
    RAISE EXCEPTION USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', CONSTRAINT = 'cellshift_fence',
        MESSAGE = CASE
            WHEN tenant_key = '' THEN 'the parent of this row is absent, and may belong to a tenant that has left this cell'
            WHEN refused_state = 'frozen' THEN format('tenant %s is frozen for a cutover', tenant_key)
            WHEN refused_state = 'stale' THEN format('the ownership of tenant %s has changed since the snapshot of this transaction', tenant_key)
            WHEN refused_state = 'unconfirmed' THEN format('the ownership of tenant %s is not confirmed on the timeline of this server', tenant_key)
            ELSE format('this cell does not own tenant %s (state %s)', tenant_key, refused_state) END,
        DETAIL = json_build_object('tenant', tenant_key, 'state', refused_state,
            'owner', coalesce(owner_hint, ''), 'epoch', coalesce(known_epoch, 0))::text,
        HINT = 'Look up the route of the tenant and retry the transaction.';
END $$;

-- True if the tenant may have left and returned during this transaction, which can then have read its old copy. A lock or a setting
-- cannot show that: a standby's lock delays no mover, and a rollback to a savepoint removes both. A time in the future is another server's.
CREATE OR REPLACE FUNCTION cellshift.has_returned(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.tenant_return WHERE tenant OPERATOR(pg_catalog.=) tenant_key COLLATE pg_catalog."C"
        AND import_time OPERATOR(pg_catalog.>=) pg_catalog.transaction_timestamp() AND import_time OPERATOR(pg_catalog.<=) pg_catalog.clock_timestamp());
END $$;

-- Returns false, or raises a refusal, unless the cell owns the tenant. The key is a
-- client's text, so another spelling of a registered key must not pass as a sign-up.
CREATE OR REPLACE FUNCTION cellshift.resolve_ownership(tenant_key text, raises_refusal boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_state text := CASE WHEN cellshift.require_confirmed_server() THEN cellshift.get_state(tenant_key) END;
BEGIN
    IF current_state IS NULL THEN
        IF tenant_key IS NULL AND raises_refusal THEN
            RAISE EXCEPTION 'argument tenant of cellshift.check_owner is NULL' USING ERRCODE = 'null_value_not_allowed';
        END IF;
        EXECUTE (SELECT format(CASE WHEN key_type LIKE '%citext' THEN 'SELECT lower($1)' ELSE 'SELECT $1::%s::text' END, key_type)
                 FROM cellshift.installation) INTO tenant_key USING tenant_key;
        IF raises_refusal THEN
            PERFORM set_config('cellshift.checked_tenant', tenant_key, true);
        END IF;
        current_state := coalesce(cellshift.get_state(tenant_key), 'active');
    END IF;
    IF current_state = 'exporting' THEN
        LOCK TABLE cellshift.export_reader IN ACCESS SHARE MODE;
        current_state := cellshift.get_state(tenant_key);
    END IF;
    IF current_state IN ('active', 'exporting') AND cellshift.has_returned(tenant_key) THEN
        current_state := 'stale';
    END IF;
    IF current_state IN ('active', 'exporting') THEN
        RETURN true;
    ELSIF raises_refusal THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
    END IF;
    RETURN false;
END $$;

-- The check of check_owner. It does not use the filter: a reader takes no lock that would make it process invalidations.
CREATE OR REPLACE FUNCTION cellshift.require_owner(tenant text, max_wait_ms integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    visible_state pg_catalog.text;
    confirmed_timeline integer;
    known_epoch bigint;
BEGIN
    IF max_wait_ms IS NOT NULL THEN
        FOUND := pg_catalog.set_config('cellshift.max_wait_ms', max_wait_ms::pg_catalog.text, true) IS NULL;
    END IF;
    -- This can wait, so the state needs a later snapshot.
    FOUND := cellshift.require_confirmed_server();
    SELECT o.state, o.timeline, o.epoch INTO visible_state, confirmed_timeline, known_epoch FROM cellshift.ownership AS o
    WHERE o.tenant OPERATOR(pg_catalog.=) $1 COLLATE pg_catalog."C" AND o.xmax OPERATOR(pg_catalog.=) '0'::pg_catalog.xid;
    -- The transaction can outlast a whole move. It still sees the tenant's rows (list_hidden_tenants), and the shared rows that it creates are the tenant's (assign_new_row).
    FOUND := pg_catalog.set_config('cellshift.checked_tenant', $1, true) IS NULL;
    -- A tenant that has returned has moved twice.
    IF known_epoch OPERATOR(pg_catalog.>) 2 AND cellshift.has_returned($1) THEN
        visible_state := NULL;
    ELSIF visible_state OPERATOR(pg_catalog.=) 'active' THEN
        RETURN;
    ELSIF visible_state OPERATOR(pg_catalog.=) 'exporting' THEN
        -- The state that admits the reader must be read after the lock, or a later search for readers could miss it.
        LOCK TABLE cellshift.export_reader IN ACCESS SHARE MODE;
        SELECT o.state, o.timeline INTO visible_state, confirmed_timeline FROM cellshift.ownership AS o
        WHERE o.tenant OPERATOR(pg_catalog.=) $1 COLLATE pg_catalog."C" AND o.xmax OPERATOR(pg_catalog.=) '0'::pg_catalog.xid;
    END IF;
    IF visible_state OPERATOR(pg_catalog.=) 'active' OR visible_state OPERATOR(pg_catalog.=) 'exporting' AND cellshift.is_timeline_confirmed(confirmed_timeline) THEN
        RETURN;
    END IF;
    FOUND := cellshift.resolve_ownership($1, true);
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_owned(tenant text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    RETURN cellshift.resolve_ownership($1, false);
END $$;
