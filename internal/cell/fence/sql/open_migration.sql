-- True if this session belongs to the open migration, or the tenant's owner repeats its write for a deleted global row. It may then change the tenant's fenced copy. The change
-- voids the copy's verification. The row lock makes the end of the migration wait for this transaction.
CREATE OR REPLACE FUNCTION cellshift.admit_migration(tenant_key text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    -- The digests of the tenants that this transaction has recorded. A rollback discards a digest together with its record.
    recorded_digests text := current_setting('cellshift.migrated_tenants', true);
    digest text := encode(sha256(convert_to(tenant_key, 'SQL_ASCII')), 'hex');
    is_migration boolean;
BEGIN
    PERFORM FROM cellshift.open_migration WHERE id = current_setting('cellshift.migration', true) FOR SHARE;
    is_migration := FOUND;
    IF NOT is_migration AND NOT cellshift.admit_repeated_write(tenant_key) THEN
        RETURN false;
    END IF;
    -- A mover can delete the record of any other transaction before this one commits.
    IF (strpos(recorded_digests, digest) > 0) IS NOT TRUE THEN
        INSERT INTO cellshift.cascaded_change VALUES (tenant_key);
        INSERT INTO cellshift.migrated_copy (tenant) SELECT tenant_key WHERE is_migration;
        PERFORM set_config('cellshift.migrated_tenants', concat(recorded_digests, digest), true);
    END IF;
    RETURN true;
END $$;

-- An UPDATE that changes a row's partition fires the triggers of a DELETE and an INSERT, of which the filter can accept one. Only the statistics
-- show both. They also count the session's other writes of about the last second, so this can be true without such an UPDATE.
-- pg_partman empties a default partition by DELETE and INSERT, which change no row's tenant.
CREATE OR REPLACE FUNCTION cellshift.may_have_changed_partitions(root oid) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    call_stack text;
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    RETURN (call_stack !~ '\mpartition_data_(time|id)\(' OR call_stack ~* '\m(update|merge)\M') AND (NOT current_setting('track_counts')::boolean OR (
        SELECT bool_or(pg_stat_get_xact_tuples_inserted(relid) > 0) AND bool_or(pg_stat_get_xact_tuples_deleted(relid) > 0) FROM pg_partition_tree(root)));
END $$;

-- Refuses an UPDATE, of a migration or a global deletion's trigger, that gives a row to a fenced copy, or takes one from it. The tenant's owner lacks the
-- former, so a mover would delete it, and the latter would be on two cells.
CREATE OR REPLACE FUNCTION cellshift.refuse_migrated_transfer(root regclass, old_owner text, old_is_dangling boolean, new_owner text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text := (SELECT min(owner) FROM unnest(ARRAY[old_owner, new_owner]) AS owner WHERE cellshift.get_state(owner) IN ('sealed', 'importing'));
BEGIN
    -- Under foreign keys, a row has an absent parent only while ON UPDATE CASCADE follows that parent's new key.
    IF tenant_key IS NULL OR old_is_dangling AND (SELECT definition ? 'has_enforced_ancestors' FROM cellshift.fenced_table WHERE relation = root) THEN
        RETURN;
    ELSIF cellshift.get_writer_scope() IS NOT NULL THEN
        PERFORM cellshift.raise_refusal(tenant_key, cellshift.get_state(tenant_key));
    END IF;
    RAISE EXCEPTION 'this migration changes the tenant of a row of table % from % to %, but this cell has only a copy of tenant %',
        root, coalesce(old_owner, 'none'), coalesce(new_owner, 'none'), tenant_key USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the migration when the cell has no copy of that tenant. Rows that are to become the tenant''s must be on the cell that owns it. '
            || 'In a partitioned table, any change of partition, or a DELETE beside an INSERT, counts as such a change.';
END $$;

-- ATTACH PARTITION fires no row trigger, so the rows of a new partition count as a migration's write to every copy on the cell.
CREATE OR REPLACE FUNCTION cellshift.record_attached_rows(partitions oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO cellshift.migrated_copy (tenant) SELECT tenant FROM cellshift.ownership WHERE state IN ('sealed', 'importing')
        AND EXISTS (SELECT FROM unnest(partitions) AS attached(oid), pg_partition_tree(attached.oid) WHERE pg_relation_size(relid) > 0);
END $$;

-- A cell can have an old copy and no event triggers if an earlier release has waived them, or a superuser has dropped them.
-- A table then accepts any tenant's rows until it is registered. If root is such a table, this
-- records a write to every old copy, so that its deletion or repair preserves the rows that the owner lacks.
CREATE OR REPLACE FUNCTION cellshift.record_unfenced_table(root oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cellshift.has_event_triggers() AND NOT EXISTS (SELECT FROM cellshift.fenced_table WHERE relation = root) THEN
        INSERT INTO cellshift.migrated_copy (tenant) SELECT tenant FROM cellshift.ownership WHERE state IN ('sealed', 'importing') AND has_departed;
    END IF;
END $$;
