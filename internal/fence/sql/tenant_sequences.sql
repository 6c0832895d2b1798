-- A tenant's own sequences. nextval passes no fence, so a statement that was admitted before the seal could repeat a value of the new owner.

CREATE OR REPLACE FUNCTION cellshift.get_sequence_limit(quoted_name text) RETURNS bigint
LANGUAGE sql STABLE RETURN (SELECT CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END FROM pg_sequence WHERE seqrelid = to_regclass(quoted_name));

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
        -- ALTER SEQUENCE gives the sequence new storage. That drops the sessions' cached values, and makes a rollback undo setval.
        IF to_regnamespace('cellshift_admin') IS NOT NULL AND NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = sequence_name::regclass) THEN
            PERFORM cellshift_admin.execute_as_owner(sequence_name::regclass, 'LOCK SEQUENCE');
        ELSE
            EXECUTE format('ALTER SEQUENCE %s CACHE %s', sequence_name::regclass, (SELECT seqcache FROM pg_sequence WHERE seqrelid = sequence_name::regclass));
        END IF;
        RETURN QUERY EXECUTE format('INSERT INTO cellshift.exhausted_sequence SELECT $1, $2, $3, last_value, is_called FROM %s RETURNING *', sequence_name::regclass)
            USING tenant_key, sequence_name, held_attempt;
        PERFORM setval(sequence_name::regclass, cellshift.get_sequence_limit(sequence_name));
    END LOOP;
END $$;

-- Part of the transaction that undoes a seal. No rollback undoes this setval, so a repetition skips a sequence that is no longer exhausted.
CREATE OR REPLACE FUNCTION cellshift.restore_sequences(tenant_key text, sealed_attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM setval(seqrelid, last_value, is_called) FROM cellshift.exhausted_sequence JOIN pg_sequence ON seqrelid = to_regclass(quoted_name)
    WHERE CASE WHEN tenant = tenant_key AND attempt = sealed_attempt THEN seqcycle OR pg_sequence_last_value(to_regclass(quoted_name)) = cellshift.get_sequence_limit(quoted_name) END;
    DELETE FROM cellshift.exhausted_sequence WHERE tenant = tenant_key;
END $$;
