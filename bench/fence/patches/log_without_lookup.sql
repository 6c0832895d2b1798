-- The writer's side of a rejected design: a neighbour logs the key of a row with a parent, and a mover would look its tenant up.
-- It refuses no write to an old copy. See journal/fence-session-memory.md.
DO $$
DECLARE
    function_oid oid;
BEGIN
    FOR function_oid IN SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('cellshift') AND starts_with(proname, 'accept_write_') AND strpos(prosrc, 'find_owner') > 0 LOOP
        EXECUTE regexp_replace(pg_get_functiondef(function_oid), '(?n)ELSE cellshift.admit_write_\w+\((''\d+''), cellshift.find_owner.*', $sql$
            ELSE pg_catalog.current_setting('cellshift.checked_tenant', true) <> '2'
                AND (TG_OP <> 'UPDATE' OR old_column_1 = new_column_1 AND old_column_2 = new_column_2)
                AND pg_catalog.pg_logical_emit_message(true, 'cellshift/' || \1, pg_catalog.int8send(COALESCE(new_column_1, old_column_1))) IS NOT NULL$sql$);
    END LOOP;
END $$
