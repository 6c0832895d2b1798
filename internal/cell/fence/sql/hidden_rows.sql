-- The row security of tables with hide_unowned.

-- True if the text of a statement shows that a hidden row cannot make it skip a write that it aims at that row: it
-- only reads, or its one write takes whatever rows SKIP LOCKED offers. Every keyword counts, wherever it is.
CREATE OR REPLACE FUNCTION cellshift.may_skip_rows(statement text) RETURNS boolean
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE RETURN
    CASE regexp_count(regexp_replace(statement COLLATE "C", E'\\mfor\\s+(no\\s+key\\s+)?update\\M', '', 'gi'), E'\\m(insert|update|delete|merge|execute)\\M', 1, 'i')
        WHEN 0 THEN true
        WHEN 1 THEN statement COLLATE "C" !~ E';\\s*\\S'
            AND statement COLLATE "C" ~* E'\\mskip\\s+locked\\M'
            -- A write in a WITH clause that precedes SKIP LOCKED is independent of it.
            AND statement COLLATE "C" !~* E'\\(\\s*(insert|update|delete|merge)\\M.*\\)\\s*select\\M.*\\mskip\\s+locked\\M'
        ELSE false END;

-- The statement without its literals, quoted names and comments. It is unchanged if it has an escaped quote, a dollar quote or a nested comment.
CREATE OR REPLACE FUNCTION cellshift.remove_quoted_text(statement text) RETURNS text
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE RETURN (
    SELECT CASE WHEN strpos(statement COLLATE "C", E'\\''') > 0 OR remainder ~ '[$][^0-9]|/[*]' THEN statement ELSE remainder END
    FROM regexp_replace(statement COLLATE "C", E'''[^'']*''|"[^"]*"|--[^\n\r]*|/[*]([^*]*[^*/])?[*]/', ' ', 'g') AS remainder);

-- The tenants whose copies the calling statement must not see. A policy cannot tell the target of a write from a subquery, so a
-- statement that can write sees the tenants that have left: it would otherwise match no row and commit, where the fence must refuse it.
-- The session's own tenant is never hidden, because a statement that passed its guard before the seal must still find its rows.
CREATE OR REPLACE FUNCTION cellshift.list_hidden_tenants() RETURNS text[]
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    call_stack text;
    hides_departed boolean;
BEGIN
    IF EXISTS (SELECT FROM cellshift.ownership WHERE has_departed) THEN
        -- The first line is this function. Only PL/pgSQL quotes a calling statement, so that of another function stays unknown.
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        hides_departed := cellshift.may_skip_rows(CASE WHEN strpos(call_stack, E'\n') = 0 THEN cellshift.remove_quoted_text(current_query())
            WHEN split_part(call_stack, E'\n', 2) LIKE 'SQL statement "%' THEN call_stack END);
    END IF;
    RETURN ARRAY(SELECT tenant FROM cellshift.ownership WHERE state IN ('sealed', 'importing') AND (NOT has_departed OR hides_departed)
        AND tenant IS DISTINCT FROM current_setting('cellshift.tenant', true) AND tenant IS DISTINCT FROM current_setting('cellshift.checked_tenant', true)
        AND NOT EXISTS (SELECT FROM cellshift.open_migration WHERE id = current_setting('cellshift.migration', true)));
END $$;

-- A policy calls list_hidden_tenants as the querying role. Without a policy, no role may list the keys.
CREATE OR REPLACE FUNCTION cellshift.update_hiding_grant() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_policy WHERE starts_with(polname, 'cellshift_hide_')) THEN
        GRANT EXECUTE ON FUNCTION cellshift.list_hidden_tenants TO PUBLIC;
    ELSE
        REVOKE ALL ON FUNCTION cellshift.list_hidden_tenants FROM PUBLIC;
    END IF;
END $$;

-- A trigger that cannot see a fenced parent would accept the writes to its children. Only follow_row_security ends the option's FORCE in time.
CREATE OR REPLACE FUNCTION cellshift.check_hiding_privileges(relation regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    table_owner regrole := (SELECT relowner FROM pg_class WHERE oid = relation);
BEGIN
    IF NOT (SELECT (rolsuper OR rolbypassrls) AND pg_has_role(table_owner, 'USAGE') FROM pg_roles WHERE rolname = current_user) THEN
        RAISE EXCEPTION 'hide_unowned on table % requires that role % has BYPASSRLS and is a member of the table''s owner, %', relation, current_user, table_owner
            USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    IF (SELECT NOT relrowsecurity AND NOT relforcerowsecurity FROM pg_class WHERE oid = relation) AND NOT cellshift.has_current_event_tags() THEN
        RAISE EXCEPTION 'hide_unowned on table % requires the event triggers, without which a later policy would hide rows from the table''s owner; as a superuser, run SELECT cellshift.create_event_triggers()',
            relation USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION cellshift.has_application_policy(relation oid) RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pg_policy WHERE polrelid = relation AND NOT starts_with(polname, 'cellshift_'));

-- Stops forcing row security on those of relations that have got a policy of the application, which would otherwise bind the table's
-- owner. The application's own FORCE changes nothing in the catalog then, so any statement that may be one makes FORCE permanent.
CREATE OR REPLACE FUNCTION cellshift.follow_row_security(relations oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    call_stack text;
    forced regclass;
    keeps_force boolean;
BEGIN
    FOR forced, keeps_force IN SELECT relation, is_ambiguous FROM cellshift.forced_table JOIN pg_class ON oid = relation WHERE oid = ANY (relations) LOOP
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        IF concat(current_query(), ' ', call_stack) COLLATE "C" ~* E'\\mforce\\M' THEN
            DELETE FROM cellshift.forced_table WHERE relation = forced;
        ELSIF NOT keeps_force AND cellshift.has_application_policy(forced) THEN
            DELETE FROM cellshift.forced_table WHERE relation = forced;
            PERFORM cellshift.execute_ddl(format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', forced));
        END IF;
    END LOOP;
END $$;

-- Refuses a migration whose backfill could see no rows because of the option's FORCE. Only the operator can end a FORCE that the application may rely on.
CREATE OR REPLACE FUNCTION cellshift.check_forced_tables() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    forced regclass;
BEGIN
    FOR forced IN SELECT relation FROM cellshift.forced_table JOIN pg_class ON oid = relation AND relrowsecurity AND relforcerowsecurity ORDER BY relname LOOP
        IF cellshift.has_application_policy(forced) THEN
            RAISE EXCEPTION USING ERRCODE = 'object_not_in_prerequisite_state', MESSAGE = format(
                'hide_unowned has forced the policies of table %1$s on its owner, so a backfill would miss rows; on every cell, run `ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY`, '
                'or if the application forces them too, run as Cellshift''s role `DELETE FROM cellshift.forced_table WHERE relation = %1$L::regclass`', forced);
        ELSIF NOT cellshift.has_current_event_tags() THEN
            RAISE EXCEPTION 'hide_unowned would force a new policy of table % on its owner, because the cell lacks the current event triggers; repeat `cellshift cell add` '
                'with a superuser''s DSN, run `SELECT cellshift.create_event_triggers()` as a superuser, or apply a tenancy file without the option',
                forced USING ERRCODE = 'object_not_in_prerequisite_state';
        END IF;
    END LOOP;
END $$;

-- Gives relation the one policy policy_name, or none if that is NULL. The policy cellshift_allow_all means that the
-- application has not enabled row security. It is false beside another permissive policy, which it would otherwise void.
CREATE OR REPLACE FUNCTION cellshift.set_hiding_policy(relation regclass, policy_name text, owner_expression text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    old_name text;
    has_own_policy boolean;
BEGIN
    EXECUTE format('LOCK TABLE ONLY %s', relation);
    has_own_policy := cellshift.has_application_policy(relation);
    FOR old_name IN SELECT polname FROM pg_policy WHERE polrelid = relation AND starts_with(polname, 'cellshift_hide_') LOOP
        PERFORM cellshift.execute_ddl(format('DROP POLICY %I ON %s', old_name, relation));
    END LOOP;
    IF policy_name IS NULL THEN
        DELETE FROM cellshift.forced_table WHERE forced_table.relation = $1 AND NOT has_own_policy;
        IF EXISTS (SELECT FROM pg_policy WHERE polrelid = relation AND polname = 'cellshift_allow_all') THEN
            PERFORM cellshift.execute_ddl(format('DROP POLICY cellshift_allow_all ON %s', relation));
            IF NOT has_own_policy THEN
                PERFORM cellshift.execute_ddl(format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY', relation));
            END IF;
        END IF;
        PERFORM cellshift.update_hiding_grant();
        RETURN;
    END IF;
    PERFORM cellshift.check_hiding_privileges(relation);
    IF NOT (SELECT relrowsecurity FROM pg_class WHERE oid = relation) THEN
        IF has_own_policy THEN
            RAISE EXCEPTION 'hide_unowned would activate the policies of table %, whose row security is disabled', relation
                USING ERRCODE = 'object_not_in_prerequisite_state';
        END IF;
        INSERT INTO cellshift.forced_table SELECT oid FROM pg_class WHERE oid = $1 AND NOT relforcerowsecurity ON CONFLICT DO NOTHING;
        PERFORM cellshift.execute_ddl(format($sql$DROP POLICY IF EXISTS cellshift_allow_all ON %1$s;
            CREATE POLICY cellshift_allow_all ON %1$s USING (NOT EXISTS (
                SELECT FROM pg_policy WHERE polrelid = %1$L::regclass AND polpermissive AND polname <> 'cellshift_allow_all'));
            ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY$sql$, relation));
    END IF;
    -- RETURNING applies the policy to a new row, which has no ctid yet. The fence must refuse that row, because the policy's error is not retryable.
    PERFORM cellshift.execute_ddl(format($sql$CREATE POLICY %I ON %s AS RESTRICTIVE
        USING (((%s) COLLATE "C" = ANY ((SELECT cellshift.list_hidden_tenants())::text[])) IS NOT TRUE OR ctid = '(4294967295,0)') WITH CHECK (true)$sql$,
        policy_name, relation, owner_expression));
    PERFORM cellshift.update_hiding_grant();
END $$;

-- Trigger functions run as the owner of the schema.
CREATE OR REPLACE FUNCTION cellshift.bypasses_row_security() RETURNS boolean
LANGUAGE sql STABLE RETURN (SELECT rolsuper OR rolbypassrls FROM pg_roles JOIN pg_namespace ON nspowner = pg_roles.oid WHERE nspname = 'cellshift');

-- A parent that a policy hides cannot be told from an absent one, and may belong to a tenant that moves or has left.
CREATE OR REPLACE FUNCTION cellshift.refuse_hidden_parent(root oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.has_import() OR cellshift.list_exporting_tenants() <> '{}' OR EXISTS (SELECT FROM cellshift.ownership WHERE has_departed) THEN
        RAISE EXCEPTION 'the tenant of this row of table % is unknown, because row security may hide its parent from role %', root::regclass, current_user
            USING ERRCODE = 'object_not_in_prerequisite_state', HINT = format('Run ALTER ROLE %I BYPASSRLS.', current_user);
    END IF;
END $$;

-- The WHEN clause of a trigger function that checks for hidden parents. Both results are NULL if no policy can hide one.
CREATE OR REPLACE FUNCTION cellshift.create_hidden_parent_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    has_policy text := (SELECT string_agg(format('pg_catalog.row_security_active(%L::pg_catalog.oid)', ancestor), ' OR ' ORDER BY ancestor)
        FROM cellshift.fenced_table, unnest(ancestors) AS ancestor WHERE relation = root);
BEGIN
    IF has_policy IS NULL OR cellshift.bypasses_row_security() THEN
        RETURN;
    END IF;
    function_name := cellshift.create_guard_function('guard_hidden_parent', bound, salt, '', cellshift.render_handler(
        format($sql$IF (TG_OP <> 'INSERT' AND %s OR TG_OP <> 'DELETE' AND %s) IS NOT TRUE THEN RETURN; END IF;$sql$,
            cellshift.render_template(bound, 'is_dangling', 'OLD'), cellshift.render_template(bound, 'is_dangling', 'NEW')), 'NULL;')
        || '    PERFORM cellshift.refuse_hidden_parent(root);');
    branch := cellshift.render_guard_call(format('cellshift.has_fenced_rows() AND (%s)', has_policy), function_name, root);
END $$;
