-- Registers tables, and creates and removes their triggers.

-- A table with its partitions. Unlike pg_partition_tree, this takes no lock.
CREATE OR REPLACE FUNCTION cellshift.list_members(root oid) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE member(oid) AS (
        SELECT root
        UNION ALL
        SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = member.oid
        WHERE (SELECT relispartition FROM pg_class WHERE pg_class.oid = inhrelid)
    ) SELECT oid FROM member
$$;

-- The triggers that each fenced table and partition needs. A WHEN clause is parsed for every
-- statement, so ordinary sessions fire a trigger without one, and sessions in replica role fire
-- a second trigger whose clause exempts the mover. The names contain the root's OID, so that a fenced
-- table can be attached to another. Triggers fire in the order of their names.
CREATE OR REPLACE VIEW cellshift.expected_trigger AS
SELECT fenced.relation AS root, member.oid AS relation, expected.name, expected.mode, expected.type, expected.function_name
FROM cellshift.fenced_table AS fenced
JOIN pg_class AS root ON root.oid = fenced.relation AND NOT root.relispartition
CROSS JOIN LATERAL (
    SELECT ARRAY(SELECT cellshift.list_members(fenced.relation)) AS members, (fenced.definition -> 'is_shared')::boolean AS is_shared OFFSET 0
) AS tree
CROSS JOIN LATERAL (
    SELECT bit_or(CASE WHEN confdeltype = 'c' THEN 8 ELSE 0 END
        | CASE WHEN confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd') THEN 16 ELSE 0 END) AS events
    FROM pg_constraint
    WHERE conrelid = ANY (tree.members) AND contype = 'f' AND conparentid = 0 AND NOT fenced.definition -> 'owner_foreign_keys' ? conname
) AS cascades
CROSS JOIN LATERAL (
    SELECT oid, (SELECT relkind FROM pg_class WHERE pg_class.oid = member.oid) FROM unnest(tree.members) AS member(oid)
) AS member
-- The bits of type are those of pg_trigger.tgtype: row 1, before 2, insert 4, delete 8, update 16, truncate 32.
JOIN LATERAL (VALUES
    ('cellshift_cascade_' || fenced.relation::text, 'O', 1 | cascades.events, 'mark_nested_change', NOT tree.is_shared AND cascades.events > 0),
    ('cellshift_fence_' || fenced.relation::text, 'O', 29, 'fence_' || fenced.relation::text, true),
    ('cellshift_replica_' || fenced.relation::text, 'R', 29, 'fence_' || fenced.relation::text, true),
    ('cellshift_truncate', 'A', 34, 'guard_truncate', (NOT tree.is_shared OR fenced.definition ? 'is_immutable') AND member.relkind = 'r')
) AS expected(name, mode, type, function_name, is_needed) ON expected.is_needed;

-- How the name of the schema's owner starts in a stored WHEN clause, where char is signed and where it is unsigned.
-- The clause does not follow a renamed role or a new owner, and pg_get_triggerdef would lock the table.
CREATE OR REPLACE FUNCTION cellshift.list_owner_constants() RETURNS text[]
LANGUAGE sql STABLE AS $$
    SELECT ARRAY['[ ' || string_agg((byte - byte / 128 * 256)::text, ' ' ORDER BY byte_index) || ' 0 ', '[ ' || string_agg(byte::text, ' ' ORDER BY byte_index) || ' 0 ']
    FROM pg_namespace, convert_to(pg_get_userbyid(nspowner), getdatabaseencoding()) AS owner_name,
        generate_series(0, length(owner_name) - 1) AS byte_index, get_byte(owner_name, byte_index) AS byte
    WHERE nspname = 'cellshift'
$$;

CREATE OR REPLACE VIEW cellshift.defective_trigger AS
SELECT expected.*, actual.oid IS NULL AS is_missing
FROM cellshift.expected_trigger AS expected
LEFT JOIN LATERAL (
    SELECT oid, tgenabled FROM pg_trigger
    WHERE tgrelid = expected.relation AND tgname = expected.name::name AND tgtype = expected.type AND tgattr = ''
        AND (tgqual IS NULL OR expected.function_name = 'mark_nested_change' OR expected.mode = 'R' AND (
            strpos(tgqual::text, (SELECT (cellshift.list_owner_constants())[1])) > 0 OR strpos(tgqual::text, (SELECT (cellshift.list_owner_constants())[2])) > 0))
        AND tgfoid = to_regproc('cellshift.' || expected.function_name)
    OFFSET 0
) AS actual ON true
WHERE actual.tgenabled::text IS DISTINCT FROM expected.mode;

-- Triggers of tables that are no longer fenced, or that have become partitions, and the creator triggers of format version 5.
CREATE OR REPLACE VIEW cellshift.stray_trigger AS
SELECT tgrelid AS relation, tgname::text AS name
FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE pronamespace = 'cellshift'::regnamespace AND tgparentid = 0 AND (tgname LIKE 'cellshift%' AND NOT starts_with(tgname, 'cellshift_global_') OR starts_with(tgname, '~cellshift_creator_'))
EXCEPT SELECT relation, name FROM cellshift.expected_trigger;

-- The tables that are not completely fenced as registered.
CREATE OR REPLACE VIEW cellshift.defective_table AS
SELECT root AS relation, format('trigger %s on %s is %s', name, relation::regclass,
    CASE WHEN is_missing THEN 'missing' ELSE 'disabled or in the wrong mode' END) AS description
FROM cellshift.defective_trigger
UNION ALL
SELECT relation, 'its trigger function was changed, or its owner cannot execute it'
FROM cellshift.fenced_table JOIN pg_class ON pg_class.oid = relation AND NOT relispartition
LEFT JOIN pg_proc ON pg_proc.oid = to_regproc('cellshift.fence_' || relation::text)
WHERE (prosecdef AND sha256(convert_to(prosrc, 'SQL_ASCII')) = source_digest AND has_function_privilege(relowner, pg_proc.oid, 'EXECUTE')
    AND cellshift.list_called_functions(prosrc) <@ ARRAY(SELECT name FROM cellshift.generated_function WHERE is_intact)) IS NOT TRUE
UNION ALL
SELECT relation, 'its trigger function requires BYPASSRLS, which the role has lost'
FROM cellshift.fenced_table JOIN pg_class ON pg_class.oid = relation AND NOT relispartition JOIN pg_proc ON pg_proc.oid = to_regproc('cellshift.fence_' || relation::text)
WHERE NOT (SELECT cellshift.bypasses_row_security()) AND ancestors <> '{}' AND strpos(prosrc, 'cellshift.guard_hidden_parent_') = 0;

-- The catalog's statistics are outdated right after an installation, and a sequential scan
-- per trigger would make the check quadratic.
CREATE OR REPLACE FUNCTION cellshift.list_defects() RETURNS json
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN (SELECT json_object_agg(relation, description) FROM cellshift.defective_table);
END $$;

-- From PostgreSQL 17, the setting event_triggers disables them for the server, a database or a role.
CREATE OR REPLACE FUNCTION cellshift.has_event_triggers() RETURNS boolean
LANGUAGE sql STABLE RETURN current_setting('event_triggers', true) IS DISTINCT FROM 'off' AND NOT EXISTS (
    SELECT FROM pg_db_role_setting, unnest(setconfig) AS setting
    WHERE (setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database()) OR setdatabase = 0 AND setrole <> 0)
        AND CASE WHEN starts_with(setting, 'event_triggers=') THEN NOT split_part(setting, '=', 2)::boolean END) AND (
    SELECT count(*) = 2 FROM pg_event_trigger WHERE evtname IN ('cellshift_ddl_command_end', 'cellshift_sql_drop') AND evtenabled = 'A');

-- Executes DDL that the event trigger ignores.
CREATE OR REPLACE FUNCTION cellshift.execute_ddl(statement text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    was_installing text := coalesce(current_setting('cellshift.is_installing', true), '');
BEGIN
    PERFORM set_config('cellshift.is_installing', 'on', true);
    EXECUTE statement;
    PERFORM set_config('cellshift.is_installing', was_installing, true);
END $$;

-- Gives the key mappings of root, which has not been registered again yet, the current names of the table and its key column.
CREATE OR REPLACE FUNCTION cellshift.rename_key_mappings(root oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE cellshift.key_mapping SET table_schema = nspname, table_name = relname, column_name = attname
    FROM cellshift.fenced_table AS fenced, cellshift.bind_columns(fenced, root) AS bound, pg_class, pg_namespace, pg_attribute
    WHERE fenced.relation = root AND coalesce(cellshift.find_table(fenced.quoted_name), root) = root
        AND fenced.quoted_name = cellshift.quote_name(table_schema) || '.' || cellshift.quote_name(table_name)
        AND bound.quoted_name = cellshift.quote_name(column_name)
        AND pg_class.oid = root AND pg_namespace.oid = relnamespace AND attrelid = root AND cellshift.quote_name(attname) = bound_name
        AND (table_schema, table_name, column_name) <> (nspname::text, relname::text, attname::text);
END $$;

-- The quoted names in key_mapping whose tables have been dropped, and that no other table has taken.
CREATE OR REPLACE FUNCTION cellshift.list_dropped_remapped_tables() RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT quoted_name FROM (
        SELECT quoted_name FROM cellshift.dropped_remapped_table
        UNION SELECT quoted_name FROM cellshift.fenced_table WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation)
            AND quoted_name IN (SELECT cellshift.quote_name(table_schema) || '.' || cellshift.quote_name(table_name) FROM cellshift.key_mapping) OFFSET 0) AS dropped
        WHERE cellshift.find_table(quoted_name) IS NULL);
END $$;

CREATE OR REPLACE FUNCTION cellshift.register_table(root oid, new_definition jsonb, digest text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    fenced cellshift.fenced_table;
BEGIN
    SELECT coalesce(array_agg(attname), '{}'), coalesce(array_agg(attnum), '{}'), coalesce(array_agg(format_type(atttypid, atttypmod)), '{}')
    INTO fenced.column_names, fenced.column_numbers, fenced.column_types
    FROM pg_attribute WHERE attrelid = root AND new_definition -> 'columns' ? attname;
    IF cardinality(fenced.column_names) <> jsonb_array_length(new_definition -> 'columns')
        OR cellshift.quote_table(root) IS DISTINCT FROM new_definition ->> 'name' THEN
        RAISE EXCEPTION 'table % has changed since its schema was loaded', new_definition ->> 'name' USING ERRCODE = 'undefined_column';
    END IF;
    fenced := ROW(root, new_definition, digest, new_definition ->> 'name', cellshift.get_array(new_definition, 'ancestors')::oid[],
        fenced.column_names, fenced.column_numbers, fenced.column_types, NULL::bytea);
    IF EXISTS (SELECT FROM cellshift.row_assignment) THEN
        PERFORM cellshift.migrate_assignments(root, cellshift.bind_record(fenced));
    END IF;
    IF EXISTS (SELECT FROM cellshift.key_mapping) THEN
        PERFORM cellshift.rename_key_mappings(root);
    END IF;
    PERFORM cellshift.widen_boundary_writes(root, new_definition);
    DELETE FROM cellshift.fenced_table WHERE relation = root;
    INSERT INTO cellshift.fenced_table SELECT fenced.*;
END $$;

-- Replaces the trigger function of root if its source is not current.
CREATE OR REPLACE FUNCTION cellshift.create_trigger_function(root oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    function_name text := 'cellshift.fence_' || root::text;
    bound jsonb := cellshift.bind_definition(root);
    fenced cellshift.fenced_table := (SELECT fenced_table FROM cellshift.fenced_table WHERE relation = root);
    source text := cellshift.create_trigger_source(fenced, bound);
    table_owner regrole := (SELECT relowner FROM pg_class WHERE oid = root);
BEGIN
    UPDATE cellshift.fenced_table SET source_digest = sha256(convert_to(source, 'SQL_ASCII'))
    WHERE relation = root AND source_digest IS DISTINCT FROM sha256(convert_to(source, 'SQL_ASCII'));
    IF NOT EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc(function_name) AND prosrc = source AND prosecdef) THEN
        PERFORM cellshift.execute_ddl(format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER %s AS %L; REVOKE ALL ON FUNCTION %1$s() FROM PUBLIC',
            function_name, CASE WHEN bound ? 'is_rebound' THEN 'SET search_path = pg_catalog, pg_temp' END, source));
        PERFORM cellshift.advance_catalog_version(1); -- The function is part of the table's fingerprint in package catalog.
    END IF;
    -- Creating a partition clones the trigger, with the privileges of the table's owner.
    IF NOT has_function_privilege(table_owner, to_regproc(function_name), 'EXECUTE') THEN
        EXECUTE format('GRANT EXECUTE ON FUNCTION %s() TO %s', function_name, table_owner);
    END IF;
END $$;

-- Creates the missing triggers of fenced_root and its partitions. With enables_existing, also
-- enables those that were disabled.
CREATE OR REPLACE FUNCTION cellshift.create_triggers(fenced_root oid, enables_existing boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    expected cellshift.defective_trigger;
BEGIN
    FOR expected IN SELECT * FROM cellshift.defective_trigger WHERE root = fenced_root LOOP
        -- Partitions inherit row triggers.
        IF expected.is_missing AND (expected.relation = fenced_root OR expected.type & 1 = 0) THEN
            EXECUTE format('CREATE OR REPLACE TRIGGER %I %s ON %s FOR EACH %s %s EXECUTE FUNCTION cellshift.%I()', expected.name,
                CASE expected.type WHEN 34 THEN 'BEFORE TRUNCATE' WHEN 9 THEN 'AFTER DELETE' WHEN 17 THEN 'AFTER UPDATE'
                    WHEN 25 THEN 'AFTER UPDATE OR DELETE' ELSE 'AFTER INSERT OR UPDATE OR DELETE' END,
                expected.relation::regclass, CASE expected.type & 1 WHEN 0 THEN 'STATEMENT' ELSE 'ROW' END,
                CASE WHEN expected.function_name = 'mark_nested_change' THEN 'WHEN (pg_trigger_depth() > 0)'
                    WHEN expected.mode = 'R' THEN format(
                        'WHEN (CASE WHEN current_setting(''cellshift.mover'', true) = ''on'' THEN NOT pg_has_role(SESSION_USER, %L, ''MEMBER'') ELSE true END)',
                        (SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'cellshift')) END,
                expected.function_name);
            IF expected.mode <> 'O' THEN
                PERFORM cellshift.enable_trigger(expected.relation, expected.name, expected.mode);
            END IF;
        ELSIF enables_existing AND NOT expected.is_missing THEN
            PERFORM cellshift.enable_trigger(expected.relation, expected.name, expected.mode);
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cellshift.install_table(root oid, new_definition jsonb, digest text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root AND definition_digest = digest) THEN
        PERFORM cellshift.record_unfenced_table(root) WHERE NOT (new_definition -> 'is_shared')::boolean;
        PERFORM cellshift.register_table(root, new_definition, digest);
    END IF;
    PERFORM cellshift.create_trigger_function(root);
    PERFORM cellshift.create_triggers(root, true);
END $$;

-- Runs a statement that creates one function, and records the template of its source.
CREATE OR REPLACE FUNCTION cellshift.install_owner_function(statement text, digest text, template text, operands jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM cellshift.owner_function WHERE statement_digest = digest) THEN
        EXECUTE statement;
        INSERT INTO cellshift.owner_function SELECT digest, proname, template, operands FROM pg_proc
        WHERE pronamespace = 'cellshift'::regnamespace AND xmin = pg_current_xact_id()::xid;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.drop_triggers(fenced_relation oid, trigger_names text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    trigger_name text;
BEGIN
    FOR trigger_name IN SELECT tgname FROM pg_trigger WHERE tgrelid = fenced_relation AND tgname = ANY (trigger_names) LOOP
        PERFORM cellshift.alter_trigger(fenced_relation, trigger_name, 'DROP TRIGGER');
    END LOOP;
END $$;

-- Forgets unfenced_tables, partitions, and dropped tables that no definition reads. Drops the
-- trigger functions that nothing uses.
CREATE OR REPLACE FUNCTION cellshift.remove_obsolete_tables(unfenced_tables oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    unused regprocedure;
BEGIN
    DELETE FROM cellshift.dropped_remapped_table WHERE cellshift.find_table(quoted_name) IS NOT NULL;
    INSERT INTO cellshift.dropped_remapped_table SELECT unnest(cellshift.list_dropped_remapped_tables()) ON CONFLICT DO NOTHING;
    DELETE FROM cellshift.fenced_table AS fenced WHERE relation = ANY (unfenced_tables) OR coalesce(
        (SELECT relispartition OR relkind NOT IN ('r', 'p') FROM pg_class WHERE oid = relation),
        NOT EXISTS (SELECT FROM cellshift.fenced_table AS child JOIN pg_class ON oid = child.relation WHERE fenced.relation = ANY (child.ancestors)));
    FOR unused IN
        SELECT oid FROM pg_proc WHERE pronamespace = 'cellshift'::regnamespace AND proname ~ '^fence_[0-9]+$'
            AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = pg_proc.oid)
    LOOP
        PERFORM cellshift.execute_ddl('DROP FUNCTION ' || unused::text);
    END LOOP;
    PERFORM cellshift.drop_unused_functions();
END $$;
