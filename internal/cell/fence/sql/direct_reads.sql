-- The cell's role reads parent rows, in the application's writes, as a member of their owner. REASSIGN OWNED ends
-- that, and fires no event trigger. A grant to the role itself survives it. Writes nothing if the privileges are current.
CREATE OR REPLACE FUNCTION cellshift.grant_direct_reads() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    cell_role oid := (SELECT oid FROM pg_roles WHERE rolname = current_user AND starts_with(rolname, 'cellshift_cell_'));
    statement text;
BEGIN
    FOR statement IN
        WITH linked AS MATERIALIZED (
            SELECT oid, relowner, relacl, relnamespace FROM pg_class WHERE cell_role IS NOT NULL AND relkind IN ('r', 'p') AND oid IN (
                SELECT unnest(relation || linked_oids) FROM cellshift.fenced_table,
                    array_cat(ancestors, cellshift.get_array(definition, 'referenced')::oid[]) AS linked_oids WHERE linked_oids <> '{}'))
        SELECT format('GRANT SELECT ON %s TO CURRENT_USER', oid::regclass) FROM linked
        WHERE pg_has_role(relowner, 'USAGE') AND NOT EXISTS (SELECT FROM aclexplode(relacl) WHERE grantee = cell_role AND privilege_type = 'SELECT')
        UNION ALL
        SELECT format('GRANT USAGE ON SCHEMA %s TO CURRENT_USER', oid::regnamespace) FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM linked)
            AND pg_has_role(nspowner, 'USAGE') AND NOT EXISTS (SELECT FROM aclexplode(nspacl) WHERE grantee IN (0, cell_role) AND privilege_type = 'USAGE')
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;
