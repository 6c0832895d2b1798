-- The event triggers' refusal of code that would run as the fence's owner, and of undeclared roles that could read a copy.
-- Like event_triggers.sql, this is a template for two schemas, and reads only the system catalogs.

-- NULL until a controller has saved one.
CREATE OR REPLACE FUNCTION @schema@.get_privilege_policy() RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT description FROM pg_description WHERE objoid = to_regclass('cellshift.privilege_policy') AND classoid = 'pg_class'::regclass AND objsubid = 0);
END $$;

-- Each list is stored in the syntax of an array, so that a login needs no query to read it.
CREATE OR REPLACE FUNCTION @schema@.get_policy_list(policy jsonb, key text) RETURNS text[]
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN coalesce(policy ->> key, '{}');
END $$;

-- Refuses the objects that untrusted_code.sql lists. Unless only_functions is NULL, it refuses only the calls of those.
CREATE OR REPLACE FUNCTION @schema@.refuse_untrusted_code(policy jsonb, max_age integer, named_functions oid[], only_functions oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    fence_owner oid := (SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift');
    trusted_patterns text[] := @schema@.get_policy_list(policy, 'trusted_owners');
    has_global_tables boolean := policy ->> 'has_global_tables';
    refused record;
BEGIN
    SELECT * INTO refused FROM (@untrusted_code@) AS code WHERE only_functions IS NULL OR function_id = ANY (only_functions) ORDER BY description LIMIT 1;
    IF FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = format('%s, which lets role %s act with the privileges of Cellshift''s role: '
            'add `trusted_owners: [%s]` to the tenancy file and run `cellshift tenancy apply`', refused.description, refused.role_name, to_json(refused.role_name));
    END IF;
END $$;

-- Precedes CREATE INDEX CONCURRENTLY, which commits its index before ddl_command_end, and ALTER DOMAIN, which runs its new check before it.
-- Only the statement's text is known, so each function that has the name of a word in it counts. statement is NULL if it is not known.
CREATE OR REPLACE FUNCTION @schema@.check_statement_text(policy jsonb, statement text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    words text := regexp_replace(lower(' ' || statement || ' ' COLLATE "C"), '[^a-z0-9_]+', ' ', 'g');
BEGIN
    -- No function may get one of those names before the statement has resolved them.
    LOCK TABLE ONLY cellshift.privilege_policy IN SHARE MODE;
    IF current_setting('transaction_isolation') <> 'read committed' AND NOT EXISTS (
        SELECT FROM pg_roles WHERE rolname = session_user AND (rolsuper OR rolname LIKE ANY (@schema@.get_policy_list(policy, 'trusted_owners')))) THEN
        RAISE insufficient_privilege USING MESSAGE = format('Cellshift cannot check the functions of this statement above READ COMMITTED: first run '
            '`SET default_transaction_isolation = ''read committed''`, or add `trusted_owners: [%s]` to the tenancy file', to_json(session_user));
    END IF;
    -- The server truncates a long name, and a Unicode escape can spell any.
    PERFORM @schema@.refuse_untrusted_code(policy, -2147483647, ARRAY(
        SELECT oid FROM pg_proc WHERE prokind = 'f' AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype) AND NOT pg_is_other_temp_schema(pronamespace)
            AND (statement IS NULL OR statement COLLATE "C" ~ '[uU]&"'
                OR strpos(words, regexp_replace(lower(concat(' ', proname, CASE WHEN octet_length(proname) < 60 THEN ' ' END)), '[^a-z0-9_]+', ' ', 'g')) > 0)), NULL);
END $$;

CREATE OR REPLACE FUNCTION @schema@.can_read(role_id oid, relation oid) RETURNS boolean
LANGUAGE sql RETURN has_any_column_privilege(role_id, relation, 'SELECT, UPDATE') OR has_table_privilege(role_id, relation, 'DELETE');

-- Refuses a login that the tenancy file does not declare, or a restricted role, if it can read a copy through one of relations or their dependents.
-- A NULL for login_name or relations selects all. Package guardedrole has the same test for the start of a move and for its cutover.
CREATE OR REPLACE FUNCTION @schema@.refuse_undeclared_reader(policy jsonb, login_name name, relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    declared_patterns text[] := @schema@.get_policy_list(policy, 'declared_roles');
    refused record;
BEGIN
    IF declared_patterns = '{}' THEN
        RETURN;
    END IF;
    FOR refused IN WITH RECURSIVE tenant_relation(oid, is_selected) AS (
        SELECT tgrelid, relations IS NULL OR tgrelid = ANY (relations) FROM pg_trigger
        WHERE starts_with(tgname, 'cellshift_fence_') AND substr(tgname, length('cellshift_fence_') + 1) <> ALL (@schema@.get_policy_list(policy, 'tables_without_tenants'))
        UNION
        SELECT dependent, is_selected OR dependent = ANY (relations) FROM tenant_relation JOIN (
            SELECT ev_class, refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid WHERE ev_class >= 16384 AND refclassid = 'pg_class'::regclass
            UNION ALL SELECT inhparent, inhrelid FROM pg_inherits) AS dependency(dependent, referenced) ON referenced = tenant_relation.oid),
    exposed AS MATERIALIZED (
        SELECT oid FROM tenant_relation JOIN pg_class USING (oid) WHERE is_selected AND relpersistence <> 't'
            AND NOT EXISTS (SELECT FROM pg_options_to_table(reloptions) WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::boolean END)),
    reader AS MATERIALIZED (
        SELECT login.rolname, login.rolcanlogin, assumed.oid FROM pg_roles AS login JOIN pg_roles AS assumed ON pg_has_role(login.oid, assumed.oid, 'MEMBER')
        WHERE (login_name IS NULL OR login.rolname = login_name) AND CASE WHEN login.rolcanlogin
            THEN NOT login.rolsuper AND login.rolname NOT LIKE ALL (declared_patterns) AND NOT starts_with(login.rolname, 'cellshift_cell_')
                AND login.oid <> (SELECT nspowner FROM pg_namespace WHERE nspname = 'cellshift') AND has_database_privilege(login.oid, current_database(), 'CONNECT')
            ELSE starts_with(login.rolname, 'cellshift_restricted_') AND EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database ON pg_database.oid = setdatabase
                WHERE datname = current_database() AND 'role=' || login.rolname = ANY (setconfig)) END)
    SELECT reader.*, exposed.oid::regclass AS relation FROM reader, exposed WHERE @schema@.can_read(reader.oid, exposed.oid) ORDER BY rolcanlogin, rolname, relation
    LOOP
        -- The controllers have granted a restricted role the relation while it had no tenant's rows.
        IF NOT refused.rolcanlogin THEN
            EXECUTE format('REVOKE ALL ON %s FROM %I', refused.relation, refused.rolname);
        END IF;
        CONTINUE WHEN NOT @schema@.can_read(refused.oid, refused.relation);
        RAISE insufficient_privilege USING MESSAGE = format('role %s could read a tenant''s old or incomplete copy in %s: ', refused.rolname, refused.relation) || CASE WHEN refused.rolcanlogin
            THEN format('add `guarded_roles: [%1$s]` or `unguarded_roles: [%1$s]` to the tenancy file and run `cellshift tenancy apply`', to_json(refused.rolname))
            ELSE 'grant it to the roles that need it, and not to PUBLIC' END;
    END LOOP;
END $$;

-- The value of cellshift.has_fenced_rows, which this schema must not call.
CREATE OR REPLACE FUNCTION @schema@.may_have_copy() RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc('cellshift.has_fenced_rows') AND prosrc = 'SELECT true');

-- Follows each command, and an extension's script once. It ignores cellshift.is_installing, which any role can set.
CREATE OR REPLACE FUNCTION @schema@.check_commands(tag text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    policy jsonb;
    object_ids oid[];
BEGIN
    SELECT array_agg(objid) INTO object_ids FROM pg_event_trigger_ddl_commands()
    WHERE coalesce(schema_name, '') NOT IN ('cellshift', '@schema@') AND NOT in_extension AND command_tag <> ALL ('{REFRESH MATERIALIZED VIEW, REINDEX, COMMENT, REVOKE}')
        AND (schema_name = 'pg_temp' AND classid = 'pg_class'::regclass AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = objid)) IS NOT TRUE;
    policy := CASE WHEN object_ids IS NOT NULL THEN @schema@.get_privilege_policy() END;
    IF policy IS NULL THEN
        RETURN;
    ELSIF '%' = ANY (@schema@.get_policy_list(policy, 'trusted_owners')) OR tag = 'GRANT' THEN
        NULL;
    ELSIF tag ~ '^(CREATE|ALTER) (FUNCTION|ROUTINE|AGGREGATE)$' THEN
        LOCK TABLE ONLY cellshift.privilege_policy IN ROW EXCLUSIVE MODE;
        -- Only a changed function can have older callers.
        PERFORM @schema@.refuse_untrusted_code(policy, CASE WHEN starts_with(tag, 'ALTER') THEN 2147483647 ELSE 0 END, '{}', object_ids);
    ELSE
        PERFORM @schema@.refuse_untrusted_code(policy, 0, '{}', NULL);
    END IF;
    IF tag ~ 'GRANT|TABLE|VIEW|RULE|CREATE SCHEMA' AND @schema@.may_have_copy() THEN
        -- The relations with a new privilege, owner, query, option or child. A GRANT does not report its objects.
        PERFORM @schema@.refuse_undeclared_reader(policy, NULL, ARRAY(
            SELECT oid FROM pg_class WHERE (relkind = 'v' OR tag IN ('GRANT', 'CREATE SCHEMA')) AND age(xmin) <= 0
            UNION SELECT attrelid FROM pg_attribute WHERE tag IN ('GRANT', 'CREATE SCHEMA') AND attacl IS NOT NULL AND age(xmin) <= 0
            UNION SELECT objid FROM pg_shdepend WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND classid = 'pg_class'::regclass AND objid = ANY (object_ids) AND age(xmin) <= 0
            UNION SELECT ev_class FROM pg_rewrite WHERE age(xmin) <= 0
            UNION SELECT inhparent FROM pg_inherits WHERE age(xmin) <= 0));
    END IF;
END $$;

-- Cellshift's own sessions only repeat the application's objects, as when a move builds a deferred index.
CREATE OR REPLACE FUNCTION @schema@.check_ddl(event text, tag text, is_nested boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    policy jsonb;
BEGIN
    IF EXISTS (SELECT FROM pg_namespace WHERE nspname = 'cellshift' AND pg_get_userbyid(nspowner) = session_user) THEN
        RETURN;
    ELSIF event = 'ddl_command_end' THEN
        PERFORM @schema@.check_commands(tag);
    ELSIF tag = 'ALTER DOMAIN' OR tag = 'CREATE INDEX' AND NOT is_nested AND current_query() COLLATE "C" ~* E'(index|[*]/|[\n\r])\\s*concurrently' THEN
        policy := @schema@.get_privilege_policy();
        PERFORM @schema@.check_statement_text(policy, CASE WHEN NOT is_nested THEN current_query() END)
        WHERE policy IS NOT NULL AND '%' <> ALL (@schema@.get_policy_list(policy, 'trusted_owners'));
    END IF;
END $$;

-- A login trigger takes a snapshot, which a standby refuses to a session whose default is SERIALIZABLE.
-- Cellshift's own sessions override that default, so their value does not show the server's.
CREATE OR REPLACE FUNCTION @schema@.has_serializable_default() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE lower(setting) = 'default_transaction_isolation=serializable') THEN
        RETURN true;
    ELSIF NOT has_function_privilege('pg_show_all_file_settings()', 'EXECUTE') THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM pg_show_all_file_settings() WHERE lower(name) = 'default_transaction_isolation' AND lower(setting) = 'serializable' AND applied);
END $$;

-- A membership, or LOGIN, fires no event trigger when it is granted. A superuser is always admitted.
CREATE OR REPLACE FUNCTION @schema@.handle_login() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    policy jsonb;
BEGIN
    IF starts_with(session_user, 'cellshift_cell_') OR current_setting('is_superuser') = 'on' THEN
        RETURN;
    END IF;
    policy := @schema@.get_privilege_policy();
    IF session_user NOT LIKE ALL (@schema@.get_policy_list(policy, 'declared_roles')) THEN
        PERFORM @schema@.refuse_undeclared_reader(policy, session_user, NULL) WHERE @schema@.may_have_copy();
    END IF;
END $$;
