-- Refuses inserts while a sequence of their table is past the end of the cell's share, where it issues the IDs of another cell.
-- As with the filter, sessions read the shares as constants in cached plans, whatever their snapshot.

-- Package idrange replaces this function in the transaction that moves a sequence to a new share. The result maps a
-- table's OID to an array with one object per sequence: its OID and name, and the refused positions from low_value to high_value.
DO $$
BEGIN
    IF to_regproc('cellshift.get_share_ends') IS NULL THEN
        CREATE FUNCTION cellshift.get_share_ends() RETURNS jsonb LANGUAGE sql IMMUTABLE AS $sql$SELECT '{}'::pg_catalog.jsonb$sql$;
    END IF;
END $$;

-- Returns {sequence, low_value, high_value} for each sequence of a table, or NULL. The comparison of names omits the OIDs of a restored dump.
CREATE OR REPLACE FUNCTION cellshift.parse_share_ends(table_ends jsonb) RETURNS bigint[]
LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
    RETURN (SELECT array_agg(ARRAY[sequence_oid::bigint, low_value, high_value])
        FROM jsonb_to_recordset(table_ends) AS share_end(sequence_oid oid, sequence_name text, low_value bigint, high_value bigint)
        WHERE sequence_oid::regclass::text = sequence_name);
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

-- Repeats the check with the current shares, since a sequence jumps before its new share commits. Returns false, or raises the refusal.
CREATE OR REPLACE FUNCTION cellshift.refuse_exceeded_share(root oid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence_oid oid;
BEGIN
    BEGIN -- The first lock waits for the grant, the second makes the session process invalidations, and the rollback releases both.
        PERFORM cellshift.wait_for_share_grant();
        LOCK TABLE cellshift.sequence_share IN ROW SHARE MODE;
        sequence_oid := cellshift.find_exceeded_share(cellshift.parse_share_ends(cellshift.get_share_ends() -> root::text));
        RAISE SQLSTATE 'CS006';
    EXCEPTION WHEN SQLSTATE 'CS006' THEN
        NULL;
    END;
    -- No controller can see this transaction's RESTART before its commit, so a repetition would fail as well.
    IF sequence_oid IS NULL OR EXISTS (
        SELECT FROM pg_sequence WHERE seqrelid = sequence_oid AND CASE WHEN age(xmin) <= 0 THEN pg_xact_status(cellshift.widen_xid(xmin)) = 'in progress' END) THEN
        RETURN false;
    END IF;
    RAISE EXCEPTION 'sequence % is past the end of this cell''s share, so another cell can have its values', sequence_oid::regclass
        USING ERRCODE = 'sequence_generator_limit_exceeded', HINT = 'Repeat the transaction when the controllers have granted a new share. `cellshift cell list` shows their errors.';
END $$;

-- The WHEN clause of a trigger function. The planner removes it from that of a table without a share.
CREATE OR REPLACE FUNCTION cellshift.render_share_guard(root oid) RETURNS text
LANGUAGE sql STABLE RETURN format($sql$
        WHEN TG_OP OPERATOR(pg_catalog.=) 'INSERT' AND cellshift.find_exceeded_share(cellshift.parse_share_ends(
            pg_catalog.jsonb_object_field(cellshift.get_share_ends(), %1$L))) IS NOT NULL AND cellshift.refuse_exceeded_share(%1$L) THEN false$sql$, root);
