-- The tables on which hide_unowned has forced row security, and the application is not known to have done so too.
DO $$
BEGIN
    IF to_regclass('cellshift.forced_table') IS NULL THEN
        CREATE TABLE cellshift.forced_table (
            relation regclass PRIMARY KEY,
            -- The table has got a policy of the application while no event trigger could have seen its FORCE.
            is_ambiguous boolean NOT NULL DEFAULT false
        );
        -- Earlier releases kept no record. An isolated database, which has no fenced table yet, has its template's policies without the records.
        INSERT INTO cellshift.forced_table
        SELECT polrelid, NOT bool_and(starts_with(polname, 'cellshift_')) FROM pg_policy JOIN pg_class ON pg_class.oid = polrelid AND relforcerowsecurity
        GROUP BY polrelid
        HAVING bool_or(polname = 'cellshift_allow_all') AND (bool_and(starts_with(polname, 'cellshift_')) OR EXISTS (TABLE cellshift.fenced_table));
    END IF;
END $$;
