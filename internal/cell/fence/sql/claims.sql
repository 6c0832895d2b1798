-- An import claims a parent key by inserting that parent or by recording it in detached_parent,
-- and then treats every row that names the key as its own. So no other row may have or name a
-- claimed key, also if the application's transaction and the mover's cannot see each other.
--
--   The application           Its trigger                            The mover
--   inserts a parent          locks the key, and reads the claims    waits for the holders of that lock
--     or, beside a mover      probes the exclusion constraint        waits for it at that constraint
--     or, in a key zone       locks the zone (key_zones.sql)         closes the zone, and waits for that lock
--   names an absent parent    checks again at commit, under a lock   searches for such rows under that lock
--   deletes a parent          records the key in released_key        waits for the writers of child tables
--
-- A key is identified by its hash together with its digest. PostgreSQL's hash follows the type's equality,
-- but is equal for many different keys: 1 and 2^32 as bigint or microseconds, 7 and -7 as numeric.

-- Defines has_import, which is true while a key can be claimed. Like the filter, it is a constant in cached plans.
CREATE OR REPLACE FUNCTION cellshift.refresh_import_flag() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    has_import boolean;
BEGIN
    PERFORM cellshift.lock_filter();
    has_import := EXISTS (SELECT FROM cellshift.ownership WHERE state = 'importing') OR EXISTS (
        SELECT FROM cellshift.ownership WHERE state = 'sealed' AND (EXISTS (SELECT FROM cellshift.detached_parent WHERE tenant = ownership.tenant COLLATE "default")
            OR EXISTS (SELECT FROM cellshift.fenced_table WHERE definition ? 'recorded_name'))) -- A cascade can claim a key at any time.
        OR EXISTS (SELECT FROM cellshift.earlier_transaction WHERE is_import AND cellshift.is_import_expected(tenant, epoch));
    PERFORM cellshift.define_flag('cellshift.has_import', has_import);
    -- The record of an activated tenant serves only its export.
    DELETE FROM cellshift.earlier_transaction AS recorded WHERE is_import AND NOT has_import
        AND NOT EXISTS (SELECT FROM cellshift.ownership WHERE tenant = recorded.tenant AND epoch > recorded.epoch);
    PERFORM cellshift.refresh_export_hint();
END $$;

SELECT cellshift.refresh_import_flag();

-- Has no data. Movers lock it in SHARE mode and applications in ROW EXCLUSIVE mode,
-- so each group excludes the other but not itself.
CREATE OR REPLACE VIEW cellshift.claim_lock AS SELECT;

CREATE OR REPLACE FUNCTION cellshift.get_claim_range(key_hash bigint) RETURNS int8range
LANGUAGE sql IMMUTABLE RETURN int8range(key_hash & ~65535, key_hash | 65535);

-- 63 bits, so that get_digest_range cannot overflow.
CREATE OR REPLACE FUNCTION cellshift.get_key_digest(canonical_key text) RETURNS bigint
LANGUAGE sql STABLE RETURN ('x' || encode(substr(sha256(convert_to(canonical_key, getdatabaseencoding())), 1, 8), 'hex'))::bit(64)::bigint >> 1;

-- Unbounded if key_digest is NULL.
CREATE OR REPLACE FUNCTION cellshift.get_digest_range(key_digest bigint) RETURNS int8range
LANGUAGE sql IMMUTABLE RETURN int8range(key_digest, key_digest, '[]');

-- One random element of the key's range, so that two claims of one key rarely conflict.
CREATE OR REPLACE FUNCTION cellshift.create_claim(key_hash bigint) RETURNS int8range
LANGUAGE plpgsql STRICT AS $$
DECLARE
    element bigint := lower(cellshift.get_claim_range(key_hash)) + floor(random() * 65535)::bigint;
BEGIN
    RETURN int8range(element, element + 1);
END $$;

-- No interrupt is processed between the two calls, so the session cannot keep the lock.
CREATE OR REPLACE FUNCTION cellshift.is_lock_free(lock_key bigint) RETURNS boolean
LANGUAGE sql RETURN CASE WHEN pg_try_advisory_lock(lock_key) THEN pg_advisory_unlock(lock_key) ELSE false END;

-- Waits for the holders of a lock, and does not keep it.
CREATE OR REPLACE FUNCTION cellshift.wait_for_lock(lock_key bigint) RETURNS void
LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF NOT cellshift.is_lock_free(lock_key) THEN
        BEGIN
            PERFORM pg_advisory_xact_lock(lock_key);
            RAISE SQLSTATE 'CS006';
        EXCEPTION WHEN SQLSTATE 'CS006' THEN
            NULL;
        END;
    END IF;
END $$;

-- Must precede the claim of a key, and returns the claim's digest_range. It waits for the transactions that have
-- reserved the key with a lock. It does not keep that lock, since a chunk has more keys than the lock table.
CREATE OR REPLACE FUNCTION cellshift.begin_claim(key_digest bigint, key_space bigint, integer_key bigint, has_unique_row boolean) RETURNS int8range
LANGUAGE plpgsql AS $$
BEGIN
    FOUND := pg_advisory_xact_lock_shared(cellshift.get_claiming_lock()) IS NULL;
    FOUND := cellshift.close_zones(key_space, integer_key, has_unique_row) IS NULL;
    -- reserve_all_keys fails during an import, so a mover's transaction waits once. The test is exclusive, and concurrent transfers would queue for it at each key.
    IF current_setting('cellshift.all_keys_transaction', true) IS DISTINCT FROM pg_current_xact_id()::text THEN
        FOUND := cellshift.wait_for_lock(cellshift.get_all_keys_lock()) IS NULL;
        IF current_setting('cellshift.mover', true) = 'on' THEN
            FOUND := set_config('cellshift.all_keys_transaction', pg_current_xact_id()::text, true) IS NULL;
        END IF;
    END IF;
    FOUND := cellshift.wait_for_lock(key_digest) IS NULL;
    RETURN cellshift.get_digest_range(key_digest);
END $$;

-- Reserves every key for a bulk statement, if an import is expected and none has begun. A mover's claims then wait for the whole
-- transaction, which must not happen to an import in progress. token identifies the command. This runs with the writer's search_path.
CREATE OR REPLACE FUNCTION cellshift.reserve_all_keys(token text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.is_cached(token) THEN
        RETURN true;
    END IF;
    FOR evaluation IN 1 .. 2 LOOP
        IF cellshift.uses_transaction_snapshot() OR EXISTS (SELECT FROM cellshift.ownership WHERE state OPERATOR(pg_catalog.=) ANY ('{importing, sealed}')) THEN
            RETURN false;
        ELSIF NOT pg_catalog.pg_try_advisory_xact_lock_shared(cellshift.get_all_keys_lock()) THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN cellshift.save_token(token);
END $$;

CREATE OR REPLACE FUNCTION cellshift.raise_claim_refusal(tenant_key text, relation regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION 'a row of % has or names a key that is reserved for %, which is being copied to this cell',
        relation, coalesce('tenant ' || tenant_key, 'a tenant') USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Retry the transaction, or use another key.';
END $$;

-- Refuses a claimed key, and otherwise makes its claim wait until this transaction ends.
-- A lock and a query suffice if the query sees every claim that has missed the lock. Otherwise the transaction inserts and
-- deletes a probe, which costs several times as much. The lock table is bounded, so it also does that after 32 keys.
CREATE OR REPLACE FUNCTION cellshift.reserve_key(root oid, key_hash bigint, key_digest bigint DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    -- Has one character per lock.
    locked_keys text := current_setting('cellshift.locked_keys', true);
    probe_tid tid;
BEGIN
    IF (CASE WHEN key_digest IS NULL OR octet_length(locked_keys) >= 32 OR cellshift.uses_transaction_snapshot() THEN true
        WHEN NOT pg_try_advisory_xact_lock_shared(key_digest) THEN true
        ELSE set_config('cellshift.locked_keys', concat(locked_keys, '+'), true) IS NULL OR NOT cellshift.is_lock_free(cellshift.get_claiming_lock()) END)
    THEN
        INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, claim, digest_range)
        VALUES ('', '', '', '', cellshift.get_claim_range(key_hash), cellshift.get_digest_range(key_digest))
        ON CONFLICT DO NOTHING RETURNING ctid INTO probe_tid;
        IF FOUND THEN
            DELETE FROM cellshift.detached_parent WHERE ctid = probe_tid;
            RETURN;
        END IF;
    END IF;
    -- The records of a tenant outlive its activation.
    PERFORM cellshift.raise_claim_refusal(tenant, root) FROM cellshift.detached_parent
    WHERE claim && cellshift.get_claim_range(key_hash) AND digest_range && cellshift.get_digest_range(key_digest)
        AND cellshift.get_state(tenant) NOT IN ('active', 'exporting');
END $$;

-- True if a parent row of the snapshot can have lost its key before the import, and so without a released key.
-- A key share lock conflicts only with a deletion, and with an update of a column that has a unique index.
CREATE OR REPLACE FUNCTION cellshift.may_be_deleted(leaf oid, row_tid tid, row_xmax xid, is_key_unique boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF row_xmax = '0' OR NOT cellshift.uses_transaction_snapshot() THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM cellshift.move_counter WHERE cellshift.is_replaced(xmax))
        AND cellshift.has_row_changed(leaf, row_tid, CASE WHEN is_key_unique THEN 'KEY SHARE' ELSE 'SHARE' END);
END $$;

-- parent_owners has the other tenants whose rows a row names, and '' for an absent parent. A reference to a
-- tenant that had no rows here is a collision of keys, and would become decisive if the row lost its owner.
CREATE OR REPLACE FUNCTION cellshift.check_parent_owners(root oid, parent_owners text[], OUT needs_commit_check boolean)
LANGUAGE plpgsql AS $$
DECLARE
    fenced record;
BEGIN
    needs_commit_check := '' = ANY (parent_owners);
    IF NOT parent_owners <@ '{""}' THEN
        FOR fenced IN SELECT * FROM cellshift.ownership JOIN cellshift.lease USING (tenant) WHERE tenant = ANY (parent_owners) AND state IN ('importing', 'sealed') LOOP
            IF NOT fenced.has_retained_rows THEN
                PERFORM cellshift.raise_claim_refusal(fenced.tenant, root);
            END IF;
            needs_commit_check := true;
        END LOOP;
    END IF;
END $$;

-- The fence's work for one change during an import. old_hashes and new_hashes
-- have the hashes of the columns that children name, followed by their digests. The caller pins search_path.
CREATE OR REPLACE FUNCTION cellshift.guard_claims(root oid, leaf oid, new_tid tid, link_enforced boolean[],
    old_hashes bigint[], new_hashes bigint[], parent_owners text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    digest_index integer;
BEGIN
    FOR link_index IN 1 .. cardinality(link_enforced) LOOP
        digest_index := cardinality(link_enforced) + link_index;
        CONTINUE WHEN (old_hashes[link_index], old_hashes[digest_index]) IS NOT DISTINCT FROM (new_hashes[link_index], new_hashes[digest_index]);
        IF new_hashes[link_index] IS NOT NULL THEN
            FOUND := cellshift.reserve_key(root, new_hashes[link_index], new_hashes[digest_index]) IS NULL;
        END IF;
        IF old_hashes[link_index] IS NOT NULL AND NOT link_enforced[link_index] THEN
            INSERT INTO cellshift.released_key (key_hash, key_digest) VALUES (old_hashes[link_index], old_hashes[digest_index]);
        END IF;
    END LOOP;
    IF (CASE WHEN parent_owners <> '{}' THEN cellshift.check_parent_owners(root, parent_owners) END) THEN
        INSERT INTO cellshift.pending_orphan VALUES (root, leaf, new_tid, false, pg_relation_filenode(leaf));
    END IF;
END $$;

-- Runs at the commit of a dangling row. Afterwards a query sees every claim that can miss the row.
CREATE OR REPLACE FUNCTION cellshift.exclude_claims(root regclass) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '5s' AS $$
BEGIN
    FOUND := set_config('lock_timeout', greatest(1, ceil(1000 * extract(epoch FROM cellshift.get_wait_deadline(clock_timestamp()) - clock_timestamp())))::text, true) IS NULL;
    LOCK TABLE cellshift.claim_lock IN ROW EXCLUSIVE MODE;
    IF EXISTS (SELECT FROM cellshift.claim_counter WHERE cellshift.is_replaced(xmax)) THEN
        RAISE lock_not_available;
    END IF;
EXCEPTION WHEN lock_not_available THEN
    RAISE EXCEPTION 'a row of % names an absent parent, whose key a concurrent move may have copied to this cell', root
        USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Retry the transaction.';
END $$;

-- False in the worker of a subscription, which writes in a security-restricted operation.
CREATE OR REPLACE FUNCTION cellshift.can_defer_triggers() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('session_replication_role') <> 'replica' THEN
        RETURN true;
    END IF;
    RETURN NOT EXISTS (SELECT FROM pg_stat_get_subscription(NULL) WHERE pid = pg_backend_pid());
END $$;

-- True in a subscription's worker that is in a security-restricted operation, and so cannot queue a deferred trigger.
-- That depends on the server's version, run_as_owner and the table's owner. DEALLOCATE has the same restriction.
CREATE OR REPLACE FUNCTION cellshift.is_restricted_worker() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cellshift.can_defer_triggers() THEN
        BEGIN
            DEALLOCATE cellshift_absent_statement;
        EXCEPTION
            WHEN insufficient_privilege THEN RETURN true;
            WHEN invalid_sql_statement_name THEN NULL;
        END;
    END IF;
    RETURN false;
END $$;

-- Under SET CONSTRAINTS ALL IMMEDIATE, exclude_claims would run at once, and its lock would stop every import until the transaction ends.
CREATE OR REPLACE FUNCTION cellshift.defer_orphan_check() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cellshift.is_restricted_worker() THEN
        SET CONSTRAINTS cellshift.check_orphan IMMEDIATE;
    ELSIF NOT NEW.needs_parent THEN
        SET CONSTRAINTS cellshift.check_orphan DEFERRED;
    END IF;
    RETURN NEW;
END $$;

CREATE OR REPLACE TRIGGER defer_orphan_check BEFORE INSERT ON cellshift.pending_orphan FOR EACH ROW EXECUTE FUNCTION cellshift.defer_orphan_check();
ALTER TABLE cellshift.pending_orphan ENABLE ALWAYS TRIGGER defer_orphan_check;

-- Runs before a mover searches for the rows that name its new claims. Afterwards a query sees every
-- row that can miss them. The transaction must end with count_claims.
CREATE OR REPLACE FUNCTION cellshift.lock_claims(has_dangling_rows boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1s' AS $$
BEGIN
    EXECUTE format('LOCK TABLE cellshift.claim_lock IN SHARE %s MODE', CASE WHEN has_dangling_rows THEN 'ROW EXCLUSIVE' END);
    PERFORM set_config('idle_in_transaction_session_timeout', '2s', true);
END $$;

CREATE OR REPLACE FUNCTION cellshift.count_claims() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- An UPDATE that waits for another one would lock the row, and so set its xmax.
    PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('claim counter'));
    UPDATE cellshift.claim_counter SET claim_count = claim_count + 1;
END $$;
