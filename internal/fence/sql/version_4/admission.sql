-- admission_generation now has one generation for all tenants, at index 0. revoke_admissions writes it.

-- A parameter of these domains names the transaction's tenant, so that a router's guard needs no Execute.
DO $$
BEGIN
    IF to_regtype('cellshift.assigned_tenant') IS NULL THEN
        CREATE DOMAIN cellshift.assigned_tenant AS text
            CHECK (set_config('cellshift.checked_tenant', set_config('cellshift.tenant', VALUE, true), true) IS NOT NULL);
    END IF;
    IF to_regtype('cellshift.assigned_exporting_tenant') IS NULL THEN
        CREATE DOMAIN cellshift.assigned_exporting_tenant AS cellshift.assigned_tenant CHECK (set_config('cellshift.max_wait_ms', '0', true) IS NOT NULL);
    END IF;
END $$;
