-- The end of an attempt that gets no decision from the authority. The target's lease row breaks the tie:
-- of the activation and the void of one attempt, only the first succeeds.

-- Changes whenever the server may have lost a commit: a promotion starts a timeline, and a restore from a disk copy needs a restart.
CREATE OR REPLACE FUNCTION cellshift.get_incarnation() RETURNS text
LANGUAGE sql RETURN concat(cellshift.get_timeline(), '/', extract(epoch FROM pg_postmaster_start_time()));

-- Precedes the source's seal, so that every sealed attempt can be voided.
CREATE OR REPLACE FUNCTION cellshift.begin_attempt(tenant_key text, route_epoch bigint, held_generation bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.check_lease(tenant_key, route_epoch, held_generation);
    UPDATE cellshift.lease SET begun_attempt = attempt, begun_incarnation = cellshift.get_incarnation()
    WHERE tenant = tenant_key AND attempt > coalesce(begun_attempt, -1);
    PERFORM cellshift.check_not_void(tenant_key, attempt);
END $$;

-- Precedes a change of the target that no rollback undoes. Successive attempts share a lease, and the row lock delays the next one's begin_attempt.
CREATE OR REPLACE FUNCTION cellshift.lock_attempt(tenant_key text, route_epoch bigint, held_generation bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.check_lease(tenant_key, route_epoch, held_generation);
    PERFORM FROM cellshift.lease WHERE tenant = tenant_key AND begun_attempt = attempt FOR SHARE;
    IF NOT FOUND THEN
        PERFORM cellshift.require_status(cellshift.get_status(tenant_key), false);
    END IF;
END $$;

-- Only the incarnation that began the attempt can show that it was never activated.
CREATE OR REPLACE FUNCTION cellshift.check_voidable(status cellshift.status, route_epoch bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.require_status(status, status.state = 'importing' AND status.epoch = route_epoch
        AND (SELECT begun_attempt = attempt AND begun_incarnation = cellshift.get_incarnation() FROM cellshift.lease WHERE tenant = status.tenant));
END $$;

CREATE OR REPLACE FUNCTION cellshift.void_attempt(tenant_key text, route_epoch bigint, attempt bigint, source_name text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- A stale caller must not terminate the sessions of a later attempt.
    PERFORM cellshift.check_voidable(cellshift.get_status(tenant_key), route_epoch, attempt);
    PERFORM cellshift.check_voidable(cellshift.preempt_lease(tenant_key, route_epoch, NULL), route_epoch, attempt);
    UPDATE cellshift.lease SET voided_attempt = greatest(voided_attempt, attempt) WHERE tenant = tenant_key;
    -- A router that has seen the authority's commit finds the source by this hint.
    UPDATE cellshift.ownership SET owner = source_name WHERE tenant = tenant_key AND owner <> source_name;
END $$;

-- Raises CS007 if the attempt is voided, or if a failover or restore may have lost its void.
CREATE OR REPLACE FUNCTION cellshift.check_not_void(tenant_key text, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    lease cellshift.lease;
BEGIN
    SELECT * INTO lease FROM cellshift.lease WHERE tenant = tenant_key;
    IF lease.voided_attempt >= attempt THEN
        RAISE EXCEPTION 'attempt % of tenant % was voided while the authority did not answer', attempt, tenant_key USING ERRCODE = 'CS007';
    ELSIF lease.begun_incarnation <> cellshift.get_incarnation() THEN
        RAISE EXCEPTION 'the server has restarted or failed over since attempt % of tenant % began: its timeline and start time were %, and are %',
            attempt, tenant_key, lease.begun_incarnation, cellshift.get_incarnation() USING ERRCODE = 'CS007';
    END IF;
END $$;

-- The commit and its rollback have each incremented the route's epoch.
CREATE OR REPLACE FUNCTION cellshift.reinstate(tenant_key text, old_epoch bigint, attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    known_epoch bigint := (cellshift.get_status(tenant_key)).epoch;
BEGIN
    IF known_epoch = old_epoch THEN
        PERFORM cellshift.unseal(tenant_key, old_epoch, attempt);
        UPDATE cellshift.ownership SET epoch = old_epoch + 2 WHERE tenant = tenant_key AND epoch = old_epoch AND state IN ('active', 'exporting');
        IF FOUND THEN
            -- A revert and the refusal of old IDs look up the mapping by the owner's epoch.
            UPDATE cellshift.key_mapping SET epoch = old_epoch + 2 WHERE tenant = tenant_key AND epoch = old_epoch;
        END IF;
    ELSIF known_epoch = old_epoch + 2 THEN
        PERFORM cellshift.make_durable(tenant_key);
    END IF;
    PERFORM cellshift.require_status(status, status.epoch >= old_epoch + 2) FROM cellshift.status WHERE tenant = tenant_key;
END $$;

-- A router breaks the tie when no mover or controller does. It has an application's role, so each step needs the result of the one before:
--
--   source  find_overdue_seal      the token's digest, once the attempt has been sealed for 2 s
--   target  void_overdue_attempt   needs the digest
--   target  get_void_token         the token, once that void has committed
--   source  unseal_voided_attempt  needs the token
CREATE OR REPLACE FUNCTION cellshift.digest_void_token(token text, attempt bigint) RETURNS text
LANGUAGE sql IMMUTABLE RETURN encode(sha256(convert_to(attempt::text || ' ' || token, 'SQL_ASCII')), 'hex');

-- A role that may dump this schema can read the token. Only one that can change tenants' rows anyway may use it.
CREATE OR REPLACE FUNCTION cellshift.may_break_tie(seal_time timestamptz) RETURNS boolean
LANGUAGE sql RETURN seal_time < clock_timestamp() - interval '2s'
    AND EXISTS (SELECT FROM cellshift.fenced_table WHERE has_table_privilege(session_user, relation::oid, 'DELETE, UPDATE'));

CREATE OR REPLACE FUNCTION cellshift.find_overdue_seal(tenant_key text) RETURNS TABLE (target_name text, digest text)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT owner, token_digest FROM cellshift.ownership JOIN cellshift.lease USING (tenant)
    WHERE tenant = tenant_key COLLATE "C" AND state = 'sealed' AND sealed_attempt = token_attempt AND cellshift.may_break_tie(seal_time)
$$;

CREATE OR REPLACE FUNCTION cellshift.void_overdue_attempt(tenant_key text, digest text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cellshift.void_attempt(tenant, epoch, token_attempt, token_source) FROM cellshift.ownership JOIN cellshift.lease USING (tenant)
    WHERE tenant = tenant_key COLLATE "C" AND cellshift.digest_void_token(void_token, token_attempt) = digest AND voided_attempt IS DISTINCT FROM token_attempt
$$;

-- A transaction that has written could see its own void, and roll it back.
CREATE OR REPLACE FUNCTION cellshift.get_void_token(tenant_key text) RETURNS SETOF text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT void_token FROM cellshift.lease WHERE tenant = tenant_key COLLATE "C" AND voided_attempt = token_attempt AND pg_current_xact_id_if_assigned() IS NULL
$$;

CREATE OR REPLACE FUNCTION cellshift.unseal_voided_attempt(tenant_key text, token text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cellshift.unseal(tenant, epoch, sealed_attempt) FROM cellshift.ownership JOIN cellshift.lease USING (tenant)
    WHERE tenant = tenant_key COLLATE "C" AND state = 'sealed' AND cellshift.digest_void_token(token, sealed_attempt) = token_digest AND cellshift.may_break_tie(seal_time)
$$;
