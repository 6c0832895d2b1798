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
