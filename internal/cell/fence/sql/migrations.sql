-- What the event triggers do in the transaction of a migration.

-- A partition that was empty at its attachment, and still has its version of that time, has had only writes that the fence has seen.
-- So it does not void a move's verification of its table.
-- The version is NULL for a table that is no partition, and for one with a foreign key of its own, against which a mover has not checked its rows.
CREATE OR REPLACE FUNCTION cellshift.get_partition_version(relation oid) RETURNS text
LANGUAGE sql STABLE RETURN (
    SELECT concat_ws('/', pg_partition_root(oid)::oid, relfilenode, pg_inherits.xmin,
        (SELECT string_agg(xmin::text, ',' ORDER BY tgname) FROM pg_trigger WHERE tgrelid = relation AND starts_with(tgname, 'cellshift_')))
    FROM pg_class JOIN pg_inherits ON inhrelid = oid
    WHERE oid = relation AND relispartition AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'f' AND conparentid = 0));

-- Records the partitions that this transaction has attached to fenced_root, and so has locked. It must follow create_triggers.
CREATE OR REPLACE FUNCTION cellshift.record_new_partitions(fenced_root oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    partitions oid[];
BEGIN
    WITH recorded AS (
        INSERT INTO cellshift.attached_partition
        SELECT fenced_root, inhrelid, pg_inherits.xmin::text, CASE WHEN pg_relation_size(inhrelid) = 0 THEN cellshift.get_partition_version(inhrelid) END
        FROM pg_inherits JOIN pg_class ON oid = inhrelid
        WHERE inhrelid = ANY (ARRAY(SELECT cellshift.list_members(fenced_root))) AND relispartition AND relkind IN ('r', 'p') AND age(pg_inherits.xmin) <= 0
            AND NOT EXISTS (SELECT FROM cellshift.attached_partition WHERE (root, relation, attachment_id) = (fenced_root, inhrelid, pg_inherits.xmin::text))
        RETURNING relation)
    SELECT array_agg(relation) INTO partitions FROM recorded;
    PERFORM cellshift.record_attached_rows(partitions) WHERE partitions IS NOT NULL;
END $$;

-- Makes a freeze of the tenant wait for this transaction, or refuses it as a write.
CREATE OR REPLACE FUNCTION cellshift.lock_ddl_tenant(tenant_key text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    current_state text := cellshift.lock_tenant(tenant_key);
BEGIN
    IF current_state NOT IN ('active', 'exporting') THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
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
    relations := relations || ARRAY(SELECT relation FROM cellshift.fenced_table WHERE definition_digest = '' AND cellshift.get_array(definition, 'provisional_tables')::oid[] && relations);

    -- The migration commits before a freeze or after it, so the mover's last check of the catalog is final. The lock precedes every
    -- call of refuses_tenants, whose result a seal changes. A table without a rule can get one later, and then has rows of a tenant.
    IF EXISTS (SELECT FROM pg_class, cellshift.installation WHERE oid = ANY (relations) AND oid <> ALL (unfenced_tables) AND relkind IN ('r', 'p') AND relpersistence <> 't')
        OR EXISTS (SELECT FROM cellshift.fenced_table WHERE quoted_name = ANY (ARRAY(SELECT cellshift.quote_table(unnest(relations)))))
        OR EXISTS (SELECT FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND NOT relispartition
            WHERE relation = ANY (relations) OR (ancestors || cellshift.get_array(definition, 'referenced')::oid[]) && relations) THEN
        PERFORM cellshift.lock_exporting_tenants('infinity');
    END IF;

    FOR affected IN
        SELECT oid FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'p') AND relpersistence <> 't'
            AND relnamespace <> 'cellshift'::regnamespace
            -- pg_repack copies a table's rows, also the fenced ones, into a work table. The table's own triggers still see every write.
            AND NOT (relnamespace::regnamespace::text = 'repack' AND relname ~ '^(table|log)_[0-9]+$' AND EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_repack'))
            AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = oid AND definition_digest <> '') ORDER BY oid
    LOOP
        PERFORM cellshift.register_new_table(affected);
    END LOOP;

    -- An attached table now has the triggers of its root.
    FOR affected IN
        SELECT relation FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND relispartition
        WHERE pg_partition_root(relation) = ANY (relations) AND pg_partition_root(relation) IN (SELECT relation FROM cellshift.fenced_table)
    LOOP
        PERFORM cellshift.drop_triggers(affected, ARRAY['cellshift_cascade_' || affected::text, '~cellshift_creator_' || affected::text, 'cellshift_fence_' || affected::text, 'cellshift_replica_' || affected::text]);
    END LOOP;

    relations := relations || ARRAY(
        SELECT relation FROM cellshift.fenced_table WHERE quoted_name = ANY (ARRAY(SELECT cellshift.quote_table(unnest(relations)))));
    FOR affected IN
        SELECT relation FROM cellshift.fenced_table JOIN pg_class ON oid = relation AND NOT relispartition
        WHERE relation = ANY (relations) OR (ancestors || cellshift.get_array(definition, 'referenced')::oid[]) && relations ORDER BY relation
    LOOP
        PERFORM cellshift.create_trigger_function(affected);
        IF affected = ANY (relations) THEN
            PERFORM cellshift.create_triggers(affected, cellshift.refuses_tenants());
            PERFORM cellshift.record_new_partitions(affected), cellshift.record_altered_columns(affected);
        END IF;
    END LOOP;
    IF FOUND THEN
        PERFORM cellshift.bind_owner_functions();
    END IF;
    PERFORM cellshift.guard_new_sequence(oid) FROM pg_class WHERE oid = ANY (relations) AND relkind = 'S';
    PERFORM cellshift.check_replaced_columns(relations), cellshift.follow_row_security(relations);
    IF EXISTS (TABLE cellshift.global_state) THEN
        PERFORM cellshift.reconcile_global_tables(relations);
    END IF;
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

-- The event triggers call this on a cell without the schema cellshift_admin. offset_sequences reads the triggers that reconcile_tables creates.
CREATE OR REPLACE FUNCTION cellshift.update_fence(relations oid[], can_add_sequences boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.reconcile_tables(relations);
    IF can_add_sequences AND to_regproc('cellshift.offset_sequences') IS NOT NULL THEN
        BEGIN
            PERFORM cellshift.offset_sequences(relations);
        EXCEPTION
            WHEN lock_not_available OR transaction_rollback THEN RAISE;
            -- The caller's handler would also undo the update of the fence.
            WHEN OTHERS THEN RAISE WARNING 'Cellshift could not limit a new sequence to this cell''s range: %', SQLERRM;
        END;
    END IF;
END $$;

-- The operator manages the privileges of a role that has no schema cellshift_admin.
CREATE OR REPLACE FUNCTION cellshift.restore_access() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';

CREATE OR REPLACE FUNCTION cellshift.create_event_triggers() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.replace_event_triggers() WHERE NOT cellshift.sees_all_ddl();
END $$;

-- Each level also advances the versions of the lower ones. Level 1 is the schema version, for any DDL on the application's permanent objects.
-- Level 2 is the code version, for DDL that can change the routers' summary of the code. Level 3 is the lock version: see can_reach_session_lock.
--
-- A transaction merges the rows that no other has locked, so concurrent migrations never wait for each other here. Above READ COMMITTED
-- it only inserts, which cannot fail to serialize. The increment is random, so that a restored cell does not repeat a version with other DDL.
CREATE OR REPLACE FUNCTION cellshift.advance_catalog_version(change_level integer) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    increment bigint := 1 + (uuid_hash(gen_random_uuid()) & 16777215);
    merged cellshift.catalog_change := (0, 0, 0);
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' THEN
        WITH deleted AS (DELETE FROM cellshift.catalog_change WHERE ctid = ANY (ARRAY(SELECT ctid FROM cellshift.catalog_change FOR UPDATE SKIP LOCKED)) RETURNING *)
        SELECT coalesce(sum(schema_increment), 0), coalesce(sum(code_increment), 0), coalesce(sum(lock_increment), 0) INTO merged FROM deleted;
    END IF;
    INSERT INTO cellshift.catalog_change VALUES (merged.schema_increment + increment,
        merged.code_increment + increment * (change_level >= 2)::integer, merged.lock_increment + increment * (change_level >= 3)::integer);
END $$;

-- Has no row unless the event triggers advance the versions. Enabling or replacing those changes the first two, since DDL can have passed unseen.
CREATE OR REPLACE VIEW cellshift.catalog_version AS
SELECT (schema_sum + trigger_sum)::bigint AS schema_version, (code_sum + trigger_sum)::bigint AS code_version, lock_sum::bigint AS lock_version
FROM (SELECT coalesce(sum(schema_increment), 0), coalesce(sum(code_increment), 0), coalesce(sum(lock_increment), 0) FROM cellshift.catalog_change) AS sums(schema_sum, code_sum, lock_sum),
    (SELECT sum(xmin::text::bigint) FROM pg_event_trigger WHERE evtname IN ('cellshift_ddl_command_end', 'cellshift_sql_drop') AND evtenabled = 'A' AND evttags IS NULL
        HAVING count(*) = 2 AND current_setting('event_triggers', true) IS DISTINCT FROM 'off') AS triggers(trigger_sum);
