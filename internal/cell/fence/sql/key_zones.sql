-- A zone is a range of an integer parent key in which no key is claimed: the unused part of the cell's share of its sequence. An insert
-- in a zone takes one lock for all of its transaction's keys, instead of reserving each. spec/zones.pml is the model.
--
-- Zones belong to one value of the sequence zone_generation. A mover advances it before it claims a key in one, and a sequence has
-- no snapshot. So is_in_zone is never wrongly true for the current value, however old the plan is. A key space is the hash seed of a parent column.

CREATE OR REPLACE FUNCTION cellshift.get_zone_generation() RETURNS bigint
LANGUAGE sql RETURN pg_sequence_last_value('cellshift.zone_generation');

-- Defines is_in_zone(key_space, key, generation), a constant in one cached plan per session.
CREATE OR REPLACE FUNCTION cellshift.define_zones(zone_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    PERFORM cellshift.define_predicate('cellshift.is_in_zone(text, bigint, bigint)', (
        SELECT CASE count(*) WHEN 0 THEN 'false' ELSE format('$3 OPERATOR(pg_catalog.=) %L::pg_catalog.int8
            AND $2 OPERATOR(pg_catalog.>=) pg_catalog.jsonb_object_field(%L, $1)::pg_catalog.int8
            AND $2 OPERATOR(pg_catalog.<=) pg_catalog.jsonb_object_field(%L, $1)::pg_catalog.int8',
            zone_generation, jsonb_object_agg(key_space, first_key), jsonb_object_agg(key_space, last_key)) END
        FROM cellshift.key_zone WHERE generation = zone_generation AND is_open));
END $$;

SELECT cellshift.define_zones(cellshift.get_zone_generation());

-- True if key, which the caller has inserted under a unique index, needs no reservation. This runs with the writer's search_path.
CREATE OR REPLACE FUNCTION cellshift.lock_zone(key_space text, key bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    generation bigint := cellshift.get_zone_generation();
BEGIN
    RETURN CASE WHEN (cellshift.is_in_zone(key_space, key, generation)) IS NOT TRUE THEN false
        WHEN pg_catalog.pg_try_advisory_xact_lock_shared(cellshift.get_zone_lock(generation))
        THEN generation OPERATOR(pg_catalog.=) cellshift.get_zone_generation() ELSE false END;
END $$;

-- Precedes the claim of a key, under the claiming lock. has_unique_row means that the transaction has deleted the key's row from a unique
-- index. No other transaction has then inserted the key, and one that does waits for this one before it reads the generation.
CREATE OR REPLACE FUNCTION cellshift.close_zones(claimed_space bigint, claimed_key bigint, has_unique_row boolean) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    zone_generation bigint;
BEGIN
    FOR zone_generation IN
        SELECT generation FROM cellshift.key_zone WHERE key_space = claimed_space AND claimed_key BETWEEN first_key AND last_key AND is_open IS NOT FALSE
    LOOP
        IF zone_generation = cellshift.get_zone_generation() THEN
            PERFORM nextval('cellshift.zone_generation');
        END IF;
        IF NOT has_unique_row THEN
            PERFORM cellshift.wait_for_lock(cellshift.get_zone_lock(zone_generation));
        END IF;
    END LOOP;
END $$;

-- The share from which each parent column draws its keys. A wrong result only costs time.
CREATE OR REPLACE FUNCTION cellshift.list_key_shares() RETURNS TABLE (key_space bigint, sequence_oid oid, first_key bigint, last_key bigint)
LANGUAGE plpgsql AS $$
BEGIN
    IF to_regclass('cellshift.sequence_share') IS NOT NULL THEN
        RETURN QUERY
        WITH share AS MATERIALIZED (SELECT to_regclass(sequence_name)::oid AS oid, first_value, last_value FROM cellshift.sequence_share WHERE NOT is_descending)
        SELECT DISTINCT ON (1) (definition ->> 'zoned_key_space')::bigint, share.* FROM cellshift.fenced_table
        JOIN pg_attribute ON attrelid = relation AND attname = (definition -> 'link_columns' ->> 0)::name
        JOIN LATERAL (
            SELECT objid FROM pg_depend WHERE (refclassid, refobjid, refobjsubid, classid, deptype) = ('pg_class'::regclass, attrelid, attnum, 'pg_class'::regclass, 'i')
            UNION ALL
            SELECT refobjid FROM pg_attrdef JOIN pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, pg_attrdef.oid, 'pg_class'::regclass)
            WHERE (adrelid, adnum) = (attrelid, attnum)
        ) AS used(oid) ON true
        JOIN share ON share.oid = used.oid WHERE definition ? 'zoned_key_space' ORDER BY 1, 2;
    END IF;
END $$;

-- Proposes new zones unless each share has a current one. Returns the generation of the zones that wait to be opened, or NULL.
CREATE OR REPLACE FUNCTION cellshift.propose_zones() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' SET jit = off AS $$
DECLARE
    current_generation bigint;
BEGIN
    IF NOT cellshift.has_import() OR NOT pg_try_advisory_xact_lock(cellshift.get_named_lock('zone proposal')) THEN
        RETURN NULL;
    END IF;
    current_generation := cellshift.get_zone_generation();
    IF EXISTS (SELECT key_space, last_key FROM cellshift.list_key_shares() EXCEPT SELECT key_space, last_key FROM cellshift.key_zone WHERE generation = current_generation) THEN
        current_generation := nextval('cellshift.zone_generation');
        DELETE FROM cellshift.key_zone WHERE cellshift.is_lock_free(cellshift.get_zone_lock(generation));
        INSERT INTO cellshift.key_zone SELECT key_space, current_generation, least(greatest(first_key - 1, pg_sequence_last_value(sequence_oid)), last_key - 1) + 1, last_key
        FROM cellshift.list_key_shares();
    END IF;
    RETURN (SELECT max(generation) FROM cellshift.key_zone WHERE generation = current_generation AND is_open IS NULL);
EXCEPTION WHEN lock_not_available THEN
    RETURN NULL; -- A migration has locked a sequence.
END $$;

-- True if the transactions that are claiming keys now have ended within about a second. They can have missed a proposal.
CREATE OR REPLACE FUNCTION cellshift.wait_for_claimers() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    claimers text[];
BEGIN
    FOR poll_index IN 1 .. 20 LOOP
        claimers := ARRAY(SELECT identifier FROM cellshift.open_transaction
            WHERE cellshift.get_claiming_lock() = ANY (advisory_keys) AND (claimers IS NULL OR identifier = ANY (claimers)));
        EXIT WHEN claimers = '{}';
        PERFORM pg_sleep(0.05);
    END LOOP;
    RETURN claimers = '{}';
END $$;

-- Must follow the commit of the proposal, and then a successful wait_for_claimers. It scans the claims before it takes the filter's lock.
CREATE OR REPLACE FUNCTION cellshift.open_zones(zone_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE cellshift.key_zone SET is_open = key_space <> ALL (ARRAY(
        SELECT DISTINCT zone.key_space FROM cellshift.detached_parent AS claimed JOIN cellshift.key_zone AS zone USING (key_space)
        WHERE zone.generation = zone_generation AND claimed.integer_key BETWEEN zone.first_key AND zone.last_key))
    WHERE generation = zone_generation AND is_open IS NULL AND NOT EXISTS (SELECT FROM cellshift.detached_parent WHERE claim IS NOT NULL AND key_space IS NULL);
    IF FOUND THEN
        PERFORM cellshift.define_zones(zone_generation);
    END IF;
END $$;
