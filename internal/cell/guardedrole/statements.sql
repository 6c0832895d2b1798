-- Follows scope.sql, and returns the statements that the cell lacks, in their order.
, mirrored AS MATERIALIZED (
    SELECT * FROM login WHERE is_guarded OR restricted_oid IN (SELECT refobjid FROM pg_shdepend WHERE dbid = (TABLE cell_database))),
-- Row security would apply other policies to the restricted role, and return other rows without an error.
granted_object(object, column_list, is_allowed, acl, privileges) AS MATERIALIZED (
    SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE ' ELSE 'TABLE ' END || oid::regclass::text, column_list,
        NOT relrowsecurity AND oid NOT IN (TABLE tenant_relation), acl,
        CASE relkind WHEN 'S' THEN '{SELECT, UPDATE, USAGE}' ELSE '{SELECT, INSERT, UPDATE, DELETE, TRUNCATE}' END::text[]
    FROM relation, LATERAL (
        SELECT '', coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
        UNION ALL SELECT format(' (%I)', attname), attacl FROM pg_attribute WHERE attrelid = relation.oid AND attacl IS NOT NULL AND NOT attisdropped) AS part(column_list, acl)
    UNION ALL
    SELECT 'SCHEMA ' || oid::regnamespace::text, '', true, coalesce(nspacl, acldefault('n', nspowner)), '{USAGE}' FROM pg_namespace
    WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('cellshift', 'cellshift_admin', 'information_schema')
    UNION ALL
    SELECT 'ROUTINE ' || oid::regprocedure::text, '', true, proacl, '{EXECUTE}' FROM pg_proc
    WHERE oid >= 16384 AND proacl IS NOT NULL AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('cellshift', 'cellshift_admin'))),
entry AS MATERIALIZED (
    SELECT object, privilege_type || column_list AS privilege, is_allowed, grantee FROM granted_object, aclexplode(acl) WHERE privilege_type = ANY (privileges)
    UNION ALL
    SELECT object, privilege, is_allowed, grantee FROM granted_object JOIN (VALUES
        ('pg_read_all_data'::regrole, 'SELECT'), ('pg_write_all_data', 'INSERT'), ('pg_write_all_data', 'UPDATE'), ('pg_write_all_data', 'DELETE'),
        ('pg_read_all_data', 'USAGE'), ('pg_write_all_data', 'USAGE')) AS implied(grantee, privilege)
        ON privilege = ANY (privileges) AND column_list = '' AND (privilege = 'USAGE') = starts_with(object, 'SCHEMA ')),
-- A guarded role inherits from its restricted role, which therefore must not count as a source of privileges.
expected AS (
    SELECT object, privilege, restricted_name FROM entry, mirrored
    WHERE is_allowed AND CASE WHEN grantee <> 0 AND grantee NOT IN (SELECT oid FROM restricted_role) THEN pg_has_role(mirrored.oid, grantee, 'USAGE') END
        AND (object, privilege) NOT IN (SELECT object, privilege FROM entry WHERE grantee = 0)),
actual AS (SELECT object, privilege, rolname::text AS restricted_name FROM entry JOIN restricted_role ON restricted_role.oid = grantee)
SELECT statement FROM (
    SELECT 1, format('CREATE ROLE %I', restricted_name) FROM mirrored WHERE restricted_oid IS NULL
    UNION ALL
    SELECT 2, format('GRANT %I TO %I', restricted_name, rolname) FROM mirrored WHERE is_guarded AND NOT is_member
    UNION ALL
    SELECT 3, format('REVOKE %s ON %s FROM %I', string_agg(privilege, ', ' ORDER BY privilege), object, restricted_name)
    FROM (TABLE actual EXCEPT TABLE expected) AS excess GROUP BY object, restricted_name
    UNION ALL
    SELECT 4, format('GRANT %s ON %s TO %I', string_agg(privilege, ', ' ORDER BY privilege), object, restricted_name)
    FROM (TABLE expected EXCEPT TABLE actual) AS missing GROUP BY object, restricted_name
    UNION ALL
    SELECT 5, format('ALTER ROLE %I IN DATABASE %I ', rolname, current_database()) || CASE WHEN is_guarded THEN format('SET role = %L', restricted_name) ELSE 'RESET role' END
    FROM login WHERE default_name IS DISTINCT FROM CASE WHEN is_guarded THEN restricted_name END
) AS change(step, statement) ORDER BY step, statement
