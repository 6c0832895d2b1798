-- Runs last. Only the installing role may use the schema, except for these functions.
-- The owners of fenced tables are granted their trigger functions separately.

-- Without the privilege, a writer that waits for a freeze cannot pass it, and the freeze times out on contended rows.
CREATE OR REPLACE FUNCTION cellshift.set_deadlock_timeout() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT 'deadlock_timeout=1ms' <> ALL (proconfig) FROM pg_proc WHERE oid = 'cellshift.wait_for_write_lock'::regproc) THEN
        ALTER FUNCTION cellshift.wait_for_write_lock SET deadlock_timeout = '1ms';
    END IF;
EXCEPTION WHEN insufficient_privilege THEN
    NULL;
END $$;
SELECT cellshift.set_deadlock_timeout();

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA cellshift FROM PUBLIC;
GRANT EXECUTE ON FUNCTION cellshift.check_owner, cellshift.require_owner, cellshift.get_restricted_role, cellshift.is_owned, cellshift.mark_nested_change TO PUBLIC;
SELECT cellshift.update_hiding_grant();
GRANT EXECUTE ON FUNCTION cellshift.wait_for_global_tables, cellshift.check_global_reads TO PUBLIC;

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

-- Default privileges would also let a role read saved rows whose originals it cannot read. grant_readers restores the access of those that can.
DO $$
DECLARE
    privilege record;
BEGIN
    FOR privilege IN
        SELECT DISTINCT pg_class.oid::regclass AS relation, grantee FROM pg_class JOIN pg_default_acl ON defaclrole = relowner, aclexplode(defaclacl)
        WHERE relnamespace = 'cellshift'::regnamespace AND relkind IN ('r', 'v') AND relname <> 'key_mapping'
            AND defaclnamespace = 0 AND defaclobjtype = 'r' AND privilege_type = 'SELECT' AND grantee <> relowner
            AND grantee NOT IN (SELECT oid FROM pg_roles WHERE rolbypassrls)
    LOOP
        EXECUTE format('REVOKE SELECT ON %s FROM %s', privilege.relation, CASE privilege.grantee WHEN 0 THEN 'PUBLIC' ELSE privilege.grantee::regrole::text END);
    END LOOP;
END $$;

-- The routers' guard runs as the application's role.
GRANT EXECUTE ON FUNCTION cellshift.admit_tenant, cellshift.admit_locking_read, cellshift.admit_copy, cellshift.admit_query, cellshift.check_commit, cellshift.is_admission_current,
    cellshift.require_admission, cellshift.has_assignments, cellshift.find_later_epochs, cellshift.has_temporary_objects, cellshift.has_pinning_state, cellshift.holds_advisory_lock TO PUBLIC;
GRANT EXECUTE ON FUNCTION cellshift.is_server_confirmed, cellshift.has_outdated_tenant, cellshift.find_begun_attempts, cellshift.can_lack_seal,
    cellshift.suspend_exports TO PUBLIC;
GRANT EXECUTE ON FUNCTION cellshift.identify_backend, cellshift.record_guarded_backend TO PUBLIC;
GRANT SELECT ON cellshift.admitted_export, cellshift.type_origin TO PUBLIC;
GRANT EXECUTE ON FUNCTION cellshift.format_type_name TO PUBLIC;
GRANT SELECT ON cellshift.catalog_change, cellshift.catalog_version, cellshift.code_summary TO PUBLIC;
GRANT USAGE ON DOMAIN cellshift.checked_generation, cellshift.session_tenant, cellshift.locked_tenant, cellshift.local_max_wait, cellshift.query_admission TO PUBLIC;
GRANT EXECUTE ON FUNCTION cellshift.get_cell_identity, cellshift.find_overdue_seal, cellshift.void_overdue_attempt, cellshift.get_void_token,
    cellshift.unseal_voided_attempt TO PUBLIC;
