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

-- The highest ID that a remap may shift. It is below base_value if IDs of earlier shares have raised that. NULL stands for base_value.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.sequence_share'::regclass AND attname = 'remap_base_value') THEN
        ALTER TABLE cellshift.sequence_share ADD remap_base_value bigint;
    END IF;
END $$;

-- The columns that each share supplies, as values of columnKey. A new sequence of such a column continues the share.
CREATE TABLE IF NOT EXISTS cellshift.sequence_column (
    column_key text PRIMARY KEY,
    sequence_name text NOT NULL
);

CREATE TABLE IF NOT EXISTS cellshift.sequence_setting (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    format_version integer NOT NULL DEFAULT 1,
    cell_index integer NOT NULL
);

-- allowed_sequence_jumps of the tenancy file, as patterns of LIKE.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.sequence_setting'::regclass AND attname = 'allowed_jumps') THEN
        ALTER TABLE cellshift.sequence_setting ADD allowed_jumps text[] NOT NULL DEFAULT '{}';
    END IF;
END $$;

-- Each sequence's position at the latest purge. The purged tenant has values up to it, which max(id) no longer shows.
CREATE TABLE IF NOT EXISTS cellshift.purged_position (
    sequence_name text PRIMARY KEY,
    purged_value bigint NOT NULL
);

-- One row per sequence whose MINVALUE, MAXVALUE and START Cellshift has replaced. A regclass follows a renaming, and is dumped as a name.
-- A declared limit is NULL if it is that of the sequence's type, so that it follows ALTER SEQUENCE ... AS bigint.
CREATE TABLE IF NOT EXISTS cellshift.sequence_limit (
    relation regclass PRIMARY KEY,
    declared_min bigint,
    declared_max bigint,
    declared_start bigint NOT NULL,
    applied_min bigint NOT NULL,
    applied_max bigint NOT NULL,
    applied_start bigint NOT NULL,
    -- The most values that were drawn between two polls, if that is more than these limits allow. See DemandMeter.
    demand bigint NOT NULL DEFAULT 0,
    -- True if no range is left to replace these limits.
    is_exhausted boolean NOT NULL DEFAULT false,
    -- The sequence's name when it got its latest share, or '' before its first.
    granted_name text NOT NULL DEFAULT ''
);

-- The values that each sequence has issued before the latest changes of its limits. A sign-up can insert such a value after the change.
CREATE TABLE IF NOT EXISTS cellshift.issued_range (
    relation regclass NOT NULL,
    first_value bigint NOT NULL,
    last_value bigint NOT NULL,
    PRIMARY KEY (relation, first_value)
);

-- Each table's number of columns and its sequences before the current statement. The catalogs do not show whether a statement has added a column, or only changed it.
CREATE TABLE IF NOT EXISTS cellshift.table_column_count (
    relation regclass PRIMARY KEY,
    column_count smallint NOT NULL,
    -- The sequences whose ranges take the table's existing IDs into account.
    sequences regclass[] NOT NULL,
    is_tenant_table boolean NOT NULL,
    -- The number of columns before the transaction that has written this row.
    old_column_count smallint NOT NULL,
    transaction_id xid8 NOT NULL
);

-- Each sequence with the options that the application has declared. An option that differs from the applied one is a new declaration.
CREATE OR REPLACE VIEW cellshift.declared_sequence AS
SELECT seqrelid, seqincrement, seqcache, seqcycle, seqmin, seqmax, seqstart, type_min, type_max, min_value, max_value,
    least(greatest(CASE WHEN seqstart = applied_start THEN declared_start ELSE seqstart END, min_value), max_value) AS start_value,
    relation IS NOT NULL AS is_limited, coalesce((seqmin, seqmax) = (applied_min, applied_max), false) AS has_applied_limits
FROM pg_sequence LEFT JOIN cellshift.sequence_limit ON relation = seqrelid,
LATERAL (SELECT CASE seqtypid WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 ELSE 9223372036854775807 END) AS upper_bound(type_max),
LATERAL (SELECT -type_max - 1) AS lower_bound(type_min),
LATERAL (SELECT CASE WHEN seqmin = applied_min THEN greatest(declared_min, type_min) ELSE seqmin END,
    CASE WHEN seqmax = applied_max THEN least(declared_max, type_max) ELSE seqmax END) AS declared(min_value, max_value);

-- The oldest transaction that has used each sequence, and so excludes ALTER SEQUENCE. A prepared one has no pid.
CREATE OR REPLACE FUNCTION cellshift.list_sequence_users() RETURNS TABLE (relation oid, pid integer, age_seconds float8)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT DISTINCT ON (relation) relation, pid, CASE WHEN pid IS NULL THEN 86400 ELSE coalesce(date_part('epoch', clock_timestamp() - xact_start), 0) END
    FROM pg_locks JOIN pg_sequence ON seqrelid = relation LEFT JOIN pg_stat_activity USING (pid)
    WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND granted AND mode <> 'AccessShareLock'
        AND pid IS DISTINCT FROM pg_backend_pid() ORDER BY 1, 3 DESC
$$;

-- ALTER SEQUENCE blocks nextval until the commit, discards the values that sessions have cached, and makes a rollback undo setval.
CREATE OR REPLACE FUNCTION cellshift.alter_sequence(sequence_oid regclass, options text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('cellshift.is_installing', 'on', true);
    PERFORM cellshift.execute_without_event_triggers(CASE
        WHEN to_regnamespace('cellshift_admin') IS NULL OR (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = sequence_oid)
        THEN format('ALTER SEQUENCE %s %s', sequence_oid, options)
        ELSE format('SELECT cellshift_admin.execute_as_owner(%L, %L)', sequence_oid, options) END);
    PERFORM set_config('cellshift.is_installing', '', true);
END
$$;

-- Records the sequence's current options as applied ones, and the arguments as its declared ones.
CREATE OR REPLACE FUNCTION cellshift.record_declared_limits(sequence_oid regclass, min_value bigint, max_value bigint, start_value bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
#variable_conflict use_variable
DECLARE
    old_granted_name text;
BEGIN
    DELETE FROM cellshift.sequence_limit WHERE relation = sequence_oid RETURNING granted_name INTO old_granted_name;
    INSERT INTO cellshift.sequence_limit SELECT seqrelid, nullif(min_value, type_min), nullif(max_value, type_max), start_value, seqmin, seqmax, seqstart, 0, false, coalesce(old_granted_name, '')
    FROM cellshift.declared_sequence WHERE seqrelid = sequence_oid;
END
$$;

-- Limits a sequence to the values from first_value to last_value. It keeps its position if restart_value is NULL.
CREATE OR REPLACE FUNCTION cellshift.set_sequence_limits(sequence_oid regclass, first_value bigint, last_value bigint, start_value bigint, restart_value bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    declared record;
BEGIN
    SELECT * INTO STRICT declared FROM cellshift.declared_sequence WHERE seqrelid = sequence_oid;
    PERFORM cellshift.alter_sequence(sequence_oid, concat('MINVALUE ', greatest(least(first_value, last_value), declared.min_value),
        ' MAXVALUE ', least(greatest(first_value, last_value), declared.max_value),
        ' START ', least(greatest(start_value, declared.min_value), declared.max_value), ' RESTART ' || restart_value::text));
    PERFORM cellshift.record_declared_limits(sequence_oid, declared.min_value, declared.max_value, declared.start_value);
END
$$;

CREATE OR REPLACE FUNCTION cellshift.restore_declared_limits(sequence_oid regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cellshift.set_sequence_limits(sequence_oid, min_value, max_value, start_value, NULL) FROM cellshift.declared_sequence WHERE seqrelid = sequence_oid;
    DELETE FROM cellshift.sequence_limit WHERE relation = sequence_oid;
    DELETE FROM cellshift.sequence_column WHERE to_regclass(sequence_name) = sequence_oid;
END
$$;

-- Each share with the first value that the cell may still issue.
CREATE OR REPLACE VIEW cellshift.usable_share AS
SELECT sequence_name, is_descending, holder, first_value, last_value, base_value, is_ordered,
    CASE WHEN purged_value BETWEEN SYMMETRIC first_value AND last_value AND purged_value <> last_value THEN purged_value + CASE WHEN is_descending THEN -1 ELSE 1 END
        WHEN purged_value = last_value THEN last_value ELSE first_value END AS first_usable_value
FROM cellshift.sequence_share LEFT JOIN cellshift.purged_position USING (sequence_name);

-- Records the values of the applied limits up to old_position, and keeps the sequence's latest eight ranges.
CREATE OR REPLACE FUNCTION cellshift.record_issued_range(sequence_oid regclass, old_position bigint) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO cellshift.issued_range SELECT seqrelid, seqstart, old_position FROM cellshift.declared_sequence
    WHERE seqrelid = sequence_oid AND has_applied_limits AND (old_position::numeric - seqstart) * seqincrement >= 0
    ON CONFLICT (relation, first_value) DO UPDATE SET last_value = excluded.last_value;
    DELETE FROM cellshift.issued_range WHERE relation = sequence_oid AND first_value IN (
        SELECT first_value FROM cellshift.issued_range JOIN pg_sequence ON seqrelid = relation WHERE relation = sequence_oid ORDER BY first_value::numeric * seqincrement DESC OFFSET 8);
$$;

-- Limits a sequence to the values from first_value to last_value, and advances a position that is before them.
CREATE OR REPLACE FUNCTION cellshift.advance_sequence(sequence_oid regclass, first_value bigint, last_value bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    step numeric;
    old_position numeric;
    first_position numeric;
    needs_jump boolean;
BEGIN
    PERFORM cellshift.alter_sequence(sequence_oid, 'CACHE ' || seqcache::text) FROM pg_sequence WHERE seqrelid = sequence_oid;
    EXECUTE format('SELECT last_value, seqincrement FROM %s, pg_sequence WHERE seqrelid = $1', sequence_oid) INTO old_position, step USING sequence_oid;
    needs_jump := (first_value - old_position) * step > 0;
    -- A multiple of the increment keeps the residue, and the blocks that clients derive from an increment above 1.
    first_position := old_position + step * (floor((first_value - old_position)::numeric(40, 20) / step) + 1);
    IF (first_position + step - last_value) * step > 0 OR (old_position - last_value) * step > 0 THEN
        RAISE EXCEPTION 'sequence % has used up its share, which ends at %', sequence_oid, last_value USING ERRCODE = 'sequence_generator_limit_exceeded';
    END IF;
    PERFORM cellshift.record_issued_range(sequence_oid, old_position::bigint);
    PERFORM cellshift.set_sequence_limits(sequence_oid, first_value, last_value, (first_position + step)::bigint, CASE WHEN needs_jump THEN first_position END::bigint);
    PERFORM setval(sequence_oid, first_position::bigint) WHERE needs_jump; -- pg_sequence_last_value is NULL without is_called.
END
$$;

-- Makes the stored share the sequence's limits. The caller holds the share lock.
CREATE OR REPLACE FUNCTION cellshift.apply_share(quoted_name text) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cellshift.advance_sequence(seqrelid, first_usable_value, last_value) FROM cellshift.usable_share, pg_sequence
    WHERE sequence_name = quoted_name AND seqrelid = quoted_name::regclass AND is_descending = (seqincrement < 0)
$$;

-- Raises the sequence's lower limit above issued_value, unless it has left that range. The caller holds the share lock.
CREATE OR REPLACE FUNCTION cellshift.exclude_values(sequence_oid regclass, issued_value bigint) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cellshift.advance_sequence(seqrelid, issued_value + sign(seqincrement)::integer, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)
    FROM pg_sequence WHERE seqrelid = sequence_oid AND issued_value BETWEEN seqmin AND seqmax
$$;

-- Runs scripts, each of which alters one sequence, until one fails or max_duration has elapsed, and returns the number that have succeeded.
-- The caller holds the share lock, and repeats a failed script directly, which reports its error. A lock timeout can appear as query_canceled.
CREATE OR REPLACE FUNCTION cellshift.run_limit_changes(scripts text[], max_duration interval) RETURNS integer
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '5ms' AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + max_duration;
    applied_count integer := 0;
BEGIN
    WHILE applied_count < cardinality(scripts) AND clock_timestamp() < deadline LOOP
        BEGIN
            EXECUTE scripts[applied_count + 1];
        EXCEPTION WHEN query_canceled OR OTHERS THEN
            EXIT;
        END;
        applied_count := applied_count + 1;
    END LOOP;
    RETURN applied_count;
END
$$;

-- The columns that each sequence supplies. OWNED BY alone does not make a sequence the source of a column's values.
-- It is read once for each partition, so OFFSET 0 keeps the planner from scanning the dependencies of all defaults.
CREATE OR REPLACE VIEW cellshift.supplied_column(sequence_oid, table_oid, column_number, expression, dependency_xmin) AS
SELECT objid, attrelid, attnum::integer, NULL::text, dependency_xmin FROM pg_attribute, LATERAL (
    SELECT objid, pg_depend.xmin AS dependency_xmin FROM pg_depend JOIN pg_sequence ON seqrelid = objid
    WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum AND deptype = 'i' OFFSET 0) AS dependency
WHERE attidentity <> ''
UNION ALL
SELECT refobjid, adrelid, adnum::integer, pg_get_expr(adbin, 0), dependency_xmin FROM pg_attrdef, LATERAL (
    SELECT refobjid, pg_depend.xmin AS dependency_xmin FROM pg_depend JOIN pg_sequence ON seqrelid = refobjid
    WHERE classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid AND refclassid = 'pg_class'::regclass OFFSET 0) AS dependency;

-- The tables whose sequences get ranges.
CREATE OR REPLACE FUNCTION cellshift.is_tenant_table(table_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regclass('cellshift.fenced_table') IS NULL THEN
        RETURN false; -- The cell has no fence of a current format.
    END IF;
    RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_oid AND (SELECT pronamespace FROM pg_proc WHERE oid = tgfoid) = 'cellshift'::regnamespace)
        AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation IN (table_oid, pg_partition_root(table_oid)) AND definition ?| '{is_local, is_guess}');
END
$$;

-- The sequences that must not issue the values of a table's columns: its own, and those of the tenants' tables of which it is a partition or a child.
-- is_new_link is true if the current transaction has stored the default or the identity, or has attached the table.
CREATE OR REPLACE FUNCTION cellshift.list_table_sequences(member_oid oid)
RETURNS TABLE (sequence_oid oid, table_oid oid, column_number integer, expression text, member_column_number integer, is_new_link boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE ancestor(ancestor_oid, is_attached_now) AS (
        SELECT member_oid, false
        UNION SELECT inhparent, is_attached_now OR age(pg_inherits.xmin) <= 0 FROM ancestor JOIN pg_inherits ON inhrelid = ancestor_oid WHERE cellshift.is_tenant_table(inhparent))
    SELECT supplied.sequence_oid, supplied.table_oid, supplied.column_number, supplied.expression, (
        SELECT own.attnum::integer FROM pg_attribute AS inherited JOIN pg_attribute AS own USING (attname)
        WHERE (inherited.attrelid, inherited.attnum, own.attrelid) = (ancestor_oid, supplied.column_number, member_oid)), is_attached_now OR age(dependency_xmin) <= 0
    FROM ancestor, LATERAL (SELECT * FROM cellshift.supplied_column WHERE supplied_column.table_oid = ancestor_oid OFFSET 0) AS supplied;
END
$$;

-- Returns relations with their partitions and children.
CREATE OR REPLACE FUNCTION cellshift.list_member_tables(relations oid[]) RETURNS oid[]
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE member(oid) AS (SELECT unnest(relations) UNION SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = member.oid)
    SELECT ARRAY(SELECT oid FROM member JOIN pg_class USING (oid) WHERE relkind IN ('r', 'p'))
$$;

-- Updates cellshift.table_column_count for relations, with their partitions and children. has_values is true if their new columns can have values already.
CREATE OR REPLACE FUNCTION cellshift.record_column_counts(relations oid[], has_values boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    member_oids oid[] := cellshift.list_member_tables(relations);
BEGIN
    INSERT INTO cellshift.table_column_count
    SELECT oid, relnatts, current_sequences, has_tenants, CASE WHEN has_values THEN relnatts WHEN transaction_id = pg_current_xact_id() THEN old_column_count
        ELSE coalesce(column_count, 0) END, pg_current_xact_id()
    FROM pg_class LEFT JOIN cellshift.table_column_count ON relation = oid, cellshift.is_tenant_table(oid) AS has_tenants,
    LATERAL (SELECT coalesce(array_agg(DISTINCT sequence_oid::regclass), '{}') FROM cellshift.list_table_sequences(oid)
        WHERE has_tenants OR sequence_oid::regclass = ANY (sequences)
            OR sequence_oid IN (SELECT limited.relation FROM cellshift.sequence_limit AS limited) AND (has_values OR cellshift.is_new_column(oid, member_column_number))) AS supplying(current_sequences)
    WHERE oid = ANY (member_oids) AND (column_count = relnatts AND sequences = current_sequences AND is_tenant_table = has_tenants) IS NOT TRUE
    ON CONFLICT (relation) DO UPDATE SET (column_count, sequences, is_tenant_table, old_column_count, transaction_id)
        = (excluded.column_count, excluded.sequences, excluded.is_tenant_table, excluded.old_column_count, excluded.transaction_id);
END
$$;

-- Makes cellshift.table_column_count current after DDL that the event triggers have not seen.
CREATE OR REPLACE FUNCTION cellshift.reconcile_column_counts() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cellshift.table_column_count WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation);
    SELECT cellshift.record_column_counts(array_agg(oid), true) FROM pg_class LEFT JOIN cellshift.table_column_count ON relation = oid
    WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace::regnamespace::text NOT IN ('cellshift', 'cellshift_admin')
        AND (column_count IS DISTINCT FROM relnatts OR CASE WHEN NOT is_tenant_table THEN cellshift.is_tenant_table(oid) END) HAVING count(*) > 0;
$$;

-- True if no cell can have a value in the column: the current statement has created it, or the current transaction has and has not written the table.
CREATE OR REPLACE FUNCTION cellshift.is_new_column(table_oid oid, column_number integer) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT current_setting('cellshift.command_tag', true) IN ('CREATE TABLE', 'CREATE SCHEMA') IS TRUE OR EXISTS (
        SELECT FROM cellshift.table_column_count AS counts WHERE counts.relation = table_oid AND (column_number > column_count
            OR column_number > old_column_count AND transaction_id = pg_current_xact_id()
                AND NOT EXISTS (SELECT FROM pg_locks WHERE pg_locks.relation = table_oid AND pid = pg_backend_pid() AND mode = 'RowExclusiveLock')))
$$;

-- Returns this cell's range of a sequence without a share, in steps from its first value. The cells' ranges are disjoint,
-- and lie in the first 1/32 of total_step_count. The first eight cells get half of that. There is no row if the range would be empty.
CREATE OR REPLACE FUNCTION cellshift.find_initial_range(total_step_count numeric, increment bigint) RETURNS TABLE (first_step numeric, end_step numeric)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT first_step, first_step + range_size
    FROM (SELECT cell_index % 256 FROM cellshift.sequence_setting) AS setting(cell_index),
    LATERAL floor(least(total_step_count / 512, 16777216.0 / abs(increment))) AS large_size,
    LATERAL floor(least(total_step_count / 512 / 31, large_size)) AS small_size,
    LATERAL (SELECT CASE WHEN cell_index < 8 THEN large_size ELSE small_size END, least(cell_index, 8) * large_size + greatest(cell_index - 8, 0) * small_size) AS own(range_size, first_step)
    WHERE range_size > 1
$$;

-- The event trigger lets only errors of class 40 fail a statement.
CREATE OR REPLACE FUNCTION cellshift.refuse_sequence(sequence_oid regclass, column_name text, cause text, remedy text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE EXCEPTION 'sequence % could give column % a value that another cell holds: %. %', sequence_oid, column_name, cause, remedy
        USING ERRCODE = 'transaction_integrity_constraint_violation';
END
$$;

-- Gives limits to a sequence that has none, in the transaction of a migration. column_prefixes has the start of the columnKey of each column that it supplies,
-- and max_values the magnitudes that those can hold. No cell knows the others' IDs, so the migration must declare a bound for them if the sequence
-- begins to supply old_column, which can have values. That applies to first_column, the sequence's first use, too if the sequence has been called or set.
CREATE OR REPLACE FUNCTION cellshift.limit_new_sequence(sequence_oid regclass, column_prefixes text[], max_values numeric[], old_column text, first_column text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    highest_id numeric := substring(current_setting('cellshift.highest_id', true) FROM '^-?[0-9]{1,19}$');
    declared record;
    share record;
    next_value numeric;
    first_value numeric;
    last_range_value numeric;
BEGIN
    SELECT *, sign(seqincrement)::integer AS direction INTO STRICT declared FROM cellshift.declared_sequence WHERE seqrelid = sequence_oid;
    EXECUTE format('SELECT last_value::numeric + is_called::integer * $1 FROM %s', sequence_oid) INTO next_value USING declared.seqincrement;

    -- A sequence that replaces another continues its share. The limits of a restored one are those of some cell's share.
    SELECT *, (CASE WHEN is_descending THEN declared.seqmax < base_value ELSE declared.seqmin > base_value END) AS has_share_limits INTO share FROM cellshift.usable_share
    WHERE NOT declared.is_limited AND is_descending = (declared.direction < 0) AND last_value BETWEEN declared.type_min AND declared.type_max
        AND (next_value = declared.seqstart AND sequence_name = sequence_oid::text
            OR sequence_name IN (SELECT sequence_name FROM cellshift.sequence_column, unnest(column_prefixes) AS prefix WHERE starts_with(column_key, prefix)))
    ORDER BY last_value::numeric * declared.direction DESC LIMIT 1;
    IF share.has_share_limits OR share.last_value BETWEEN declared.seqmin AND declared.seqmax THEN
        PERFORM cellshift.record_declared_limits(sequence_oid, nullif(declared.direction, -1), nullif(declared.direction, 1), declared.direction) WHERE share.has_share_limits;
        -- The old position is lost. A share is replaced when a quarter of it is left, also before each move, so no other cell has a value of its last fifth.
        first_value := declared.seqstart + declared.seqincrement * ceil(greatest((share.first_usable_value::numeric - declared.seqstart) / declared.seqincrement,
            (share.last_value - (share.last_value::numeric - share.first_value) / 5 - declared.seqstart) / declared.seqincrement));
        PERFORM cellshift.set_sequence_limits(sequence_oid, share.first_usable_value, share.last_value, first_value::bigint, first_value::bigint);
        RETURN;
    END IF;

    first_value := declared.seqstart;
    old_column := coalesce(old_column, CASE WHEN next_value <> first_value THEN first_column END);
    IF old_column IS NULL AND next_value <> first_value THEN
        RETURN; -- It is exhausted, or has a share of format version 5.
    ELSIF old_column IS NOT NULL THEN
        PERFORM cellshift.refuse_sequence(sequence_oid, old_column, 'cellshift.highest_id is not set to an integer',
            'Run `SET cellshift.highest_id = N` before this statement, or run the migration with PGOPTIONS="-c cellshift.highest_id=N". '
            'N must be equal on all cells, and at least the highest number that this column has on any of them. The sequence then needs no setval.') WHERE highest_id IS NULL;
        first_value := first_value + declared.seqincrement * greatest(floor((highest_id - first_value)::numeric(40, 20) / declared.seqincrement) + 1, 0);
        IF declared.is_limited THEN
            PERFORM cellshift.refuse_sequence(sequence_oid, old_column, format('its range on this cell begins at %s, and cellshift.highest_id is %s', declared.seqstart, highest_id),
                'Use a new sequence that starts after that value, or set it to 0 if this sequence has issued all values of the column.') WHERE first_value <> declared.seqstart;
            RETURN;
        END IF;
        PERFORM cellshift.refuse_sequence(sequence_oid, old_column, format('its next value is %s, but cellshift.highest_id is only %s', next_value, highest_id),
            'Raise that setting.') WHERE (next_value - first_value) * declared.direction > 0;
        -- An undeclared integer column can hold copies of the existing values.
        max_values := max_values || CASE WHEN first_value <> declared.seqstart THEN 2147483647::numeric END;
    END IF;

    SELECT first_value + declared.seqincrement * first_step, first_value + declared.seqincrement * end_step - declared.direction INTO first_value, last_range_value
    FROM cellshift.find_initial_range((least(greatest(declared.seqmin::numeric * declared.direction, declared.seqmax::numeric * declared.direction),
        (SELECT min(max_value) FROM unnest(max_values) AS max_value WHERE max_value >= abs(first_value))) * declared.direction - first_value) / declared.seqincrement, declared.seqincrement);
    IF FOUND THEN
        PERFORM cellshift.set_sequence_limits(sequence_oid, first_value::bigint, last_range_value::bigint, first_value::bigint, first_value::bigint);
    ELSIF old_column IS NOT NULL THEN
        PERFORM cellshift.refuse_sequence(sequence_oid, old_column, format('too few values follow cellshift.highest_id, %s, to give each cell a range', highest_id),
            'Widen the column, its default or the sequence. To let a bigint column pass the range of integer, set it to 2147483647.');
    END IF;
END
$$;

-- A migration creates the same sequence on every cell, and rows arrive before a controller has granted shares. relations has the migration's tables and sequences.
CREATE OR REPLACE FUNCTION cellshift.offset_sequences(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET quote_all_identifiers = off AS $$
DECLARE
    candidate record;
    dependent_limits numeric[];
BEGIN
    FOR candidate IN
        WITH fenced_table AS (
            SELECT oid FROM unnest(cellshift.list_member_tables(relations)) AS oid WHERE cellshift.is_tenant_table(oid)
        ), sequence_use(sequence_oid, table_oid, column_number, expression, member_oid, member_column_number, is_new_use) AS (
            -- A use is new whichever statement has brought the sequence and the tenants' rows together. A change of a column's type only stores its default again.
            SELECT sequence_oid, table_oid, column_number, expression, oid, member_column_number,
                (is_new_link OR is_tenant_table IS FALSE) AND (sequence_oid::regclass = ANY (sequences)) IS NOT TRUE
            FROM fenced_table LEFT JOIN cellshift.table_column_count ON relation = oid, cellshift.list_table_sequences(oid)
            UNION ALL
            -- Only a rewrite passes both a table and its new sequences.
            SELECT pg_class.oid, NULL, NULL, NULL, NULL, NULL, false FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
            WHERE pg_class.oid = ANY (relations) AND relkind = 'S' AND (EXISTS (TABLE fenced_table) OR (
                SELECT rule ->> 'kind' FROM cellshift.installation, jsonb_array_elements(sequence_rules) WITH ORDINALITY AS entry(rule, ordinality)
                WHERE concat(nspname, chr(1), relname) ~ (rule ->> 'expression') ORDER BY ordinality LIMIT 1) = 'key')
        )
        SELECT seqrelid, is_limited, array_agg(column_name || ' ') AS column_prefixes, array_agg(table_oid) AS table_oids, array_agg(attname) AS column_names,
            array_agg(least(CASE atttypid WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 END,
                CASE WHEN expression !~ '^nextval\([^()]*\)$' THEN 2147483647 END)::numeric) AS max_values,
            min(CASE WHEN NOT is_new_use THEN NULL WHEN NOT cellshift.is_new_column(member_oid, member_column_number) THEN column_name END) AS old_column,
            min(column_name) FILTER (WHERE is_new_use) AS new_column
        FROM sequence_use JOIN cellshift.declared_sequence ON seqrelid = sequence_oid AND NOT seqcycle AND (is_new_use OR NOT is_limited)
        LEFT JOIN pg_attribute ON (attrelid, attnum) = (table_oid, column_number),
        LATERAL (SELECT table_oid::regclass::text || '.' || quote_ident(attname)) AS names(column_name)
        WHERE EXISTS (TABLE cellshift.sequence_setting) GROUP BY seqrelid, is_limited
    LOOP
        CONTINUE WHEN candidate.is_limited AND candidate.old_column IS NULL;
        dependent_limits := ARRAY(SELECT max_value FROM (@dependents@) AS dependent WHERE max_value IS NOT NULL AND NOT EXISTS (
            SELECT FROM cellshift.sequence_setting WHERE (pg_identify_object('pg_class'::regclass, candidate.seqrelid, 0)).identity LIKE ANY (allowed_jumps)));
        PERFORM cellshift.limit_new_sequence(candidate.seqrelid, candidate.column_prefixes, candidate.max_values || dependent_limits, candidate.old_column, CASE WHEN NOT EXISTS (
            SELECT FROM cellshift.table_column_count JOIN cellshift.fenced_table USING (relation) WHERE candidate.seqrelid::regclass = ANY (sequences)) THEN candidate.new_column END);
    END LOOP;
    PERFORM cellshift.record_column_counts(relations, current_setting('cellshift.command_tag', true) IN ('CREATE TABLE AS', 'SELECT INTO'))
    WHERE current_setting('cellshift.command_tag', true) <> 'table_rewrite';
END
$$;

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

-- The triggers of format version 5 compare a sequence's position with this function's copy of the shares, until they are replaced.
SELECT cellshift.execute_without_event_triggers($sql$
    CREATE OR REPLACE FUNCTION cellshift.get_share_ends() RETURNS jsonb LANGUAGE sql IMMUTABLE AS 'SELECT ''{}''::pg_catalog.jsonb'$sql$)
WHERE to_regproc('cellshift.get_share_ends') IS NOT NULL;
-- Format versions up to 4 have not recorded their purges.
INSERT INTO cellshift.purged_position
SELECT DISTINCT ON (sequence_name) sequence_name, cellshift.get_sequence_position(to_regclass(sequence_name)) FROM cellshift.sequence_share
WHERE to_regclass(sequence_name) IS NOT NULL AND NOT EXISTS (TABLE cellshift.purged_position) AND NOT EXISTS (TABLE cellshift.sequence_limit);
DROP FUNCTION IF EXISTS cellshift.wait_for_share_grant, cellshift.lock_shares, cellshift.record_purged_positions, cellshift.define_share_ends, cellshift.get_oid_scope;
DROP FUNCTION IF EXISTS cellshift.offset_new_sequences CASCADE; -- With its event trigger. cellshift.update_fence replaces both.
DROP SEQUENCE IF EXISTS cellshift.exceeded_sequence;
DROP TABLE IF EXISTS cellshift.stale_sequence_cache;

-- The digest of this file, by which a later release replaces the functions.
COMMENT ON FUNCTION cellshift.offset_sequences IS '@digest@';
REVOKE ALL ON FUNCTION @functions@ FROM PUBLIC;
