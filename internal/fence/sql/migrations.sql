-- What the event triggers do in the transaction of a migration.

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
    relations := relations || ARRAY(SELECT relation FROM cellshift.fenced_table WHERE definition_digest = '' AND cellshift.get_array(definition, 'provisional_tables')::oid[] && relations);

    FOR affected IN
        SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'p') AND relpersistence <> 't'
            AND relnamespace <> 'cellshift'::regnamespace
            AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = oid AND definition_digest <> '') ORDER BY oid
    LOOP
        PERFORM cellshift.register_new_table(affected);
    END LOOP;

    -- An attached table now has the triggers of its root.
    FOR affected IN
        SELECT relation FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND relispartition
        WHERE pg_partition_root(relation) = ANY (relations) AND pg_partition_root(relation) IN (SELECT relation FROM cellshift.fenced_table)
    LOOP
        PERFORM cellshift.drop_triggers(affected, ARRAY['cellshift_cascade_' || affected, '~cellshift_creator_' || affected, 'cellshift_fence_' || affected, 'cellshift_replica_' || affected]);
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
    PERFORM cellshift.guard_new_sequence(oid) FROM pg_class WHERE oid = ANY (relations) AND relkind = 'S';
    PERFORM cellshift.check_replaced_columns(relations), cellshift.follow_row_security(relations);
END $$;

-- A migration may write a copy, and records that in cascaded_change. The lock excludes one that has not committed.
CREATE OR REPLACE FUNCTION cellshift.end_import_of_unchanged_copy(tenant_key text, route_epoch bigint, new_generation bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    original_timeout text := current_setting('lock_timeout');
    is_changed boolean;
BEGIN
    BEGIN
        PERFORM set_config('lock_timeout', '200ms', true);
        LOCK TABLE cellshift.cascaded_change IN SHARE ROW EXCLUSIVE MODE;
        PERFORM set_config('lock_timeout', original_timeout, true);
        is_changed := EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = tenant_key);
    EXCEPTION WHEN lock_not_available THEN
        is_changed := true;
    END;
    IF is_changed THEN
        RAISE EXCEPTION 'a migration or a referential action has written a copy on this cell during the deletion of tenant %', tenant_key USING ERRCODE = 'CS004';
    END IF;
    PERFORM cellshift.end_import(tenant_key, route_epoch, new_generation, false);
END $$;

-- Ignores can_add_sequences: without the schema cellshift_admin, a separate event trigger offsets new sequences.
CREATE OR REPLACE FUNCTION cellshift.update_fence(relations oid[], can_add_sequences boolean) RETURNS void
LANGUAGE sql RETURN cellshift.reconcile_tables(relations);

-- The operator manages the privileges of a role that has no schema cellshift_admin.
CREATE OR REPLACE FUNCTION cellshift.restore_access() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';

CREATE OR REPLACE FUNCTION cellshift.create_event_triggers() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.replace_event_triggers() WHERE NOT (cellshift.has_event_triggers() AND cellshift.has_current_event_tags());
END $$;
