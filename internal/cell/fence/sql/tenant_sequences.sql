-- A tenant's own sequences. nextval passes no fence, so a statement that was admitted before the seal could repeat a value of the new owner.

CREATE OR REPLACE FUNCTION cellshift.get_sequence_limit(quoted_name text) RETURNS bigint
LANGUAGE sql STABLE RETURN (SELECT CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END FROM pg_sequence WHERE seqrelid = to_regclass(quoted_name));

-- Part of the transaction that undoes a seal, or that activates the target. No rollback undoes this setval, so a repetition skips a sequence that is no longer exhausted.
CREATE OR REPLACE FUNCTION cellshift.restore_sequences(tenant_key text, sealed_attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM setval(seqrelid, last_value, is_called) FROM cellshift.exhausted_sequence JOIN pg_sequence ON seqrelid = to_regclass(quoted_name)
    WHERE CASE WHEN tenant = tenant_key AND attempt = sealed_attempt THEN seqcycle OR pg_sequence_last_value(to_regclass(quoted_name)) = cellshift.get_sequence_limit(quoted_name) END;
    DELETE FROM cellshift.exhausted_sequence WHERE tenant = tenant_key;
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

-- An application can create a tenant's sequence on demand. That is also a write of the tenant in the sequence's name.
-- On a copy, only a mover may create it: nextval would repeat the owner's values, and a cutover would take it for one that the tenant has dropped.
CREATE OR REPLACE FUNCTION cellshift.guard_new_sequence(sequence_oid oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text;
    current_state text;
    sequence_name text := (SELECT format('%I.%I', nspname, relname) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = sequence_oid);
BEGIN
    FOR tenant_key IN
        SELECT tenant COLLATE "default" FROM cellshift.ownership
        WHERE (SELECT sequence_rules @> '[{"kind": "tenant"}]' FROM cellshift.installation) AND (has_departed OR state IN ('exporting', 'importing', 'sealed'))
            AND sequence_name IN (SELECT cellshift.list_sequence_names(tenant))
    LOOP
        IF cellshift.is_mover_session() AND cellshift.get_state(tenant_key) NOT IN ('active', 'exporting') THEN
            PERFORM setval(sequence_oid, cellshift.get_sequence_limit(sequence_name)); -- The activation gives it the source's position.
            CONTINUE;
        END IF;
        current_state := cellshift.lock_tenant(tenant_key);
        IF current_state NOT IN ('active', 'exporting') THEN
            PERFORM cellshift.raise_refusal(tenant_key, current_state);
        ELSIF cellshift.get_state(tenant_key) IN ('importing', 'sealed') THEN
            -- lock_tenant has admitted `cellshift migrate`. The event trigger lets only errors of class 40 fail a statement.
            RAISE EXCEPTION 'this migration creates sequence % of tenant %, but this cell has only a copy of that tenant', sequence_name, tenant_key
                USING ERRCODE = 'transaction_integrity_constraint_violation',
                HINT = format('Run `cellshift migrate --end`, then `cellshift move purge %1$s` or `cellshift move abort %1$s`, and repeat the migration.', tenant_key);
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
