-- admission_generation now has one generation for all tenants, at index 0. revoke_admissions writes it.

-- A parameter of these domains makes an assignment, so that a router's guard needs no Execute.
DO $$
BEGIN
    IF to_regtype('cellshift.session_tenant') IS NULL THEN
        CREATE DOMAIN cellshift.session_tenant AS text
            CHECK (set_config('cellshift.checked_tenant', set_config('cellshift.tenant', VALUE, false), false) IS NOT NULL);
        CREATE DOMAIN cellshift.local_max_wait AS text CHECK (set_config('cellshift.max_wait_ms', VALUE, true) IS NOT NULL);
    END IF;
END $$;
