-- A type's origin is recorded in the transaction that creates it, and no later DDL changes it. So cells that have run the same migrations agree on it.

-- The qualified name of a type. For a composite type that belongs to no table or view, its attributes follow, since drivers cache a codec for them.
-- Unlike a cast to regtype, pg_identify_object does not depend on search_path, which is the client's for an uncommitted type.
CREATE OR REPLACE FUNCTION cellshift.format_type_name(type_oid oid) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT concat(nspname, '.', typname, (
        SELECT string_agg(concat(' ', attname, ' ', regexp_replace((pg_identify_object('pg_type'::regclass, atttypid, 0)).identity, '^pg_catalog[.]', '')), ',' ORDER BY attnum)
        FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid AND NOT attisdropped WHERE pg_class.oid = typrelid AND relkind = 'c'))
    FROM pg_type JOIN pg_namespace ON pg_namespace.oid = typnamespace WHERE pg_type.oid = type_oid);

-- Follows the creation or the removal of type_oids. An array needs no row, because its number derives from its element.
-- The generation follows the newest type of that name, so it does not depend on when each cell drops the older ones.
CREATE OR REPLACE FUNCTION cellshift.record_type_origins(type_oids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM cellshift.type_origin WHERE type = ANY (type_oids) AND NOT EXISTS (SELECT FROM pg_type WHERE oid = type);
    WITH created AS MATERIALIZED (
        SELECT pg_type.oid, cellshift.format_type_name(pg_type.oid) COLLATE "C" AS first_name FROM pg_type JOIN pg_namespace ON pg_namespace.oid = typnamespace
        WHERE pg_type.oid = ANY (type_oids || ARRAY(SELECT rngmultitypid FROM pg_range WHERE rngtypid = ANY (type_oids)))
            AND nspname !~ '^(pg_temp_|cellshift(_admin)?$)' AND typsubscript <> 'array_subscript_handler'::regproc
            AND NOT EXISTS (SELECT FROM cellshift.type_origin WHERE type = pg_type.oid))
    INSERT INTO cellshift.type_origin
    SELECT created.oid, first_name, coalesce(max(generation) + 1, 0) FROM created LEFT JOIN cellshift.type_origin USING (first_name) GROUP BY 1, 2
    ON CONFLICT DO NOTHING;
END $$;

SELECT cellshift.record_type_origins(ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384));

-- Gives each type of type_names, as regtype prints them, the origin that it has on another cell. This changes the number that routers show for it.
-- A type keeps its origin if the new one is that of a type outside type_names, as while a migration has reached only one of the cells.
CREATE OR REPLACE FUNCTION cellshift.adopt_type_origins(type_names text[], first_names text[], generations integer[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    WITH adopted AS (SELECT * FROM unnest(type_names, first_names, generations) AS adopted(type_name, first_name, generation)),
        known AS MATERIALIZED (SELECT *, type::text AS type_name FROM cellshift.type_origin)
    UPDATE cellshift.type_origin SET first_name = adopted.first_name, generation = adopted.generation FROM adopted JOIN known USING (type_name)
    WHERE type_origin.type = known.type AND (known.first_name, known.generation) <> (adopted.first_name, adopted.generation)
        AND NOT EXISTS (SELECT FROM known AS other WHERE (other.first_name, other.generation) = (adopted.first_name, adopted.generation) AND other.type_name <> ALL (type_names));
    IF FOUND THEN
        PERFORM cellshift.advance_catalog_version(2);
    END IF;
END $$;
