-- The roofline: every row trigger fires, and runs no expression. It fences nothing. See journal/fence-session-memory.md.
DO $$
DECLARE
    function_name regproc;
BEGIN
    FOR function_name IN SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('cellshift') AND proname ~ '^fence_[0-9]+$' LOOP
        EXECUTE format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS %L', function_name, 'BEGIN RETURN NEW; END');
    END LOOP;
END $$
