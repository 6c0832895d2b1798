-- Runs last. Only the installing role may use the schema, except for these functions.
-- The owners of fenced tables are granted their trigger functions separately.

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA cellshift FROM PUBLIC;
GRANT EXECUTE ON FUNCTION cellshift.check_owner, cellshift.is_owned, cellshift.mark_nested_change TO PUBLIC;

-- ALTER DEFAULT PRIVILEGES can have granted the tables to an application's role.
DO $$
DECLARE
    privilege record;
BEGIN
    FOR privilege IN
        SELECT DISTINCT grantee FROM pg_class, aclexplode(relacl) WHERE relnamespace = 'cellshift'::regnamespace AND grantee <> relowner
    LOOP
        EXECUTE format('REVOKE INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER ON ALL TABLES IN SCHEMA cellshift FROM %s',
            CASE privilege.grantee WHEN 0 THEN 'PUBLIC' ELSE privilege.grantee::regrole::text END);
    END LOOP;
END $$;
