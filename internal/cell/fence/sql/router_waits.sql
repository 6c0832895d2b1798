-- Two advisory locks that prevent an error or a retry for a router's clients during a cutover. Safety depends on neither.
-- Both have two keys. The first is 'CSPL' or 'CSPA' as an integer; the router's lock probe ignores the former.

-- Precedes a locking read, such as SELECT FOR UPDATE, of a moving tenant. If the transaction then met a freeze at its first write, it
-- would lose its row locks and could rarely be replayed. So a freeze first waits for such transactions, and new ones wait as writers do.
CREATE OR REPLACE FUNCTION cellshift.admit_locking_read(tenant_key text) RETURNS SETOF void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cellshift.get_state(tenant_key) = 'exporting' AND NOT pg_try_advisory_xact_lock_shared(1129533516, hashtext(tenant_key COLLATE "C")) THEN
        PERFORM cellshift.lock_tenant(tenant_key);
        PERFORM cellshift.check_owner(tenant_key);
    ELSIF cellshift.get_state(tenant_key) = 'sealed' THEN -- The seal has committed since the transaction's guard.
        PERFORM cellshift.check_owner(tenant_key);
    END IF;
END $$;

-- Precedes a COPY FROM of a moving tenant. Its triggers fire only after its last row, and it cannot be replayed, so it counts as a writer from its start.
CREATE OR REPLACE FUNCTION cellshift.admit_copy(tenant_key text) RETURNS SETOF void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cellshift.lock_tenant(tenant_key);
    PERFORM cellshift.check_owner(tenant_key);
END $$;

-- The full check as the value of a parameter. After an Execute, PostgreSQL 18 would not commit a Query with one statement, so that needs a guard without one.
-- arguments is UTF-8 text: minimum_epoch, max_wait_ms, one of none, writer and locking_read, and the tenant, with one space after each of the first three.
CREATE OR REPLACE FUNCTION cellshift.admit_query(arguments bytea) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    fields pg_catalog.text[] := pg_catalog.string_to_array(pg_catalog.convert_from(arguments, 'UTF8'), ' ');
    tenant pg_catalog.text := pg_catalog.array_to_string(fields[4:], ' ');
BEGIN
    FOUND := cellshift.admit_tenant(tenant, fields[2]::pg_catalog.int4, fields[1]::pg_catalog.int8) IS NULL;
    IF fields[3] OPERATOR(pg_catalog.=) 'writer' THEN
        PERFORM cellshift.admit_copy(tenant);
    ELSIF fields[3] OPERATOR(pg_catalog.=) 'locking_read' THEN
        PERFORM cellshift.admit_locking_read(tenant);
    END IF;
    RETURN true;
END $$;

DO $$
BEGIN
    IF to_regtype('cellshift.query_admission') IS NULL THEN
        CREATE DOMAIN cellshift.query_admission AS bytea CHECK (cellshift.admit_query(VALUE));
    END IF;
END $$;

-- Waits at most 100 ms or timeout_ms, and returns what remains of the latter. A transaction that only holds locks cannot prevent a freeze.
CREATE OR REPLACE FUNCTION cellshift.wait_for_locking_reads(tenant_key text, timeout_ms bigint) RETURNS bigint
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
BEGIN
    BEGIN
        PERFORM set_config('lock_timeout', least(timeout_ms, 100)::text, true);
        PERFORM pg_advisory_xact_lock(1129533516, hashtext(tenant_key COLLATE "C"));
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
        NULL;
    END;
    RETURN greatest(least(timeout_ms, 10), timeout_ms - (1000 * extract(epoch FROM clock_timestamp() - start_time))::bigint);
END $$;

-- The mover's session holds this lock on the target from the start of an attempt until its end.
CREATE OR REPLACE FUNCTION cellshift.set_activation_expected(tenant_key text, is_expected boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN is_expected THEN pg_try_advisory_lock(1129533505, hashtext(tenant_key COLLATE "C"))
        ELSE pg_advisory_unlock(1129533505, hashtext(tenant_key COLLATE "C")) END;
END $$;

-- Lets a request that reaches the target early continue as soon as the tenant is activated. The
-- timeout fits into the part of a write's 5 s that a router reserves for its error.
CREATE OR REPLACE FUNCTION cellshift.wait_for_activation(tenant_key text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '40ms' AS $$
BEGIN
    -- Such a client would be cancelled here. It waits in the router, where its timeout does not run.
    IF current_setting('statement_timeout')::interval BETWEEN '1ms' AND '200ms' THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(1129533505, hashtext(tenant_key COLLATE "C"));
    RAISE SQLSTATE 'CS006'; -- The rollback releases the lock.
EXCEPTION WHEN lock_not_available OR SQLSTATE 'CS006' THEN
    NULL;
END $$;
