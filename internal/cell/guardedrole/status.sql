-- Follows scope.sql, and returns a Status for each guarded role, and for each other role that can log in and reach a tenant's rows.
-- A view with security_invoker needs the privileges on its tables too.
, exposed AS MATERIALIZED (
    SELECT oid FROM relation WHERE oid IN (TABLE tenant_relation) AND NOT EXISTS (
        SELECT FROM pg_options_to_table(reloptions) WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::boolean END)),
access AS NOT MATERIALIZED (
    SELECT pg_roles.oid AS role_oid, exposed.oid::regclass AS relation FROM pg_roles, exposed
    WHERE has_any_column_privilege(pg_roles.oid, exposed.oid, 'SELECT, UPDATE') OR has_table_privilege(pg_roles.oid, exposed.oid, 'DELETE'))
SELECT login.rolname, coalesce(obstacle, ''), coalesce(is_member AND default_name = restricted_name, false),
    ARRAY(SELECT relation::text FROM access WHERE is_guarded AND role_oid = restricted_oid ORDER BY 1)
FROM login JOIN pg_roles AS attribute USING (oid)
WHERE login.rolname = ANY ($1::name[]) OR CASE WHEN rolcanlogin AND NOT rolsuper AND login.rolname <> session_user AND NOT starts_with(login.rolname, '@cell_prefix@')
    AND has_database_privilege(login.oid, current_database(), 'CONNECT') THEN EXISTS (
        SELECT FROM pg_roles AS assumed WHERE CASE WHEN pg_has_role(login.oid, assumed.oid, 'MEMBER') THEN EXISTS (SELECT FROM access WHERE role_oid = assumed.oid) END) END
ORDER BY 1
