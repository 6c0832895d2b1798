-- pg_dump locks and reads every table, so a role that could dump the database must be able to read this schema.
-- The schema holds keys and rows of tenants, so only a role that can read every row of every fenced table may.

-- The privilege to execute this function records that grant_readers has made a role's grants, and may revoke them.
CREATE OR REPLACE FUNCTION cellshift.mark_reader() RETURNS boolean LANGUAGE sql RETURN true;

-- Only a role's own privileges count. Its members then gain and lose access to the tables and to this schema together.
CREATE OR REPLACE FUNCTION cellshift.list_readers() RETURNS oid[]
LANGUAGE sql STABLE AS $$
    WITH fenced AS MATERIALIZED (SELECT pg_class.* FROM pg_class WHERE relkind IN ('r', 'p')
        AND oid IN (SELECT relation FROM cellshift.fenced_table UNION SELECT relation::oid FROM cellshift.global_table))
    SELECT ARRAY(
        SELECT grantee FROM fenced, aclexplode(coalesce(relacl, acldefault('r', relowner)))
        WHERE privilege_type = 'SELECT' AND grantee NOT IN (0, (SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift'))
            AND (NOT relrowsecurity OR grantee = relowner AND NOT relforcerowsecurity) AND has_schema_privilege(grantee, relnamespace, 'USAGE')
        GROUP BY grantee HAVING count(DISTINCT fenced.oid) = (SELECT count(*) FROM fenced))
$$;

-- Writes nothing if the privileges are current.
CREATE OR REPLACE FUNCTION cellshift.grant_readers() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    readers oid[] := cellshift.list_readers();
    reader regrole;
BEGIN
    FOR reader IN
        SELECT grantee FROM pg_proc, aclexplode(proacl)
        WHERE oid = 'cellshift.mark_reader'::regproc AND grantee NOT IN (0, proowner) AND grantee <> ALL (readers)
    LOOP
        EXECUTE format('REVOKE SELECT ON ALL TABLES IN SCHEMA cellshift FROM %1$s; REVOKE SELECT ON ALL SEQUENCES IN SCHEMA cellshift FROM %1$s;
            REVOKE ALL ON FUNCTION cellshift.mark_reader FROM %1$s', reader);
    END LOOP;
    FOR reader IN
        SELECT DISTINCT grantee FROM unnest(readers) AS grantee, pg_class
        WHERE relnamespace = 'cellshift'::regnamespace AND relkind IN ('r', 'S') AND NOT has_table_privilege(grantee, oid, 'SELECT')
    LOOP
        EXECUTE format('GRANT SELECT ON ALL TABLES IN SCHEMA cellshift TO %1$s; GRANT SELECT ON ALL SEQUENCES IN SCHEMA cellshift TO %1$s;
            GRANT EXECUTE ON FUNCTION cellshift.mark_reader TO %1$s', reader);
    END LOOP;
END $$;
