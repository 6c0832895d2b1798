-- Moves the positions of a tenant's sequences: see ../../tenant_sequences.sql.

-- ALTER SEQUENCE gives the sequence new storage. That drops the sessions' cached values, and makes a rollback undo setval.
CREATE OR REPLACE FUNCTION cellshift.lock_sequence(sequence_oid regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF to_regnamespace('cellshift_admin') IS NOT NULL AND NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = sequence_oid) THEN
        PERFORM cellshift_admin.execute_as_owner(sequence_oid, 'LOCK SEQUENCE');
    ELSE
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', sequence_oid, (SELECT seqcache FROM pg_sequence WHERE seqrelid = sequence_oid));
    END IF;
END $$;

-- Saves the positions of a sealed tenant's sequences, and sets each to its last value. It waits for the transactions that have called nextval.
CREATE OR REPLACE FUNCTION cellshift.exhaust_sequences(tenant_key text, held_attempt bigint, quoted_names text[]) RETURNS SETOF cellshift.exhausted_sequence
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
    sequence_name text;
BEGIN
    PERFORM cellshift.require_status(status, status.state = 'sealed' AND status.sealed_attempt = held_attempt);
    DELETE FROM cellshift.exhausted_sequence WHERE tenant = tenant_key;
    FOREACH sequence_name IN ARRAY quoted_names LOOP
        PERFORM cellshift.lock_sequence(sequence_name::regclass);
        RETURN QUERY EXECUTE format('INSERT INTO cellshift.exhausted_sequence SELECT $1, $2, $3, last_value, is_called FROM %s RETURNING *', sequence_name::regclass)
            USING tenant_key, sequence_name, held_attempt;
        PERFORM setval(sequence_name::regclass, cellshift.get_sequence_limit(sequence_name));
    END LOOP;
END $$;

-- Saves the source's position of a sequence on the target. The sequence stays exhausted until the activation, since the attempt can still fail.
CREATE OR REPLACE FUNCTION cellshift.save_sequence_position(saved cellshift.exhausted_sequence) RETURNS void
LANGUAGE sql AS $$
    INSERT INTO cellshift.exhausted_sequence SELECT saved.*
    ON CONFLICT (tenant, quoted_name) DO UPDATE SET attempt = excluded.attempt, last_value = excluded.last_value, is_called = excluded.is_called;
    SELECT setval(saved.quoted_name::regclass, cellshift.get_sequence_limit(saved.quoted_name));
$$;
