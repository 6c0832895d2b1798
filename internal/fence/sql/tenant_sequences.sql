-- A tenant's own sequences. nextval passes no fence, so a statement that was admitted before the seal could repeat a value of the new owner.

CREATE OR REPLACE FUNCTION cellshift.get_sequence_limit(quoted_name text) RETURNS bigint
LANGUAGE sql STABLE RETURN (SELECT CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END FROM pg_sequence WHERE seqrelid = to_regclass(quoted_name));

-- ALTER SEQUENCE gives the sequence new storage. That drops the sessions' cached values, and makes a rollback undo setval.
CREATE OR REPLACE FUNCTION cellshift.lock_sequence(sequence_oid regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF to_regnamespace('cellshift_admin') IS NOT NULL AND NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = sequence_oid) THEN
        PERFORM cellshift_admin.execute_as_owner(sequence_oid, 'LOCK SEQUENCE');
    ELSE
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', sequence_oid, (SELECT seqcache FROM pg_sequence WHERE seqrelid = sequence_oid));
    END IF;
END $$;

-- Saves the positions of a sealed tenant's sequences, and sets each to its last value. It waits for the transactions that have called nextval.
CREATE OR REPLACE FUNCTION cellshift.exhaust_sequences(tenant_key text, held_attempt bigint, quoted_names text[]) RETURNS SETOF cellshift.exhausted_sequence
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
    sequence_name text;
BEGIN
    PERFORM cellshift.require_status(status, status.state = 'sealed' AND status.sealed_attempt = held_attempt);
    DELETE FROM cellshift.exhausted_sequence WHERE tenant = tenant_key;
    DELETE FROM cellshift.new_sequence WHERE tenant = tenant_key;
    FOREACH sequence_name IN ARRAY quoted_names LOOP
        PERFORM cellshift.lock_sequence(sequence_name::regclass);
        RETURN QUERY EXECUTE format('INSERT INTO cellshift.exhausted_sequence SELECT $1, $2, $3, last_value, is_called FROM %s RETURNING *', sequence_name::regclass)
            USING tenant_key, sequence_name, held_attempt;
        PERFORM setval(sequence_name::regclass, cellshift.get_sequence_limit(sequence_name));
    END LOOP;
END $$;

-- Part of the transaction that undoes a seal. No rollback undoes this setval, so a repetition skips a sequence that is no longer exhausted.
CREATE OR REPLACE FUNCTION cellshift.restore_sequences(tenant_key text, sealed_attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM setval(seqrelid, last_value, is_called) FROM cellshift.exhausted_sequence JOIN pg_sequence ON seqrelid = to_regclass(quoted_name)
    WHERE CASE WHEN tenant = tenant_key AND attempt = sealed_attempt THEN seqcycle OR pg_sequence_last_value(to_regclass(quoted_name)) = cellshift.get_sequence_limit(quoted_name) END;
    DELETE FROM cellshift.exhausted_sequence WHERE tenant = tenant_key;
    DELETE FROM cellshift.new_sequence WHERE tenant = tenant_key;
END $$;

-- Saves the position of a sequence that was created after the tenant's seal, for an aborted attempt and for a move back, and exhausts it.
CREATE OR REPLACE FUNCTION cellshift.exhaust_new_sequence(tenant_key text, sequence_oid regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    saved record;
BEGIN
    EXECUTE format('SELECT last_value, is_called FROM %s', sequence_oid) INTO saved;
    INSERT INTO cellshift.new_sequence VALUES (tenant_key, sequence_oid, saved.last_value, saved.is_called)
    ON CONFLICT (tenant, relation) DO UPDATE SET last_value = excluded.last_value, is_called = excluded.is_called;
    INSERT INTO cellshift.exhausted_sequence SELECT tenant, sequence_oid::text, sealed_attempt, saved.last_value, saved.is_called
    FROM cellshift.lease WHERE tenant = tenant_key COLLATE "C" AND sealed_attempt IS NOT NULL ON CONFLICT DO NOTHING;
    PERFORM setval(sequence_oid, cellshift.get_sequence_limit(sequence_oid::text));
END $$;

-- Part of the end of a migration, which could use sequence_oid until then. A missing privilege must not keep the moves paused.
CREATE OR REPLACE FUNCTION cellshift.exhaust_migrated_sequence(tenant_key text, sequence_oid regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- The row lock excludes restore_new_sequences, after which the sequence can have the owner's position.
    DELETE FROM cellshift.new_sequence WHERE tenant = tenant_key AND relation = sequence_oid AND last_value IS NULL;
    IF FOUND AND cellshift.get_state(tenant_key) NOT IN ('active', 'exporting') THEN
        PERFORM cellshift.lock_sequence(sequence_oid);
        PERFORM cellshift.exhaust_new_sequence(tenant_key, sequence_oid);
    END IF;
EXCEPTION WHEN insufficient_privilege THEN
    RAISE WARNING 'Cellshift could not exhaust sequence % of tenant %: %', sequence_oid, tenant_key, SQLERRM;
END $$;

-- Runs on the target of a sealed attempt. A new sequence that is not among the source's quoted_names returns to its saved position.
CREATE OR REPLACE FUNCTION cellshift.restore_new_sequences(tenant_key text, quoted_names text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    saved cellshift.new_sequence;
BEGIN
    FOR saved IN DELETE FROM cellshift.new_sequence WHERE tenant = tenant_key RETURNING * LOOP
        CONTINUE WHEN saved.relation = ANY (quoted_names::regclass[]) OR has_table_privilege(saved.relation, 'UPDATE') IS NOT TRUE;
        PERFORM setval(seqrelid, saved.last_value, saved.is_called) FROM pg_sequence
        WHERE CASE WHEN seqrelid = saved.relation AND saved.last_value BETWEEN seqmin AND seqmax
            THEN pg_sequence_last_value(saved.relation) = cellshift.get_sequence_limit(saved.relation::text) END;
    END LOOP;
END $$;

-- The qualified and quoted names that a tenant's own sequences can have. See ListTenantNames in package tenancy.
CREATE OR REPLACE FUNCTION cellshift.list_sequence_names(tenant_key text) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH rule AS MATERIALIZED (
        SELECT entry.*, key_type FROM cellshift.installation,
            ROWS FROM (jsonb_to_recordset(sequence_rules) AS (kind text, expression text, schema_template text, name_template text)) WITH ORDINALITY AS entry)
    SELECT DISTINCT format('%I.%I', schema_name, sequence_name) COLLATE "default" FROM rule,
        unnest(CASE key_type WHEN 'uuid' THEN ARRAY[tenant_key, replace(tenant_key, '-', '_'), replace(tenant_key, '-', '')] ELSE ARRAY[tenant_key] END) AS spelling,
        LATERAL (SELECT replace(schema_template, '{tenant}', spelling)::name, replace(name_template, '{tenant}', spelling)::name) AS expanded(schema_name, sequence_name)
    WHERE kind = 'tenant' AND (SELECT kind FROM rule WHERE concat(schema_name, chr(1), sequence_name) ~ expression ORDER BY ordinality LIMIT 1) = 'tenant';
END $$;

-- An application can create a tenant's sequence on demand. That is a write of the session's tenant, and of the tenant in the sequence's name.
CREATE OR REPLACE FUNCTION cellshift.guard_new_sequence(sequence_oid oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text;
    current_state text;
    was_exporting boolean;
    sequence_name text := (SELECT format('%I.%I', nspname, relname) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = sequence_oid);
BEGIN
    FOR tenant_key IN
        SELECT cellshift.get_checked_tenant() WHERE cellshift.get_checked_tenant() IS NOT NULL
        UNION SELECT tenant COLLATE "default" FROM cellshift.ownership
        WHERE (SELECT sequence_rules @> '[{"kind": "tenant"}]' FROM cellshift.installation) AND (has_departed OR state IN ('exporting', 'sealed'))
            AND sequence_name IN (SELECT cellshift.list_sequence_names(tenant))
    LOOP
        was_exporting := cellshift.get_state(tenant_key) = 'exporting';
        current_state := cellshift.lock_tenant(tenant_key);
        IF current_state IN ('importing', 'sealed') AND tenant_key IS DISTINCT FROM cellshift.get_checked_tenant() AND NOT was_exporting THEN
            -- A migration can create one for each row of the root table.
            PERFORM cellshift.exhaust_new_sequence(tenant_key, sequence_oid);
        ELSIF current_state NOT IN ('active', 'exporting') THEN
            PERFORM cellshift.raise_refusal(tenant_key, current_state);
        ELSIF cellshift.get_state(tenant_key) IN ('importing', 'sealed') AND sequence_name IN (SELECT cellshift.list_sequence_names(tenant_key)) THEN
            -- lock_tenant has admitted `cellshift migrate`, whose backfill can need the sequence.
            INSERT INTO cellshift.new_sequence (tenant, relation) VALUES (tenant_key, sequence_oid) ON CONFLICT DO NOTHING;
        END IF;
    END LOOP;
END $$;

-- Routers read the pattern from this comment, which needs no privilege, in a query that also runs on a cell without a fence.
CREATE OR REPLACE FUNCTION cellshift.publish_sequence_pattern(pattern text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF coalesce(obj_description('cellshift.exhausted_sequence'::regclass, 'pg_class'), '') <> pattern THEN
        EXECUTE format('COMMENT ON TABLE cellshift.exhausted_sequence IS %L', pattern);
    END IF;
END $$;
