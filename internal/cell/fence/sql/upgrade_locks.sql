-- Takes the locks of an upgrade before its statements do, which take them in another order than the writers and so starve under load.
-- A relation whose lock times out is held by a writer that waits for an earlier one, so the next pass takes it first.
DO $$
DECLARE
    relations oid[] := ARRAY(SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('cellshift') AND relkind IN ('r', 'v'));
    relation regclass;
BEGIN
    PERFORM set_config('cellshift.is_installing', 'on', true);
    FOR remaining_pass_count IN REVERSE 19..0 LOOP
        BEGIN
            FOREACH relation IN ARRAY relations LOOP
                -- LOCK of a view would lock the catalogs that it reads.
                EXECUTE format(CASE WHEN (SELECT relkind = 'v' FROM pg_class WHERE oid = relation) THEN 'ALTER VIEW %s RESET (check_option)' ELSE 'LOCK %s' END, relation);
            END LOOP;
            RETURN;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            IF remaining_pass_count = 0 OR relation = relations[1] THEN
                RAISE;
            END IF;
            relations := relation::oid || array_remove(relations, relation::oid);
        END;
        PERFORM pg_sleep(0.1);
    END LOOP;
END $$;
