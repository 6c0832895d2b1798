-- What the event triggers do in the transaction of a migration.

-- Registers a table that Install has not seen: with the rule of an earlier table of the same
-- name, or else through the first default column that it has.
CREATE OR REPLACE FUNCTION cellshift.register_new_table(root oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    table_name text := cellshift.quote_table(root);
    new_definition jsonb;
    owner_column text;
    key_columns text[];
BEGIN
    SELECT definition INTO new_definition FROM cellshift.fenced_table
    WHERE quoted_name = table_name AND definition_digest <> ''
        AND column_names <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = root);
    IF NOT FOUND THEN
        SELECT attname INTO owner_column FROM pg_attribute, cellshift.installation
        WHERE attrelid = root AND attname = ANY (default_columns) AND NOT root = ANY (unfenced_tables)
        ORDER BY array_position(default_columns, attname::text) LIMIT 1;
        IF NOT FOUND THEN
            RETURN;
        END IF;
        key_columns := ARRAY(
            SELECT attname FROM pg_constraint CROSS JOIN unnest(conkey) WITH ORDINALITY AS key(number, key_index)
            JOIN pg_attribute ON attrelid = root AND attnum = number
            WHERE conrelid = root AND contype = 'p' ORDER BY key_index);
        new_definition := jsonb_build_object('name', table_name, 'is_shared', false,
            'columns', ARRAY(SELECT DISTINCT unnest(key_columns || owner_column)), 'owner_column_names', ARRAY[owner_column], 'key_column_names', key_columns,
            'ancestors', '[]'::jsonb, 'owner_foreign_keys', '[]'::jsonb, 'link_columns', '[]'::jsonb, 'link_enforced', '[]'::jsonb,
            'operands', ARRAY(SELECT jsonb_build_object('column', unnest(owner_column || key_columns))),
            'templates', jsonb_build_object('owner', 'cellshift.format_value(%1$s)', 'usual_owner', 'cellshift.format_value(%1$s)', 'owner_columns', 'concat(%1$s)',
                'key', (SELECT format('ARRAY[%s]::pg_catalog.text[]', string_agg(format('cellshift.format_value(%%%s$s) COLLATE pg_catalog."C"', 1 + key_index), ', '))
                        FROM generate_subscripts(key_columns, 1) AS key_index),
                'is_dangling', 'false', 'needs_owner', 'true', 'links', 'NULL::text[]', 'successor', 'NULL::text[]'));
    END IF;
    IF NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root AND definition = new_definition) THEN
        PERFORM cellshift.register_table(root, new_definition, '');
    END IF;
END $$;

-- Updates the fence of relations, and of the tables whose rules read them. It enables a trigger that the statement
-- has disabled only on a cell that must refuse a tenant's writes. Elsewhere Install does that, and the mover detects it.
CREATE OR REPLACE FUNCTION cellshift.reconcile_tables(relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    affected oid;
BEGIN
    -- DETACH PARTITION and ALTER TABLE of an inheritance parent do not report the other table.
    relations := ARRAY(
        WITH RECURSIVE changed(oid) AS (
            SELECT coalesce(pg_partition_root(relation)::oid, relation) FROM unnest(relations) AS relation
            UNION
            SELECT inhrelid FROM changed JOIN pg_inherits ON inhparent = changed.oid JOIN pg_class ON pg_class.oid = inhrelid AND NOT relispartition
        )
        SELECT oid FROM changed
        UNION
        SELECT tgrelid FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid AND NOT relispartition
        WHERE tgname = 'cellshift_truncate' AND tgrelid NOT IN (SELECT relation FROM cellshift.fenced_table)
            AND EXISTS (SELECT FROM pg_class WHERE oid = ANY (relations) AND relkind = 'p'));

    FOR affected IN
        SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'p') AND relpersistence <> 't'
            AND relnamespace <> 'cellshift'::regnamespace
            AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = oid AND definition_digest <> '')
    LOOP
        PERFORM cellshift.register_new_table(affected);
    END LOOP;

    -- An attached table now has the triggers of its root.
    FOR affected IN
        SELECT relation FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND relispartition
        WHERE pg_partition_root(relation) = ANY (relations) AND pg_partition_root(relation) IN (SELECT relation FROM cellshift.fenced_table)
    LOOP
        PERFORM cellshift.drop_triggers(affected, ARRAY['cellshift_cascade_' || affected, 'cellshift_fence_' || affected, 'cellshift_replica_' || affected]);
    END LOOP;

    relations := relations || ARRAY(
        SELECT relation FROM cellshift.fenced_table WHERE quoted_name = ANY (ARRAY(SELECT cellshift.quote_table(unnest(relations)))));
    FOR affected IN
        SELECT relation FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND NOT relispartition
        WHERE relation = ANY (relations) OR (ancestors || cellshift.get_array(definition, 'referenced')::oid[]) && relations ORDER BY relation
    LOOP
        PERFORM cellshift.create_trigger_function(affected);
        IF affected = ANY (relations) THEN
            PERFORM cellshift.create_triggers(affected, EXISTS (SELECT FROM cellshift.ownership WHERE has_departed OR state IN ('importing', 'sealed')));
        END IF;
    END LOOP;
    IF FOUND THEN
        PERFORM cellshift.bind_owner_functions();
    END IF;
    -- A table without a rule can get one later, and then has rows of a tenant.
    IF FOUND OR EXISTS (SELECT FROM pg_class, cellshift.installation
        WHERE oid = ANY (relations) AND oid <> ALL (unfenced_tables) AND relkind IN ('r', 'p') AND relpersistence <> 't') THEN
        -- The migration commits before a freeze or after it, so the mover's last check of the catalog is final.
        PERFORM cellshift.lock_exporting_tenants('infinity');
    END IF;
END $$;

-- Ignores can_add_sequences: without the schema cellshift_admin, a separate event trigger offsets new sequences.
CREATE OR REPLACE FUNCTION cellshift.update_fence(relations oid[], can_add_sequences boolean) RETURNS void
LANGUAGE sql RETURN cellshift.reconcile_tables(relations);

-- The operator manages the privileges of a role that has no schema cellshift_admin.
CREATE OR REPLACE FUNCTION cellshift.restore_access() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';

CREATE OR REPLACE FUNCTION cellshift.create_event_triggers() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.replace_event_triggers() WHERE NOT cellshift.has_event_triggers();
END $$;
