-- Refuses inserts while a sequence of their table is past the end of the cell's share, where it issues the IDs of another cell.
-- A sequence that the application has set before its share returns to it before an insert draws a value.
-- As with the filter, sessions read the shares as constants in cached plans, whatever their snapshot.

-- Package idrange replaces this function in the transaction that moves a sequence to a new share. The result maps a
-- table's OID to an array with one object per sequence: its OID and name, its share from first_value to last_value,
-- the refused positions from low_value to high_value, granted_value, the end of the last share of any cell, and optionally purged_value, its position at the latest purge.
-- column_number is the table's column that it supplies, and oid_scope the result of get_oid_scope.
DO $$
BEGIN
    IF to_regproc('cellshift.get_share_ends') IS NULL THEN
        CREATE FUNCTION cellshift.get_share_ends() RETURNS jsonb LANGUAGE sql IMMUTABLE AS $sql$SELECT '{}'::pg_catalog.jsonb$sql$;
    END IF;
END $$;

-- Parses one table's array of get_share_ends. Another cell can have any value before start_value. A renamed sequence keeps its share.
CREATE OR REPLACE FUNCTION cellshift.list_table_shares(table_ends jsonb)
RETURNS TABLE (oid oid, is_descending boolean, first_value bigint, last_value bigint, low_value bigint, high_value bigint, granted_value bigint, start_value bigint)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT sequence_oid, is_descending, first_value, last_value, low_value, high_value, granted_value, coalesce(purged_value, first_value)
    FROM jsonb_to_recordset(table_ends) AS share_end(sequence_oid oid, sequence_name text, oid_scope text, is_descending boolean,
        first_value bigint, last_value bigint, low_value bigint, high_value bigint, granted_value bigint, purged_value bigint)
    WHERE CASE WHEN sequence_oid::regclass::text = sequence_name THEN true ELSE oid_scope = cellshift.get_oid_scope() END;
END $$;

-- Like list_table_shares, for the sequences that have replaced those of root's columns, as in a conversion from serial to an identity.
-- Until the next grant, each continues its column's share. It must belong to that column, and have no share of its own.
CREATE OR REPLACE FUNCTION cellshift.list_inherited_shares(root oid)
RETURNS TABLE (oid oid, is_descending boolean, first_value bigint, last_value bigint, start_value bigint, granted_value bigint)
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT owned.objid, is_descending, first_value, last_value, coalesce(purged_value, first_value), granted_value
    FROM jsonb_to_recordset(cellshift.get_share_ends() -> root::text) AS share_end(sequence_oid oid, sequence_name text, oid_scope text, column_number integer,
        is_descending boolean, first_value bigint, last_value bigint, granted_value bigint, purged_value bigint)
    JOIN pg_depend AS owned ON (owned.refclassid, owned.refobjid, owned.refobjsubid, owned.classid) = ('pg_class'::regclass, root, column_number, 'pg_class'::regclass)
    WHERE CASE WHEN sequence_oid::regclass::text <> sequence_name AND (owned.deptype = 'i' OR EXISTS (
            SELECT FROM pg_attrdef JOIN pg_depend AS used ON (used.classid, used.objid) = ('pg_attrdef'::regclass, pg_attrdef.oid)
            WHERE (adrelid, adnum, used.refclassid, used.refobjid) = (root, column_number, 'pg_class'::regclass, owned.objid)))
        THEN oid_scope = cellshift.get_oid_scope()
            AND NOT jsonb_path_query_array(cellshift.get_share_ends(), '$.*.sequence_oid') ? owned.objid::text END;
END $$;

-- Returns {sequence, low_value, high_value} for each sequence of a table, or NULL.
CREATE OR REPLACE FUNCTION cellshift.parse_share_ends(table_ends jsonb) RETURNS bigint[]
LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT array_agg(ARRAY[oid::bigint, low_value, high_value]) FROM cellshift.list_table_shares(table_ends));
END $$;

-- Returns a sequence of share_ends that is at a refused position, or NULL. has_table_privilege is NULL for a dropped one.
CREATE OR REPLACE FUNCTION cellshift.find_exceeded_share(share_ends bigint[]) RETURNS oid
LANGUAGE plpgsql STRICT AS $$
DECLARE
    share_end pg_catalog.int8[];
    last_value pg_catalog.int8;
BEGIN
    FOREACH share_end SLICE 1 IN ARRAY share_ends LOOP
        last_value := CASE WHEN pg_catalog.has_table_privilege(share_end[1]::pg_catalog.oid, 'SELECT') THEN pg_catalog.pg_sequence_last_value(share_end[1]::pg_catalog.oid) END;
        IF last_value OPERATOR(pg_catalog.>=) share_end[2] AND last_value OPERATOR(pg_catalog.<=) share_end[3] THEN
            RETURN share_end[1];
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- ALTER SEQUENCE takes a ShareRowExclusiveLock, and TRUNCATE ... RESTART IDENTITY an AccessExclusiveLock.
CREATE OR REPLACE FUNCTION cellshift.holds_sequence_lock(sequence_oid oid, modes text[]) RETURNS boolean
LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = sequence_oid AND mode = ANY (modes))';

CREATE OR REPLACE FUNCTION cellshift.raise_exceeded_share(sequence_oid oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION 'sequence % is past the end of this cell''s share, so another cell can have its values', sequence_oid::regclass
        USING ERRCODE = 'sequence_generator_limit_exceeded', HINT = 'Repeat the transaction when the controllers have granted a new share. If it creates or restarts the sequence, commit that first. `cellshift cell list` shows their errors.';
END $$;

-- Repeats the check with the current shares, since a sequence jumps before its new share commits. Returns false, or raises the refusal.
CREATE OR REPLACE FUNCTION cellshift.refuse_exceeded_share(root oid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence_oid oid;
    is_beyond_all_shares boolean;
BEGIN
    BEGIN -- The first lock waits for the grant, the second makes the session process invalidations, and the rollback releases both.
        PERFORM cellshift.wait_for_share_grant();
        LOCK TABLE cellshift.sequence_share IN ROW SHARE MODE;
        sequence_oid := cellshift.find_exceeded_share(cellshift.parse_share_ends(cellshift.get_share_ends() -> root::text));
        SELECT CASE WHEN is_descending THEN pg_sequence_last_value(oid) < granted_value ELSE pg_sequence_last_value(oid) > granted_value END
        INTO is_beyond_all_shares FROM cellshift.list_table_shares(cellshift.get_share_ends() -> root::text) WHERE oid = sequence_oid;
        RAISE SQLSTATE 'CS006';
    EXCEPTION WHEN SQLSTATE 'CS006' THEN
        NULL;
    END;
    -- No controller can see this transaction's RESTART before its commit, so a repetition would fail as well. No cell has a share beyond granted_value.
    IF sequence_oid IS NULL OR is_beyond_all_shares AND cellshift.holds_sequence_lock(sequence_oid, '{ShareRowExclusiveLock}') THEN
        RETURN false;
    ELSIF cellshift.holds_sequence_lock(sequence_oid, '{ShareRowExclusiveLock, AccessExclusiveLock}') THEN
        PERFORM setval(to_regclass('cellshift.exceeded_sequence'), sequence_oid::bigint); -- The rollback discards the position, but not this.
    END IF;
    PERFORM cellshift.raise_exceeded_share(sequence_oid);
END $$;

-- The WHEN clause of a trigger function. The planner removes it from that of a table without a share.
CREATE OR REPLACE FUNCTION cellshift.render_share_guard(root oid) RETURNS text
LANGUAGE sql STABLE RETURN format($sql$
        WHEN TG_OP OPERATOR(pg_catalog.=) 'INSERT' AND cellshift.find_exceeded_share(cellshift.parse_share_ends(
            pg_catalog.jsonb_object_field(cellshift.get_share_ends(), %1$L))) IS NOT NULL AND cellshift.refuse_exceeded_share(%1$L) THEN false$sql$, root);

-- The sequences of root that are before their start_value, as after setval to max(id) or a RESTART, with the start of each share's last fifth. The earlier
-- position is lost, but the controllers replace a share when a quarter of it is left, also before each move. So no other cell has a value of that fifth.
-- After the transaction's own TRUNCATE ... RESTART IDENTITY, no row has a value after start_value, so the sequence continues there. CREATE SEQUENCE and RENAME take the same lock.
CREATE OR REPLACE FUNCTION cellshift.list_reset_sequences(root oid) RETURNS TABLE (sequence_oid oid, new_position bigint)
LANGUAGE plpgsql SET quote_all_identifiers = off AS $$
DECLARE
    share record;
    old_position numeric;
BEGIN
    FOR share IN
        SELECT * FROM (
            SELECT oid, is_descending, first_value, last_value, start_value, granted_value FROM cellshift.list_table_shares(cellshift.get_share_ends() -> root::text)
            UNION ALL SELECT * FROM cellshift.list_inherited_shares(root)
        ) AS shares JOIN pg_sequence ON seqrelid = oid
        WHERE is_descending = (seqincrement < 0) AND NOT seqcycle AND least(first_value, last_value) >= seqmin AND greatest(first_value, last_value) <= seqmax
            AND has_table_privilege(oid, 'SELECT') AND has_table_privilege(oid, 'UPDATE')
    LOOP
        EXECUTE format('SELECT last_value FROM %s', share.oid::regclass) INTO old_position;
        IF (share.start_value - old_position) * share.seqincrement > 0 THEN
            sequence_oid := share.oid;
            -- A multiple of the increment keeps the residue.
            new_position := old_position + share.seqincrement * ceil(greatest((share.start_value - old_position) / share.seqincrement + 1,
                CASE WHEN NOT cellshift.holds_sequence_lock(share.oid, '{AccessExclusiveLock}')
                        OR NOT (cellshift.get_share_ends() -> root::text) @> jsonb_build_array(jsonb_build_object('sequence_oid', share.oid, 'sequence_name', share.oid::regclass::text))
                    THEN (share.last_value - (share.last_value::numeric - share.first_value) / 5 - old_position) / share.seqincrement END));
            RETURN NEXT;
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cellshift.advance_reset_sequences(root oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The row triggers do not know an inherited share. A grant's jump ends beyond granted_value, so it is never refused.
    PERFORM cellshift.raise_exceeded_share(oid) FROM cellshift.list_inherited_shares(root) AS share JOIN pg_sequence ON seqrelid = oid,
        cellshift.get_sequence_position(CASE WHEN has_table_privilege(oid, 'SELECT') THEN seqrelid END) AS positions(current_value)
    WHERE is_descending = (seqincrement < 0) AND NOT seqcycle AND current_value <> share.last_value AND current_value BETWEEN SYMMETRIC share.last_value AND granted_value;
    IF EXISTS (SELECT FROM cellshift.list_reset_sequences(root)) THEN
        BEGIN -- Two concurrent calls of setval could issue a value twice. The rollback releases the locks, and does not undo setval.
            PERFORM cellshift.lock_shares();
            LOCK TABLE cellshift.sequence_share IN ROW SHARE MODE;
            PERFORM setval(sequence_oid, new_position, false) FROM cellshift.list_reset_sequences(root); -- is_called would change the session's currval.
            RAISE SQLSTATE 'CS006';
        EXCEPTION WHEN SQLSTATE 'CS006' THEN
            NULL;
        END;
    END IF;
END $$;

-- False if advance_reset_sequences has nothing to do. It runs no query. With the writer's search_path, each change of that would parse all shares again.
CREATE OR REPLACE FUNCTION cellshift.may_have_reset_sequence(root oid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    table_ends jsonb := cellshift.get_share_ends() -> root::text;
    share jsonb;
    sequence_oid oid;
    distance numeric;
BEGIN
    FOR share_index IN 0 .. coalesce(jsonb_array_length(table_ends), 0) - 1 LOOP
        share := table_ends -> share_index;
        sequence_oid := (share ->> 'sequence_oid')::oid;
        -- It is also NULL after a RESTART.
        distance := CASE WHEN sequence_oid::regclass::text = share ->> 'sequence_name' AND has_table_privilege(sequence_oid, 'SELECT')
            THEN pg_sequence_last_value(sequence_oid) - coalesce(share -> 'purged_value', share -> 'first_value')::numeric END;
        IF (CASE WHEN (share -> 'is_descending')::boolean THEN distance <= 0 ELSE distance >= 0 END) IS NOT TRUE THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

-- Runs before each INSERT or COPY into a table with a sequence, and so before its defaults. A mover's inserts use none, and must not lock the sequence.
CREATE OR REPLACE FUNCTION cellshift.guard_sequences() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    root pg_catalog.oid := coalesce(pg_catalog.pg_partition_root(TG_RELID)::pg_catalog.oid, TG_RELID);
BEGIN
    IF (CASE WHEN pg_catalog.current_setting('cellshift.mover', true) OPERATOR(pg_catalog.=) 'on' THEN false ELSE cellshift.may_have_reset_sequence(root) END) THEN
        PERFORM cellshift.advance_reset_sequences(root);
    END IF;
    RETURN NULL;
END $$;

-- True if a column of the table is an identity, or has a default that names another relation, as nextval does.
CREATE OR REPLACE FUNCTION cellshift.has_sequence_column(table_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attidentity <> '' AND NOT attisdropped) OR EXISTS (
        SELECT FROM pg_attrdef, LATERAL (SELECT refobjid FROM pg_depend
            WHERE (classid, objid, refclassid) = ('pg_attrdef'::regclass, pg_attrdef.oid, 'pg_class'::regclass) OFFSET 0) AS used
        WHERE adrelid = table_oid AND refobjid <> table_oid);
END $$;
