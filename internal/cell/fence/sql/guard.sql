-- The path of a write that the filter did not accept. Nothing is
-- cached per transaction: each row takes the lock and reads the state, so a rollback to
-- a savepoint discards a write together with its lock and its message. An assignment to FOUND
-- stands for PERFORM, which would start the executor.

-- Takes the tenant's lock in shared mode, or refuses the write at deadline.
-- The caller already has row locks, for which a holder of the tenant's lock may wait.
-- PostgreSQL's deadlock check then moves the caller ahead of the freeze in the queue.
-- The check runs once per wait, so the wait is repeated in short intervals. See set_deadlock_timeout.
CREATE OR REPLACE FUNCTION cellshift.wait_for_write_lock(tenant_key text, deadline timestamptz) RETURNS void
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
    interval_ms double precision := 4;
    remaining_ms double precision;
BEGIN
    LOOP
        remaining_ms := 1000 * (date_part('epoch', deadline) - date_part('epoch', clock_timestamp()));
        IF remaining_ms <= 0 THEN
            PERFORM cellshift.raise_refusal(tenant_key, 'frozen');
        END IF;
        BEGIN
            PERFORM set_config('lock_timeout', ceil(least(interval_ms, remaining_ms))::text, true);
            PERFORM pg_advisory_xact_lock_shared(cellshift.get_write_lock(tenant_key));
            PERFORM set_config('cellshift.paused_statement', extract(epoch FROM statement_timestamp())::text, true);
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            interval_ms := least(interval_ms * 1.2, 100);
        END;
    END LOOP;
END $$;

-- An application can set cellshift.max_wait_ms itself, which can only shorten its wait.
CREATE OR REPLACE FUNCTION cellshift.get_write_deadline() RETURNS timestamptz
LANGUAGE plpgsql AS $$
DECLARE
    setting text := current_setting('cellshift.max_wait_ms', true);
BEGIN
    RETURN CASE WHEN setting ~ '^(0|-[0-9]+)$' THEN '-infinity'
        WHEN setting ~ '^[0-9]{1,4}$' THEN statement_timestamp() + least(setting::integer, 5000) * interval '1 millisecond'
        ELSE statement_timestamp() + interval '5 seconds' END;
END $$;

-- Returns the tenant's state, holding its lock unless it is active. An active or unregistered
-- key takes no lock, because one transaction can write more of them than the lock table holds. To a migration, a fenced copy is active.
CREATE OR REPLACE FUNCTION cellshift.lock_tenant(tenant_key text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    current_state text := coalesce(cellshift.get_state(tenant_key), 'active');
BEGIN
    IF current_state = 'active' THEN
        RETURN 'active';
    ELSIF current_state IN ('sealed', 'importing') THEN
        -- The admission can have waited for the end of a purge.
        IF (CASE WHEN cellshift.admit_migration(tenant_key) THEN cellshift.get_state(tenant_key) <> 'foreign' END) THEN
            RETURN 'active';
        END IF;
    END IF;
    -- This succeeds for a transaction that has the lock, even while a freeze waits.
    IF NOT pg_try_advisory_xact_lock_shared(cellshift.get_write_lock(tenant_key)) THEN
        PERFORM cellshift.wait_for_write_lock(tenant_key, cellshift.get_write_deadline());
    END IF;
    RETURN cellshift.get_state(tenant_key);
END $$;

-- For a change whose tenant is unknown. A NULL deadline is that of an ordinary write.
CREATE OR REPLACE FUNCTION cellshift.lock_exporting_tenants(deadline timestamptz DEFAULT NULL) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
    tenant_keys text[] := cellshift.list_exporting_tenants();
    tenant_key text;
BEGIN
    FOREACH tenant_key IN ARRAY tenant_keys LOOP
        IF NOT pg_try_advisory_xact_lock_shared(cellshift.get_write_lock(tenant_key)) THEN
            PERFORM cellshift.wait_for_write_lock(tenant_key, coalesce(deadline, cellshift.get_write_deadline()));
        END IF;
    END LOOP;
    RETURN tenant_keys;
END $$;

-- True if a tenant has left this cell, or if that is uncertain for one of locked_tenants.
CREATE OR REPLACE FUNCTION cellshift.has_departed_tenant(locked_tenants text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.ownership WHERE has_departed)
        OR EXISTS (SELECT FROM unnest(locked_tenants) AS tenant_key WHERE cellshift.get_state(tenant_key) IN ('stale', 'unconfirmed'));
END $$;

-- The text of a key value, independent of the writer's settings.
CREATE OR REPLACE FUNCTION cellshift.format_value(value anyelement) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = 'postgres'
SET TimeZone = 'UTC' SET extra_float_digits = 3 SET bytea_output = 'hex' SET lc_monetary = 'C' AS $$
BEGIN
    RETURN concat(value);
END $$;

-- A conversion to SQL_ASCII keeps the bytes, and cannot fail. The byte 0xff, which UTF-8 lacks, marks a field in another encoding.
-- IMMUTABLE makes the separator a constant of the caller's plan.
CREATE OR REPLACE FUNCTION cellshift.get_field_separator() RETURNS bytea
LANGUAGE sql IMMUTABLE RETURN CASE getdatabaseencoding() WHEN 'UTF8' THEN E'\\x00'::bytea ELSE E'\\x00ff'::bytea END;

CREATE OR REPLACE FUNCTION cellshift.encode_field(field text) RETURNS bytea
LANGUAGE sql STABLE RETURN cellshift.get_field_separator() || convert_to(field, 'SQL_ASCII');

CREATE OR REPLACE FUNCTION cellshift.encode_fields(fields text[]) RETURNS bytea
LANGUAGE plpgsql STABLE AS $$
DECLARE
    field pg_catalog.text;
    encoded pg_catalog.bytea := '';
BEGIN
    FOREACH field IN ARRAY fields LOOP
        encoded := encoded OPERATOR(pg_catalog.||) cellshift.encode_field(COALESCE(field, ''));
    END LOOP;
    RETURN encoded;
END $$;

CREATE OR REPLACE FUNCTION cellshift.parse_oid(digits bytea) RETURNS oid
LANGUAGE sql STABLE RETURN encode(digits, 'escape')::oid;

-- root_digits is the text of the table's OID. With constants for it and for kind, a row converts only its tenant and its key.
CREATE OR REPLACE FUNCTION cellshift.emit_change(kind bytea, tenant_key text, root_digits bytea, encoded_fields bytea) RETURNS pg_lsn
LANGUAGE sql RETURN pg_logical_emit_message(true, 'cellshift',
    kind || cellshift.get_field_separator() || convert_to(tenant_key, 'SQL_ASCII') || cellshift.get_field_separator() || root_digits || encoded_fields);

-- Emits one message for each of tenant_keys, and returns true.
CREATE OR REPLACE FUNCTION cellshift.log_change(kind text, tenant_keys text[], root oid, fields text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key pg_catalog.text;
BEGIN
    FOREACH tenant_key IN ARRAY tenant_keys LOOP
        FOUND := cellshift.emit_change(kind::pg_catalog.bytea, tenant_key, root::pg_catalog.text::pg_catalog.bytea, cellshift.encode_fields(fields)) IS NULL;
    END LOOP;
    RETURN true;
END $$;

-- Logs the keys of a row's old and new image, each for its tenants. The key of an absent image is NULL.
CREATE OR REPLACE FUNCTION cellshift.log_row(root oid, old_tenants text[], old_key text[], new_tenants text[], new_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF old_tenants <> '{}' AND old_key IS NOT NULL THEN
        FOUND := cellshift.log_change('r', old_tenants, root, old_key);
    END IF;
    IF new_tenants <> '{}' AND new_key IS NOT NULL AND (new_tenants, new_key) IS DISTINCT FROM (old_tenants, old_key) THEN
        FOUND := cellshift.log_change('r', new_tenants, root, new_key);
    END IF;
END $$;

-- Locks and logs a change of one row. The key of an absent row image is NULL. is_reparented means that an UPDATE has changed
-- an owner column. Returns NULL, or {tenant, state} if the row is fenced: the caller must then call admit_cascade.
CREATE OR REPLACE FUNCTION cellshift.guard_change(root oid, leaf oid, new_tid tid, is_reparented boolean,
    old_owner text, old_is_dangling boolean, old_key text[], old_links text[],
    new_owner text, new_is_dangling boolean, new_key text[], new_links text[],
    link_columns text[], link_enforced boolean[], has_fallback_descendants boolean) RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    current_state text;
    fenced text[];
    old_tenants text[];
    new_tenants text[];
BEGIN
    IF old_owner IS DISTINCT FROM new_owner AND (is_reparented AND cellshift.get_writer_scope() IS NOT NULL OR current_setting('cellshift.migration', true) <> ''
        AND (is_reparented OR leaf <> root AND cellshift.may_have_changed_partitions(root))) THEN
        PERFORM cellshift.refuse_migrated_transfer(root, old_owner, old_is_dangling, new_owner);
    END IF;
    IF old_links <> '{}' AND cellshift.has_fenced_rows() THEN
        -- A child that can fall back is attributed to another tenant even while a foreign key's action removes it.
        FOUND := cellshift.log_ended_edges(root, ARRAY[old_owner, new_owner], is_reparented, link_columns,
            CASE WHEN has_fallback_descendants THEN array_replace(link_enforced, true, false) ELSE link_enforced END, old_links, new_links) IS NULL;
    END IF;

    IF old_owner IS NOT NULL THEN
        current_state := CASE WHEN cellshift.is_unfiltered_on_pinned_path(old_owner) THEN 'active' ELSE cellshift.lock_tenant(old_owner) END;
        IF current_state <> 'active' THEN
            old_tenants := ARRAY[old_owner];
            fenced := CASE WHEN current_state <> 'exporting' THEN ARRAY[old_owner, current_state] END;
        END IF;
    ELSIF old_is_dangling THEN
        -- The caller has locked them, unless foreign keys prove that this transaction has removed the ancestor, whose own trigger locks its tenant.
        old_tenants := CASE WHEN cellshift.has_replica_writes() THEN cellshift.lock_exporting_tenants() ELSE cellshift.list_exporting_tenants() END;
    END IF;

    IF new_owner = old_owner THEN
        new_tenants := old_tenants;
    ELSIF new_owner IS NOT NULL THEN
        current_state := CASE WHEN cellshift.is_unfiltered_on_pinned_path(new_owner) THEN 'active' ELSE cellshift.lock_tenant(new_owner) END;
        IF current_state <> 'active' THEN
            new_tenants := ARRAY[new_owner];
            IF current_state <> 'exporting' THEN
                IF fenced IS NOT NULL THEN
                    PERFORM cellshift.raise_refusal(new_owner, current_state);
                END IF;
                fenced := ARRAY[new_owner, current_state];
            END IF;
        END IF;
    ELSIF new_is_dangling THEN
        new_tenants := cellshift.lock_exporting_tenants();
        -- The caller records only a row whose link has no foreign key.
        IF new_tenants <> '{}' AND (old_key IS NULL OR is_reparented) AND cellshift.has_replica_writes() THEN
            PERFORM cellshift.record_awaiting_child(root, new_key);
        END IF;
        IF old_is_dangling IS NOT TRUE AND cellshift.has_departed_tenant(new_tenants) THEN
            INSERT INTO cellshift.pending_orphan VALUES (root, leaf, new_tid);
        ELSIF cellshift.has_import() AND (old_is_dangling IS NOT TRUE OR is_reparented) THEN
            -- A foreign key does not stop a row whose parent is present, and itself waits for an import.
            INSERT INTO cellshift.pending_orphan VALUES (root, leaf, new_tid, false, pg_relation_filenode(leaf));
        END IF;
    END IF;

    FOUND := cellshift.log_row(root, old_tenants, old_key, new_tenants, new_key) IS NULL
        OR cellshift.is_write_delayed(coalesce(new_owner, old_owner)) AND fenced IS NULL AND cellshift.delay_write(coalesce(new_owner, old_owner), root);
    IF old_key IS NULL AND new_links <> '{}' THEN
        -- The row can take children from the tenant to which they had fallen back. That needs no lock: if the
        -- message misses the drain, the insertion is equivalent to one that follows the cutover.
        new_tenants := CASE WHEN has_fallback_descendants THEN cellshift.list_moving_tenants() ELSE new_tenants END;
        FOUND := CASE WHEN new_tenants <> '{}' THEN cellshift.log_new_keys(root, new_tenants, link_columns, link_enforced, new_links) IS NULL END IS NULL;
    END IF;
    RETURN fenced;
END $$;

-- A shared row is logged for every exporting tenant, and takes no lock.
CREATE OR REPLACE FUNCTION cellshift.log_shared_change(root oid, old_key text[], new_key text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tenant_keys text[] := cellshift.list_exporting_tenants();
BEGIN
    FOUND := cellshift.log_row(root, tenant_keys, old_key, tenant_keys, new_key) IS NULL;
END $$;

-- The triggers of a cascaded change run at depth 1, like those of a direct one. Only a WHEN
-- clause sees the difference, so this trigger passes it on to the fence, which fires next.
CREATE OR REPLACE FUNCTION cellshift.mark_nested_change() RETURNS trigger
LANGUAGE plpgsql AS $$
BEGIN
    FOUND := pg_catalog.set_config('cellshift.nested_row', pg_catalog.concat(TG_RELID, OLD.ctid), true) IS NULL;
    RETURN NULL;
END $$;

-- Refuses a change of a fenced row, unless a foreign key's action explains it: the change is
-- nested, and the row that old_row referenced is gone. If that row was fenced as well, its
-- own trigger refuses the statement.
CREATE OR REPLACE FUNCTION cellshift.admit_cascade(fenced text[], leaf oid, operation text, old_tid tid,
    old_row anyelement, new_row anyelement) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    query text;
    is_explained boolean;
BEGIN
    -- A cascade continues along the foreign keys of the ownership rule, whose tables do not set nested_row.
    IF operation <> 'INSERT' AND (current_setting('cellshift.nested_row', true) = concat(leaf, old_tid) OR current_setting('cellshift.has_cascaded', true) = 'on') THEN
        FOR query IN
            SELECT format('SELECT ROW(%1$s) IS NOT NULL AND NOT record_image_eq(ROW(%1$s), ROW(%2$s)) AND NOT EXISTS (SELECT FROM %3$s%4$s AS referenced WHERE %5$s)',
                string_agg(format('($1).%I', child.attname), ', '), string_agg(format('($2).%I', child.attname), ', '),
                CASE WHEN referenced.relkind = 'r' THEN 'ONLY ' END, referenced.oid::regclass,
                string_agg(format('referenced.%I OPERATOR(%s.%s) ($1).%I%s', parent.attname, equality.oprnamespace::regnamespace, equality.oprname,
                    child.attname, ' COLLATE ' || nullif(parent.attcollation, 0)::regcollation::text), ' AND '))
            FROM pg_constraint AS foreign_key
            JOIN pg_class AS referenced ON referenced.oid = foreign_key.confrelid
            CROSS JOIN unnest(foreign_key.conkey, foreign_key.confkey, foreign_key.conpfeqop) AS pair(child_number, parent_number, operator_oid)
            JOIN pg_attribute AS child ON (child.attrelid, child.attnum) = (foreign_key.conrelid, pair.child_number)
            JOIN pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (foreign_key.confrelid, pair.parent_number)
            JOIN pg_operator AS equality ON equality.oid = pair.operator_oid
            WHERE foreign_key.contype = 'f' AND foreign_key.conparentid = 0
                AND foreign_key.conrelid = ANY (leaf || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(leaf)))
                AND CASE operation WHEN 'DELETE' THEN foreign_key.confdeltype = 'c'
                    ELSE foreign_key.confdeltype IN ('n', 'd') OR foreign_key.confupdtype IN ('c', 'n', 'd') END
            GROUP BY foreign_key.oid, referenced.oid, referenced.relkind
        LOOP
            EXECUTE query INTO is_explained USING old_row, new_row;
            IF is_explained THEN
                INSERT INTO cellshift.cascaded_change VALUES (fenced[1]);
                PERFORM set_config('cellshift.has_cascaded', 'on', true);
                RETURN;
            END IF;
        END LOOP;
    END IF;
    PERFORM cellshift.raise_refusal(fenced[1], fenced[2]);
END $$;

-- Runs at commit: a row that still has no parent may belong to a tenant that has left, or name a key that an import claims.
CREATE OR REPLACE FUNCTION cellshift.check_orphan() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    bound jsonb := cellshift.bind_definition(NEW.root);
    row_owner text;
    is_dangling boolean;
    parent_owners text[];
    current_state text;
BEGIN
    DELETE FROM cellshift.pending_orphan WHERE ctid = NEW.ctid;
    IF bound IS NULL OR NOT EXISTS (SELECT FROM pg_class WHERE oid = NEW.leaf) THEN
        RETURN NULL;
    END IF;
    IF NEW.file_node <> pg_relation_filenode(NEW.leaf) THEN
        RAISE EXCEPTION 'table % was rewritten after a row with an absent parent was added, while a tenant is being copied to this cell', NEW.leaf::regclass
            USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', HINT = 'Commit the row first.';
    END IF;
    -- The transaction may have updated the row, or truncated or rewritten the table.
    BEGIN
        NEW.row_tid := currtid2(NEW.leaf::regclass::text, NEW.row_tid);
    EXCEPTION WHEN invalid_parameter_value THEN
        RETURN NULL;
    END;
    IF NEW.needs_parent AND bound ? 'parent_digests' THEN
        EXECUTE format('SELECT NOT EXISTS (SELECT FROM ONLY %s AS cellshift_image WHERE cellshift_image.ctid = $1 AND cellshift.has_deleted_keys(%s))',
            NEW.leaf::regclass, bound ->> 'parent_digests') INTO NEW.needs_parent USING NEW.row_tid;
    END IF;
    FOR evaluation IN 1 .. 2 LOOP
        EXECUTE format('SELECT %s, %s, %s FROM ONLY %s AS cellshift_image WHERE cellshift_image.ctid = $1',
            coalesce(bound ->> 'claimant', bound ->> 'owner'), bound ->> 'is_dangling', coalesce(bound ->> 'parent_owners', 'NULL'), NEW.leaf::regclass)
        INTO row_owner, is_dangling, parent_owners USING NEW.row_tid;
        EXIT WHEN NEW.needs_parent OR (cellshift.check_parent_owners(NEW.root, parent_owners) OR is_dangling) IS NOT TRUE OR evaluation = 2;
        PERFORM cellshift.exclude_claims(NEW.root);
    END LOOP;
    IF row_owner IS NOT NULL THEN
        current_state := cellshift.lock_tenant(row_owner);
        IF current_state NOT IN ('active', 'exporting') THEN
            PERFORM cellshift.raise_refusal(row_owner, current_state);
        END IF;
    ELSIF is_dangling AND NEW.needs_parent THEN
        IF cellshift.is_restricted_worker() THEN
            RAISE object_not_in_prerequisite_state USING MESSAGE = format('a row of %s precedes its parent, or belongs to a tenant that has left, and this worker cannot defer the check to its commit: '
                'run `ALTER SUBSCRIPTION %I SET (run_as_owner = true)`', NEW.root::regclass, (SELECT subname FROM pg_stat_subscription WHERE pid = pg_backend_pid()));
        END IF;
        PERFORM cellshift.raise_refusal('', 'foreign');
    END IF;
    RETURN NULL;
END $$;

DROP TRIGGER IF EXISTS check_orphan ON cellshift.pending_orphan;
CREATE CONSTRAINT TRIGGER check_orphan AFTER INSERT ON cellshift.pending_orphan
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cellshift.check_orphan();
ALTER TABLE cellshift.pending_orphan ENABLE ALWAYS TRIGGER check_orphan;

-- TRUNCATE is refused if it would remove fenced rows. It cannot commit during a freeze,
-- and the mover detects it by the table's new file.
CREATE OR REPLACE FUNCTION cellshift.guard_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    bound jsonb := cellshift.bind_definition(coalesce(pg_partition_root(TG_RELID), TG_RELID));
    tenant_key text;
    current_state text;
    fenced_tenants text[];
BEGIN
    IF bound IS NULL THEN
        RETURN NULL;
    ELSIF bound ? 'is_immutable' THEN
        PERFORM cellshift.raise_immutable(TG_RELID, TG_OP);
    END IF;
    PERFORM setval('cellshift.last_truncation', pg_current_xact_id()::text::bigint);
    FOREACH tenant_key IN ARRAY cellshift.lock_exporting_tenants() LOOP
        current_state := cellshift.get_state(tenant_key);
        IF current_state IN ('stale', 'unconfirmed') THEN
            PERFORM cellshift.raise_refusal(tenant_key, current_state);
        END IF;
    END LOOP;
    fenced_tenants := ARRAY(SELECT tenant FROM cellshift.ownership WHERE CASE WHEN state IN ('sealed', 'importing') THEN NOT cellshift.admit_migration(tenant) END);
    IF fenced_tenants <> '{}' THEN
        EXECUTE format('SELECT %1$s FROM ONLY %2$s AS cellshift_image WHERE %1$s COLLATE "C" = ANY ($1) LIMIT 1',
            bound ->> 'owner', TG_RELID::regclass) INTO tenant_key USING fenced_tenants;
        IF tenant_key IS NOT NULL THEN
            PERFORM cellshift.raise_refusal(tenant_key, cellshift.get_state(tenant_key));
        END IF;
    END IF;
    RETURN NULL;
END $$;
