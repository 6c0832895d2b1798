-- The filter is a bitmap over the hashes of tenant keys. A clear bit proves that the tenant is
-- active or unregistered, so its trigger accepts a write without a query.
--
-- Sessions read the bitmap as a constant in a cached plan. Replacing get_filter invalidates that
-- plan, and a transaction processes invalidations when it locks a table for writing. So only a
-- transaction that already has such a lock can miss a new bit, and WaitForWriters waits for those.

CREATE OR REPLACE FUNCTION cellshift.get_filter_index(tenant text, bits bytea) RETURNS integer
LANGUAGE sql IMMUTABLE RETURN hashtext(tenant COLLATE "C") & (8 * length(bits) - 1);

CREATE OR REPLACE FUNCTION cellshift.lock_filter() RETURNS bytea
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('filter', 4));
    RETURN (SELECT bits FROM cellshift.filter);
END $$;

-- The caller holds the lock of lock_filter.
CREATE OR REPLACE FUNCTION cellshift.save_filter(new_bits bytea) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO cellshift.filter (bits) VALUES (new_bits) ON CONFLICT (singleton) DO UPDATE SET bits = new_bits;
    EXECUTE format('CREATE OR REPLACE FUNCTION cellshift.get_filter() RETURNS bytea LANGUAGE sql IMMUTABLE AS %L',
        format('SELECT pg_catalog.decode(%L, ''base64'')', encode(new_bits, 'base64')));
END $$;

-- Has at least 32 bits per tenant in the filter, up to 64 KiB. A tenant that has arrived stays
-- in it while a snapshot from before its activation can exist.
CREATE OR REPLACE FUNCTION cellshift.build_filter() RETURNS bytea
LANGUAGE plpgsql AS $$
DECLARE
    hashes integer[];
    word_count integer;
BEGIN
    PERFORM pg_stat_clear_snapshot();
    hashes := ARRAY(SELECT hashtext(tenant) FROM cellshift.ownership WHERE state <> 'active'
        OR epoch > 1 AND age(xmin) <= (SELECT max(age(backend_xmin)) FROM pg_stat_activity WHERE datname = current_database()));
    word_count := least(8192, 2 ^ ceil(ln(greatest(128, cardinality(hashes) / 2)) / ln(2)));
    -- int8send writes the high byte first, and get_bit counts from the first byte.
    RETURN (
        SELECT string_agg(int8send(word), '' ORDER BY word_index) FROM (
            SELECT word_index, bit_or(word) AS word FROM (
                SELECT (hash >> 6) & (word_count - 1), 1::bigint << ((hash & 63) # 56) FROM unnest(hashes) AS hash
                UNION ALL SELECT generate_series(0, word_count - 1), 0
            ) AS bits(word_index, word) GROUP BY word_index
        ) AS words);
END $$;

-- Every transaction that gives tenants their first state other than active must call this.
CREATE OR REPLACE FUNCTION cellshift.add_to_filter(tenant_keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    old_bits bytea := cellshift.lock_filter();
    new_bits bytea := old_bits;
    tenant_key text;
BEGIN
    IF cardinality(tenant_keys) > 64 THEN
        new_bits := cellshift.build_filter();
    ELSE
        FOREACH tenant_key IN ARRAY tenant_keys LOOP
            new_bits := set_bit(new_bits, cellshift.get_filter_index(tenant_key, new_bits), 1);
        END LOOP;
    END IF;
    IF new_bits <> old_bits THEN
        PERFORM cellshift.save_filter(new_bits);
    END IF;
END $$;

-- Clears the bits of tenants that are active again, and adapts the size.
CREATE OR REPLACE FUNCTION cellshift.refresh_filter() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.build_filter() <> cellshift.get_filter() THEN
        PERFORM cellshift.lock_filter();
        PERFORM cellshift.save_filter(cellshift.build_filter());
    END IF;
END $$;

SELECT cellshift.lock_filter();
SELECT cellshift.save_filter(cellshift.build_filter());

-- A function of its own, so that a session has one copy of the bitmap instead of one per table.
-- A plan is built again whenever search_path differs from that of its last use. So the trigger
-- functions that pin search_path call a second, identical function, which has its own plan.
DO $$
DECLARE
    function_name text;
BEGIN
    FOREACH function_name IN ARRAY '{is_unfiltered, is_unfiltered_on_pinned_path}'::text[] LOOP
        EXECUTE format('CREATE OR REPLACE FUNCTION cellshift.%I(tenant text) RETURNS boolean LANGUAGE plpgsql STABLE AS %L', function_name, $body$
BEGIN
    RETURN pg_catalog.get_bit(cellshift.get_filter(), cellshift.get_filter_index(tenant, cellshift.get_filter())) OPERATOR(pg_catalog.=) 0;
END $body$);
    END LOOP;
END $$;
