-- A transaction can write a row, such as one of a history, for a parent that it has deleted. That parent was no departed tenant's, or its
-- deletion would have been refused. The digests of such keys are in 64 settings, so that a savepoint's rollback discards them.
-- A later transaction of the parent's tenant finds them in deleted_key. Any other can be a stale one of a tenant that has taken the key since.
CREATE OR REPLACE FUNCTION cellshift.get_deletion_setting(key_digest bigint) RETURNS text
LANGUAGE sql IMMUTABLE RETURN 'cellshift.deleted_keys_' || (key_digest & 63)::text;

-- link_hashes is as for guard_claims. Each change copies its setting, so only about 120,000 keys are kept.
CREATE OR REPLACE FUNCTION cellshift.record_deleted_keys(link_hashes bigint[]) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    key_digest bigint;
    recorded text;
BEGIN
    FOREACH key_digest IN ARRAY array_remove(link_hashes[cardinality(link_hashes) / 2 + 1:], NULL) LOOP
        recorded := coalesce(current_setting(cellshift.get_deletion_setting(key_digest), true), '');
        IF octet_length(recorded) < 32768 THEN
            FOUND := set_config(cellshift.get_deletion_setting(key_digest), recorded || lpad(to_hex(key_digest), 17), true) IS NULL;
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cellshift.store_deleted_keys(link_hashes bigint[], tenant_key text) RETURNS void
LANGUAGE plpgsql STRICT AS $$
BEGIN
    INSERT INTO cellshift.deleted_key (key_digest, tenant) SELECT unnest(array_remove(link_hashes[cardinality(link_hashes) / 2 + 1:], NULL)), tenant_key;
END $$;

-- A sequential scan would conflict with every SERIALIZABLE deletion.
CREATE OR REPLACE FUNCTION cellshift.is_deletion_stored(digest bigint) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN (SELECT bool_and(coalesce(cellshift.get_state(tenant), 'active') IN ('active', 'exporting')) FROM cellshift.deleted_key
        WHERE key_digest = digest AND tenant = cellshift.get_checked_tenant());
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_deleted_by_transaction(key_digest bigint) RETURNS boolean
LANGUAGE sql STABLE RETURN (strpos(current_setting(cellshift.get_deletion_setting(key_digest), true) COLLATE "C", lpad(to_hex(key_digest), 17)) > 0) IS TRUE;

CREATE OR REPLACE FUNCTION cellshift.has_deleted_keys(key_digests bigint[]) RETURNS boolean
LANGUAGE sql RETURN (
    SELECT bool_and((cellshift.is_deleted_by_transaction(key_digest) OR cellshift.is_deletion_stored(key_digest)) IS TRUE) IS TRUE
    FROM unnest(key_digests) AS key_digest WHERE key_digest IS NOT NULL);

CREATE OR REPLACE FUNCTION cellshift.are_deleted_by_transaction(key_digests bigint[]) RETURNS boolean
LANGUAGE sql STABLE RETURN (SELECT bool_and(cellshift.is_deleted_by_transaction(key_digest)) FROM unnest(key_digests) AS key_digest WHERE key_digest IS NOT NULL);

CREATE OR REPLACE FUNCTION cellshift.combine_with_tenant(key_digests bigint[], tenant_key text) RETURNS bigint[]
LANGUAGE sql STABLE STRICT RETURN ARRAY(SELECT unnest(key_digests) # cellshift.get_key_digest(tenant_key));

-- True if this migration has given each of these parents of the tenant another key. A child that follows them keeps its tenant.
CREATE OR REPLACE FUNCTION cellshift.has_replaced_keys(key_digests bigint[], tenant_key text) RETURNS boolean
LANGUAGE sql STABLE RETURN cellshift.are_deleted_by_transaction(cellshift.combine_with_tenant(key_digests, tenant_key));

-- lock_possible_owners for a row whose parents, key_digests, are absent. If this transaction has deleted them, no transaction
-- that its snapshot misses has given the row to a sealed tenant: each parent's trigger has checked that parent's owner.
CREATE OR REPLACE FUNCTION cellshift.lock_orphan_owners(key_digests bigint[]) RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.uses_transaction_snapshot() THEN
        IF cellshift.are_deleted_by_transaction(key_digests) THEN
            RETURN cellshift.lock_exporting_tenants();
        END IF;
    END IF;
    RETURN cellshift.lock_possible_owners();
END $$;

-- Records a row with an absent parent, for which a cutover then waits. It can be any tenant's, unless its session has named one. A move searches for earlier ones.
CREATE OR REPLACE FUNCTION cellshift.record_awaiting_child(root oid, row_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.record_boundary_write(tenant_key, 'unowned', root, row_key) FROM unnest(cellshift.list_exporting_tenants()) AS tenant_key
    WHERE tenant_key = coalesce(cellshift.get_checked_tenant(), tenant_key) AND cellshift.get_state(tenant_key) = 'exporting';
END $$;

-- The WHEN clause of a trigger function that records deleted keys. Both results are NULL if foreign keys tie all children to the table.
CREATE OR REPLACE FUNCTION cellshift.create_deletion_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    -- A cascade has already deleted the row's own parent, so its tenant can be unknown.
    statements constant text := $sql$
    FOUND := cellshift.record_deleted_keys(link_hashes) IS NULL;
    FOUND := cellshift.store_deleted_keys(link_hashes, COALESCE(cellshift_tenant, cellshift.get_checked_tenant(), '')) IS NULL;$sql$;
    binding record;
BEGIN
    IF (bound -> 'link_enforced' @> 'false' AND bound ? 'link_hashes') IS NOT TRUE THEN
        RETURN;
    ELSIF bound ?& '{chain, key_column_names}' AND NOT bound ? 'is_rebound' AND cellshift.has_event_triggers() THEN
        -- Like the shortcut, whose lookup this uses, it passes single columns, so that tables share the function and its plans.
        binding := cellshift.bind_link_hashes(root, bound);
        function_name := cellshift.create_generated_function('record_deletion', 'cellshift_tenant text, ' || binding.parameters || salt, 'void', true,
            format(E'\nDECLARE link_hashes bigint[] := %s;\nBEGIN%s\nEND', binding.link_hashes, statements));
        branch := format(E'\n        WHEN CASE WHEN new_tid IS NULL THEN %s(%s, %s) IS NULL END THEN false',
            function_name, (cellshift.create_owner_lookup(root, bound, salt)).call, binding.arguments);
    ELSE
        function_name := cellshift.create_guard_function('guard_deletion', bound, salt, 'link_hashes bigint[]; cellshift_tenant text;',
            cellshift.render_handler(cellshift.render_statements(bound, 'link_hashes := @OLD.link_hashes@; cellshift_tenant := @OLD.owner@;'), 'NULL;') || statements);
        branch := cellshift.render_guard_call('new_tid IS NULL', function_name, root);
    END IF;
END $$;
