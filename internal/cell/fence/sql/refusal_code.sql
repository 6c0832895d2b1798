-- An application's exception handler can discard a refusal, and its client then takes the write for committed. The rollback of the
-- handler's subtransaction also discards everything that could fail the commit, so the refusal itself must pass the handler.

-- The source of each of the application's procedural routines in call_stack. The stack's text depends on lc_messages, so this matches
-- only names, and can yield further routines. A DO block is part of the client's query, of an SQL function, or of a statement that the stack quotes.
CREATE OR REPLACE FUNCTION cellshift.list_calling_routines(call_stack text) RETURNS TABLE (source text, is_plpgsql boolean)
LANGUAGE plpgsql AS $$
DECLARE
    statements text := concat(current_query(), E'\n', call_stack);
    routine record;
BEGIN
    FOR routine IN
        SELECT prosrc COLLATE "default", lanname FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
        WHERE pg_proc.oid >= 16384 AND (lanispl OR lanname = 'sql') AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('cellshift', 'cellshift_admin'))
            AND (strpos(call_stack, quote_ident(proname) || '(') > 0 OR strpos(call_stack, proname || '"') > 0 OR strpos(call_stack, proname || '(') > 0)
    LOOP
        IF routine.lanname = 'sql' THEN
            statements := concat(statements, E'\n', routine.prosrc);
        ELSE
            RETURN QUERY SELECT routine.prosrc, routine.lanname = 'plpgsql';
        END IF;
    END LOOP;
    -- The letter of an escape such as \n would join the following keyword.
    statements := concat(statements, E'\n', regexp_replace(statements, E'\\\\([nrtf]|x0?[9acdACD]|0?1[1245]|u?000[9acdACD])', ' ', 'g'));
    IF strpos(call_stack, 'inline_code_block') > 0 THEN
        RETURN QUERY SELECT statements, true;
    END IF;
    IF statements ~* E'\\mdo\\M' AND statements ~* E'\\mlanguage\\W+pl(?!pgsql)' THEN
        RETURN QUERY SELECT statements, false;
    END IF;
END $$;

-- The SQLSTATE of an error after which the transaction must be repeated: 40001, or P0004 (assert_failure), which WHEN OTHERS does not catch,
-- if a caller may catch 40001. The error must have SCHEMA = 'cellshift', by which a router restores 40001. If a caller may catch P0004 too, this ends the session.
CREATE OR REPLACE FUNCTION cellshift.select_refusal_code() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    call_stack text;
    catches_serialization_failure boolean;
    catches_assert_failure boolean;
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    IF call_stack !~ E'(?n)^(?!.*cellshift\\.).' THEN
        RETURN '40001'; -- Every line is the fence's own.
    END IF;
    SELECT bool_or(catches_all OR source ~* E'\\mexception\\M.*\\mwhen\\M.*\\m(others|serialization_failure|transaction_rollback|4000[01])\\M'),
        bool_or(catches_all OR source ~* E'\\mexception\\M.*\\mwhen\\M.*\\m(assert_failure|P000[04]|plpgsql_error)\\M')
    INTO catches_serialization_failure, catches_assert_failure
    FROM cellshift.list_calling_routines(call_stack), LATERAL (SELECT NOT is_plpgsql AND source ~ E'\\m(try|catch|eval|pcall|suppress)\\M') AS other_language(catches_all);
    IF catches_serialization_failure IS NOT TRUE THEN
        RETURN '40001';
    ELSIF catches_assert_failure THEN
        PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(1);
    END IF;
    RETURN 'P0004';
END $$;
