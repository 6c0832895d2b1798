-- The common table expressions of this package's queries. They read only the system catalogs, because a superuser runs their result.
-- $1 has the guarded roles, $2 the tables without tenants, and $3 the tenants' own sequences.
WITH RECURSIVE
cell_database AS (SELECT oid FROM pg_database WHERE datname = current_database()),
restricted_role AS (SELECT oid, rolname FROM pg_roles WHERE starts_with(rolname, '@prefix@')),
default_role AS (
    SELECT setrole, setdatabase, option_value AS name FROM pg_db_role_setting, pg_options_to_table(setconfig)
    WHERE option_name = 'role' AND setdatabase IN (0, (TABLE cell_database))),
-- A role that is no longer guarded keeps its restricted role's privileges, for the sessions that are still open.
login AS MATERIALIZED (
    SELECT login.oid, login.rolname, restricted_name, restricted_role.oid AS restricted_oid,
        login.rolname = ANY ($1::name[]) AND obstacle IS NULL AS is_guarded, obstacle,
        EXISTS (SELECT FROM pg_auth_members WHERE roleid = restricted_role.oid AND member = login.oid) AS is_member,
        (SELECT name FROM default_role WHERE setrole = login.oid AND setdatabase <> 0 AND starts_with(name, '@prefix@')) AS default_name
    FROM pg_roles AS login
    CROSS JOIN concat('@prefix@', CASE WHEN octet_length('@prefix@' || login.rolname) <= 63 THEN login.rolname
        ELSE left(encode(sha256(convert_to(login.rolname, 'UTF8')), 'hex'), 32) END) AS restricted_name
    CROSS JOIN LATERAL (SELECT CASE
        WHEN login.rolsuper OR login.rolname = session_user OR starts_with(login.rolname, '@cell_prefix@') THEN 'it is a superuser, or Cellshift works as it'
        WHEN current_setting('server_version_num') IN ('150009', '160005', '170001') THEN 'this minor version of PostgreSQL ignores default roles'
        ELSE (SELECT format('it has the default role %s, which the guard would replace', min(name)) FROM default_role
            WHERE setrole IN (0, login.oid) AND name <> 'none' AND NOT starts_with(name, '@prefix@') HAVING count(*) > 0) END) AS cause(obstacle)
    LEFT JOIN restricted_role ON restricted_role.rolname = restricted_name),
relation AS MATERIALIZED (
    SELECT oid, relkind, relowner, relacl, relrowsecurity, reloptions FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'p', 'f', 'v', 'm', 'S') AND relpersistence <> 't'
        AND relnamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('cellshift', 'cellshift_admin', 'information_schema'))),
dependency(dependent, referenced) AS MATERIALIZED (
    SELECT ev_class, refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
    WHERE ev_class >= 16384 AND refclassid = 'pg_class'::regclass
    UNION SELECT inhparent, inhrelid FROM pg_inherits),
-- The relations through which a query can reach a tenant's rows. A table without a rule counts as a tenant's.
tenant_relation(oid) AS (
    SELECT oid FROM relation WHERE relkind IN ('r', 'p') AND coalesce(pg_partition_root(oid), oid) <> ALL ($2::oid[])
        AND oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
    UNION SELECT to_regclass(name) FROM unnest($3::text[]) AS name WHERE to_regclass(name) IS NOT NULL
    UNION SELECT dependent FROM dependency JOIN tenant_relation ON tenant_relation.oid = referenced)
