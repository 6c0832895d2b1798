-- The filter is a Bloom filter over tenant keys, with one bit per tenant in each of its two halves. A clear
-- bit proves that the tenant is active or unregistered, so its trigger accepts a write without a query.
--
-- Sessions read the filter as a constant in a cached plan. Replacing probe_filter invalidates that
-- plan, and a transaction processes invalidations when it locks a table for writing. So only a
-- transaction that already has such a lock can miss a new bit, and WaitForWriters waits for those.

CREATE OR REPLACE FUNCTION cellshift.get_filter_index(tenant text, half integer, half_bit_count integer) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 5 + half) & (half_bit_count - 1);

CREATE OR REPLACE FUNCTION cellshift.lock_filter() RETURNS bytea
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('filter'));
    RETURN (SELECT bits FROM cellshift.filter);
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_predicate_current(signature text, expression text) RETURNS boolean
LANGUAGE sql RETURN EXISTS (SELECT FROM pg_proc WHERE oid = to_regprocedure(signature) AND prosrc = 'SELECT ' || expression);

-- Executes the DDL of a change of state, which an application's event trigger must not fail.
CREATE OR REPLACE FUNCTION cellshift.execute_without_event_triggers(statement text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM @skip_event_triggers@;
    EXECUTE statement; -- This keeps FOUND.
    IF FOUND THEN
        PERFORM set_config('session_replication_role', 'origin', true);
    END IF;
END $$;

-- Defines an SQL function that the planner inlines, unless it has that expression already.
-- The caller holds the lock of lock_filter. expression must qualify every name.
CREATE OR REPLACE FUNCTION cellshift.define_predicate(signature text, expression text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cellshift.is_predicate_current(signature, expression) THEN
        PERFORM cellshift.execute_without_event_triggers(format('CREATE OR REPLACE FUNCTION %s RETURNS boolean LANGUAGE sql IMMUTABLE AS %L', signature, 'SELECT ' || expression));
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.is_flag_current(function_name text, value boolean) RETURNS boolean
LANGUAGE sql RETURN EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc(function_name) AND prosrc = 'SELECT ' || value::text AND provolatile = 's');

-- Like define_predicate, for a function without parameters that another inlined function calls. It must not be IMMUTABLE: the planner
-- would then evaluate it instead of inlining it, and record no dependency by which its replacement invalidates the plan.
CREATE OR REPLACE FUNCTION cellshift.define_flag(function_name text, value boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    IF NOT cellshift.is_flag_current(function_name, value) THEN
        PERFORM cellshift.execute_without_event_triggers(format('CREATE OR REPLACE FUNCTION %s() RETURNS boolean LANGUAGE sql STABLE AS %L', function_name, 'SELECT ' || value::text));
    END IF;
END $$;

-- Defines is_export_expected, a hint for admit_filtered_row. An outdated one costs only time.
-- An activation can make an importing tenant exporting, and must not replace a function.
CREATE OR REPLACE FUNCTION cellshift.refresh_export_hint() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    PERFORM cellshift.define_predicate('cellshift.is_export_expected(text)', format('pg_catalog.jsonb_exists(%L, $1)',
        (SELECT coalesce(jsonb_object_agg(tenant, true), '{}') FROM cellshift.ownership WHERE state IN ('exporting', 'importing'))));
    PERFORM cellshift.refresh_exporting_tenants();
    PERFORM cellshift.refresh_delayed_tenants();
    PERFORM cellshift.refresh_assignment_flag();
    PERFORM cellshift.refresh_remap_flag();
    PERFORM cellshift.set_fenced_rows_flag('{}');
END $$;

-- The caller holds the lock of lock_filter.
CREATE OR REPLACE FUNCTION cellshift.save_filter(new_bits bytea) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    half_length integer := length(new_bits) / 2;
    bit_template constant text := 'pg_catalog.get_bit(pg_catalog.decode(%L, ''base64''), cellshift.get_filter_index($1, %s, %s))';
BEGIN
    INSERT INTO cellshift.filter (bits) VALUES (new_bits) ON CONFLICT (singleton) DO UPDATE SET bits = new_bits;
    PERFORM cellshift.define_predicate('cellshift.probe_filter(text)', format('(%s OPERATOR(pg_catalog.&) %s) OPERATOR(pg_catalog.=) 0',
        format(bit_template, encode(substr(new_bits, 1, half_length), 'base64'), 0, 8 * half_length),
        format(bit_template, encode(substr(new_bits, 1 + half_length), 'base64'), 1, 8 * half_length)));
END $$;

-- A tenant that has arrived stays in the filter while a snapshot from before its activation can exist.
CREATE OR REPLACE FUNCTION cellshift.list_filtered_tenants() RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN ARRAY(SELECT tenant FROM cellshift.ownership WHERE state <> 'active'
        OR epoch > 1 AND age(xmin) <= (SELECT max(age(backend_xmin)) FROM pg_stat_activity WHERE datname = current_database()));
END $$;

-- Has at least 16 bits per tenant in the filter, up to 128 KiB.
CREATE OR REPLACE FUNCTION cellshift.build_filter() RETURNS bytea
LANGUAGE plpgsql AS $$
DECLARE
    tenant_keys text[] := cellshift.list_filtered_tenants();
    half_word_count integer;
BEGIN
    half_word_count := least(8192, 2 ^ ceil(ln(greatest(64, cardinality(tenant_keys) / 8)) / ln(2)));
    -- int8send writes the high byte first, and get_bit counts from the first byte.
    RETURN (
        SELECT string_agg(int8send(word), '' ORDER BY word_index) FROM (
            SELECT word_index, bit_or(word) AS word FROM (
                SELECT half * half_word_count + (bit_index >> 6), 1::bigint << ((bit_index & 63) # 56) FROM (
                    SELECT half, cellshift.get_filter_index(unnest(tenant_keys), half, 64 * half_word_count)::integer FROM generate_series(0, 1) AS half
                ) AS indexes(half, bit_index)
                UNION ALL SELECT generate_series(0, 2 * half_word_count - 1), 0
            ) AS bits(word_index, word) GROUP BY word_index
        ) AS words);
END $$;

-- Every transaction that gives tenants a state other than active, as their first or in place of active, must call this.
CREATE OR REPLACE FUNCTION cellshift.add_to_filter(tenant_keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    old_bits bytea := cellshift.lock_filter();
    new_bits bytea := old_bits;
    half_bit_count integer := 4 * length(old_bits);
    tenant_key text;
BEGIN
    IF cardinality(tenant_keys) > 64 THEN
        new_bits := cellshift.build_filter();
    ELSE
        FOREACH tenant_key IN ARRAY tenant_keys LOOP
            FOR half IN 0 .. 1 LOOP
                new_bits := set_bit(new_bits, half * half_bit_count + cellshift.get_filter_index(tenant_key, half, half_bit_count), 1);
            END LOOP;
        END LOOP;
    END IF;
    IF new_bits <> old_bits THEN
        PERFORM cellshift.save_filter(new_bits);
    END IF;
    PERFORM cellshift.revoke_admissions(tenant_keys);
    PERFORM cellshift.refresh_export_hint();
    PERFORM cellshift.set_fenced_rows_flag(tenant_keys);
END $$;

-- Clears the bits of tenants that are active again, and adapts the size.
CREATE OR REPLACE FUNCTION cellshift.refresh_filter() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.build_filter() IS DISTINCT FROM (SELECT bits FROM cellshift.filter) THEN
        PERFORM cellshift.lock_filter();
        PERFORM cellshift.save_filter(cellshift.build_filter());
    END IF;
END $$;

SELECT cellshift.lock_filter();
SELECT cellshift.save_filter(cellshift.build_filter());

-- A function of its own, so that a session has one copy of the bitmap instead of one per table.
-- A plan is built again whenever search_path differs from that of its last use. So the
-- functions that pin search_path call a second, identical function, which has its own plan.
DO $$
DECLARE
    function_name text;
BEGIN
    FOREACH function_name IN ARRAY '{is_unfiltered, is_unfiltered_on_pinned_path}'::text[] LOOP
        PERFORM cellshift.execute_without_event_triggers(format('CREATE OR REPLACE FUNCTION cellshift.%I(tenant text) RETURNS boolean LANGUAGE plpgsql STABLE AS %L', function_name, $body$
BEGIN
    RETURN cellshift.probe_filter(tenant);
END $body$));
    END LOOP;
END $$;
