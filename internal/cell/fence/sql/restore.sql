-- A restore from pg_dump gives the tables new OIDs, and an old OID can then name any other relation.
-- The name of a restored trigger has the old OID of its table, which identifies the table's record.

CREATE OR REPLACE FUNCTION cellshift.map_oids(relations oid[], mapping jsonb) RETURNS oid[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(SELECT coalesce((mapping ->> relation::text)::oid, relation) FROM unnest(relations) AS relation);

-- Gives the records, trigger functions and triggers of restored tables their new OIDs. It is one transaction,
-- because one table's new OID can be the old OID of another, and both would use the same trigger function.
CREATE OR REPLACE FUNCTION cellshift.rebind_restored_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    unbound oid[] := ARRAY(SELECT relation FROM cellshift.fenced_table
        WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = ('cellshift_fence_' || relation::text)::name));
    old_oids oid[];
    new_oids oid[];
    mapping jsonb;
    records cellshift.fenced_table[];
    fenced cellshift.fenced_table;
    root oid;
BEGIN
    SELECT array_agg(old_oid), array_agg(new_oid), jsonb_object_agg(old_oid, new_oid) INTO old_oids, new_oids, mapping FROM (
        SELECT DISTINCT ON (old_oid) old_oid, tgrelid AS new_oid
        FROM unnest(unbound) AS old_oid JOIN pg_trigger ON tgname = ('cellshift_fence_' || old_oid::text)::name AND tgparentid = 0
        WHERE NOT EXISTS (SELECT FROM pg_trigger AS other WHERE other.tgrelid = pg_trigger.tgrelid AND other.oid <> pg_trigger.oid
            AND other.tgname ~ '^cellshift_fence_[0-9]+$')
    ) AS restored;
    IF mapping IS NULL THEN
        RETURN;
    END IF;
    -- The record of a table that was dropped before the dump gets an OID that no relation has.
    FOR root IN
        SELECT relation FROM cellshift.fenced_table JOIN pg_class ON oid = relation
        WHERE relation = ANY (unbound) AND relation <> ALL (old_oids) AND (relation = ANY (new_oids) OR cellshift.quote_table(relation) <> quoted_name)
    LOOP
        mapping := mapping || jsonb_build_object(root, (
            SELECT candidate FROM generate_series(1, 16383) AS candidate
            WHERE candidate::oid NOT IN (SELECT oid FROM pg_class UNION ALL SELECT relation FROM cellshift.fenced_table
                UNION ALL SELECT value::oid FROM jsonb_each_text(mapping)) LIMIT 1));
    END LOOP;

    WITH deleted AS (DELETE FROM cellshift.fenced_table RETURNING fenced_table) SELECT array_agg(fenced_table) INTO records FROM deleted;
    FOREACH fenced IN ARRAY records LOOP
        IF fenced.relation = ANY (old_oids) THEN
            root := mapping ->> fenced.relation::text;
            PERFORM cellshift.drop_triggers(root,
                ARRAY['cellshift_cascade_' || fenced.relation::text, '~cellshift_creator_' || fenced.relation::text, 'cellshift_fence_' || fenced.relation::text, 'cellshift_replica_' || fenced.relation::text]);
            -- A restored table has no dropped columns, so the others have new numbers.
            fenced.column_numbers := ARRAY(
                SELECT coalesce((SELECT attnum FROM pg_attribute WHERE attrelid = root AND attname = registered.name), registered.number)
                FROM unnest(fenced.column_names, fenced.column_numbers) AS registered(name, number));
        END IF;
        fenced.relation := (cellshift.map_oids(ARRAY[fenced.relation], mapping))[1];
        fenced.ancestors := cellshift.map_oids(fenced.ancestors, mapping);
        fenced.definition := fenced.definition || jsonb_build_object('ancestors', fenced.ancestors::bigint[]);
        fenced.definition := jsonb_set(fenced.definition, '{referenced}',
            to_jsonb(cellshift.map_oids(cellshift.get_array(fenced.definition, 'referenced')::oid[], mapping)::bigint[]), false);
        INSERT INTO cellshift.fenced_table SELECT fenced.*;
    END LOOP;
    FOREACH root IN ARRAY new_oids LOOP
        PERFORM cellshift.create_trigger_function(root);
        PERFORM cellshift.create_triggers(root, false);
    END LOOP;
END $$;
