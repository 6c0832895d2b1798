-- One row per sequence of which this cell has a share. holder names the cell, database and
-- timeline that the share was granted to; on any other, the share is replaced.
CREATE TABLE IF NOT EXISTS cellshift.sequence_share (
    sequence_name text NOT NULL,
    is_descending boolean NOT NULL,
    holder text NOT NULL,
    first_value bigint NOT NULL,
    last_value bigint NOT NULL,
    -- No share of any cell lies between the sequence's start and base_value.
    base_value bigint NOT NULL,
    is_ordered boolean NOT NULL DEFAULT false,
    PRIMARY KEY (sequence_name, is_descending)
);

CREATE TABLE IF NOT EXISTS cellshift.sequence_setting (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    format_version integer NOT NULL DEFAULT 1,
    cell_index integer NOT NULL
);

-- The sequences that have jumped without their lock, so that sessions can have cached values of an earlier range.
-- A row applies while the sequence has this filenode: ALTER SEQUENCE changes it, which discards those values.
CREATE TABLE IF NOT EXISTS cellshift.stale_sequence_cache (
    sequence_name text PRIMARY KEY,
    filenode oid NOT NULL
);
-- An earlier release has not recorded its jumps.
INSERT INTO cellshift.stale_sequence_cache
SELECT sequence_name, pg_relation_filenode(seqrelid) FROM cellshift.sequence_share JOIN pg_sequence ON seqrelid = to_regclass(sequence_name)
WHERE seqcache > 1 ON CONFLICT DO NOTHING;

-- Each sequence's position at the latest purge. The purged tenant has values up to it, which max(id) no longer shows.
CREATE TABLE IF NOT EXISTS cellshift.purged_position (
    sequence_name text PRIMARY KEY,
    purged_value bigint NOT NULL
);

-- The OID of a sequence that has exceeded its share in a transaction whose rollback has undone that, or 0.
CREATE SEQUENCE IF NOT EXISTS cellshift.exceeded_sequence MINVALUE 0;

-- A migration creates the same sequence on every cell, and rows arrive before a controller
-- has granted shares. Until then, each cell issues from its own 1/256 of the range below the shares.
CREATE OR REPLACE FUNCTION cellshift.offset_sequences(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    candidate record;
    is_unused boolean;
BEGIN
    FOR candidate IN
        WITH fenced_table AS (
            SELECT DISTINCT t.tgrelid AS oid
            FROM unnest(relations) relation JOIN pg_trigger t ON t.tgrelid = relation
            JOIN pg_proc p ON p.oid = t.tgfoid AND p.pronamespace = 'cellshift'::regnamespace
            WHERE NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = t.tgrelid AND definition ?| '{is_local, is_guess}')
        ), used_sequence AS (
            SELECT d.objid AS oid FROM fenced_table t
            JOIN pg_depend d ON d.refclassid = 'pg_class'::regclass AND d.refobjid = t.oid AND d.classid = 'pg_class'::regclass
            WHERE d.deptype = 'i' -- OWNED BY alone does not make a sequence the source of a column's values.
            UNION
            SELECT d.refobjid FROM fenced_table t
            JOIN pg_attrdef a ON a.adrelid = t.oid
            JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = a.oid AND d.refclassid = 'pg_class'::regclass
        )
        SELECT s.seqrelid::regclass AS name, s.seqstart, s.seqincrement,
               CASE WHEN s.seqincrement > 0 THEN s.seqmax::numeric - s.seqstart ELSE s.seqstart::numeric - s.seqmin END AS value_count,
               setting.cell_index % 256 AS cell_index
        FROM used_sequence u JOIN pg_sequence s ON s.seqrelid = u.oid, cellshift.sequence_setting setting
        WHERE NOT s.seqcycle AND setting.cell_index % 256 > 0
    LOOP
        EXECUTE format('SELECT NOT is_called AND last_value = $1 FROM %s', candidate.name) INTO is_unused USING candidate.seqstart;
        IF is_unused THEN
            PERFORM setval(candidate.name, (candidate.seqstart + candidate.seqincrement * candidate.cell_index
                * floor(least(candidate.value_count / 32, 4294967296) / 256 / abs(candidate.seqincrement)))::bigint, false);
        END IF;
    END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION cellshift.offset_new_sequences() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cellshift.offset_sequences(ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass));
END
$$;

CREATE OR REPLACE FUNCTION cellshift.wait_for_share_grant() RETURNS void
LANGUAGE sql AS 'SELECT pg_catalog.pg_advisory_xact_lock_shared(@lock_key@)';

CREATE OR REPLACE FUNCTION cellshift.lock_shares() RETURNS void
LANGUAGE sql AS 'SELECT pg_catalog.pg_advisory_xact_lock(@lock_key@)';

-- Unlike pg_sequence_last_value, this is not NULL after a RESTART, or a setval without is_called.
CREATE OR REPLACE FUNCTION cellshift.get_sequence_position(sequence_oid regclass, OUT last_value bigint)
LANGUAGE plpgsql STRICT AS $$
BEGIN
    last_value := pg_catalog.pg_sequence_last_value(sequence_oid);
    IF last_value IS NULL THEN
        EXECUTE pg_catalog.format('SELECT last_value FROM %s', sequence_oid) INTO last_value;
    END IF;
END
$$;

-- Changes when the database is restored from a dump, after which a stored OID can name any other relation.
CREATE OR REPLACE FUNCTION cellshift.get_oid_scope() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (pg_control_system()).system_identifier || '/' || to_regclass('cellshift.sequence_share')::oid;
END
$$;

-- Replaces the fence's get_share_ends, unless it is current. It adds each purged_value that is in its share. The caller holds the share lock.
CREATE OR REPLACE FUNCTION cellshift.define_share_ends(share_ends jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    source text := format('SELECT %L::pg_catalog.jsonb', (
        SELECT COALESCE(jsonb_object_agg(key, (
            SELECT jsonb_agg(share_end || COALESCE((
                SELECT jsonb_build_object('purged_value', purged_value) FROM cellshift.purged_position WHERE sequence_name = share_end ->> 'sequence_name'
                    AND purged_value BETWEEN SYMMETRIC (share_end -> 'first_value')::bigint AND (share_end -> 'last_value')::bigint), '{}'))
            FROM jsonb_array_elements(value) AS share_end)), '{}') FROM jsonb_each(share_ends)));
BEGIN
    IF (SELECT prosrc <> source FROM pg_proc WHERE oid = to_regproc('cellshift.get_share_ends')) THEN
        PERFORM cellshift.execute_without_event_triggers(format('CREATE OR REPLACE FUNCTION cellshift.get_share_ends() RETURNS jsonb LANGUAGE sql IMMUTABLE AS %L', source));
    END IF;
END
$$;

-- A sequence that was reset, renamed or dropped has lost its position. No move has taken a value from the share's last fifth, so its start is recorded instead.
CREATE OR REPLACE FUNCTION cellshift.record_purged_positions() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cellshift.lock_shares();
    INSERT INTO cellshift.purged_position
    SELECT DISTINCT ON (sequence_name) sequence_name, CASE WHEN current_value BETWEEN SYMMETRIC start_value AND last_value THEN current_value
        WHEN start_value BETWEEN SYMMETRIC reset_value AND last_value THEN start_value ELSE reset_value END
    FROM cellshift.sequence_share LEFT JOIN cellshift.purged_position USING (sequence_name)
    LEFT JOIN pg_sequence ON seqrelid = to_regclass(sequence_name),
    LATERAL (SELECT cellshift.get_sequence_position(seqrelid), (last_value - (last_value::numeric - first_value) / 5)::bigint,
        CASE WHEN purged_value BETWEEN SYMMETRIC first_value AND last_value THEN purged_value ELSE first_value END) AS positions(current_value, reset_value, start_value)
    ORDER BY sequence_name, is_descending = COALESCE(seqincrement < 0, false) DESC -- A name has two shares if its sequence has changed direction.
    ON CONFLICT (sequence_name) DO UPDATE SET purged_value = excluded.purged_value;
    PERFORM cellshift.define_share_ends(cellshift.get_share_ends());
END
$$;
-- An earlier release has not recorded its purges.
SELECT cellshift.record_purged_positions()
WHERE EXISTS (SELECT FROM cellshift.sequence_share) AND NOT EXISTS (SELECT FROM cellshift.purged_position) AND to_regproc('cellshift.get_share_ends') IS NOT NULL;

-- The digest of this file, by which a later release replaces the functions.
COMMENT ON FUNCTION cellshift.offset_sequences IS '@digest@';
REVOKE ALL ON FUNCTION cellshift.offset_sequences, cellshift.offset_new_sequences, cellshift.wait_for_share_grant, cellshift.lock_shares,
    cellshift.get_sequence_position, cellshift.record_purged_positions, cellshift.define_share_ends, cellshift.get_oid_scope FROM PUBLIC;

-- Event triggers fire in name order, and this one must follow the one that fences a new table.
DO $$
BEGIN
    IF to_regnamespace('cellshift_admin') IS NOT NULL THEN
        RETURN;
    END IF;
    CREATE EVENT TRIGGER cellshift_zz_offset_new_sequences ON ddl_command_end
        WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE') EXECUTE FUNCTION cellshift.offset_new_sequences();
EXCEPTION WHEN duplicate_object OR insufficient_privilege THEN
    -- cellshift_admin.handle_ddl does the same. Without either, a new sequence starts at the same value on every cell until it has a share.
    NULL;
END
$$;
