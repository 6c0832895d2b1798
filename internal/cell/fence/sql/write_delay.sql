-- Back-pressure: a transaction that has written n rows of a tenant's delayed tables does not end before n times the row delay
-- have passed since its start, or one second. No safety property depends on this. See docs/internals/back-pressure.md.

-- A delay that its mover has not renewed ends by itself.
CREATE OR REPLACE VIEW cellshift.current_write_delay AS
SELECT * FROM cellshift.write_delay WHERE row_delay > '0' AND clock_timestamp() - renewal_time BETWEEN '0' AND '2 s';

-- Defines is_write_delayed. Without a delay it is a constant, so the planner removes the call of delay_write. An outdated one costs only time.
CREATE OR REPLACE FUNCTION cellshift.refresh_delayed_tenants() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    PERFORM cellshift.define_predicate('cellshift.is_write_delayed(text)', (
        SELECT CASE count(*) WHEN 0 THEN 'false' ELSE format('pg_catalog.jsonb_exists(%L, $1)', jsonb_object_agg(tenant, true)) END FROM cellshift.current_write_delay));
END $$;

-- Begins, renews or, with a new_row_delay of zero, ends the tenant's delay. Returns its total duration.
CREATE OR REPLACE FUNCTION cellshift.set_write_delay(tenant_key text, route_epoch bigint, held_generation bigint, new_roots oid[], new_row_delay interval) RETURNS interval
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.get_status(tenant_key);
    total interval;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    IF new_row_delay > '0' THEN
        PERFORM cellshift.require_status(status, status.state IN ('exporting', 'sealed') AND status.epoch = route_epoch AND status.generation = held_generation);
        INSERT INTO cellshift.write_delay VALUES (tenant_key, '{}', '0', clock_timestamp(), '0') ON CONFLICT DO NOTHING;
    END IF;
    UPDATE cellshift.write_delay SET roots = new_roots, row_delay = new_row_delay, renewal_time = clock_timestamp(),
        total_duration = total_duration + CASE WHEN row_delay > '0' THEN least(greatest(clock_timestamp() - renewal_time, '0'), '2 s') ELSE '0' END
    WHERE tenant = tenant_key RETURNING total_duration INTO total;
    PERFORM cellshift.refresh_delayed_tenants();
    RETURN coalesce(total, '0');
END $$;

CREATE OR REPLACE FUNCTION cellshift.get_process_bit(pid integer) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN 1::bigint << (pid % 63);

-- Keeps blocking_writers current for duration. So one session reads the lock table, however many are delayed.
CREATE OR REPLACE FUNCTION cellshift.watch_blocking_writers(duration interval) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    blockers integer[];
    bits bigint;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    WHILE clock_timestamp() - statement_timestamp() BETWEEN '0' AND duration LOOP
        blockers := ARRAY(SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted);
        bits := 0;
        IF blockers <> '{}' THEN
            SELECT coalesce(bit_or(cellshift.get_process_bit(pid)), 0) INTO bits FROM cellshift.advisory_lock
            WHERE pid = ANY (blockers) AND key IN (SELECT cellshift.get_write_lock(tenant) FROM cellshift.current_write_delay);
        END IF;
        IF bits IS DISTINCT FROM pg_sequence_last_value('cellshift.blocking_writers') THEN
            PERFORM setval('cellshift.blocking_writers', bits);
        END IF;
        PERFORM pg_sleep(0.02);
    END LOOP;
END $$;

-- The time at which a delay must end, so that it adds at most a second to the transaction, and takes at most half of the session's timeouts.
CREATE OR REPLACE FUNCTION cellshift.get_delay_deadline() RETURNS timestamptz
LANGUAGE sql RETURN least(transaction_timestamp() + '1 s',
    statement_timestamp() + nullif(current_setting('statement_timeout')::interval, '0') / 2,
    transaction_timestamp() + nullif(nullif(current_setting('transaction_timeout', true), '')::interval, '0') / 2);

-- Follows the logging of a row of root, and returns true. A rollback to a savepoint lowers the count, which only shortens the delay.
CREATE OR REPLACE FUNCTION cellshift.delay_write(tenant_key text, root oid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- This is negative once the transaction has blocked another session.
    row_count bigint := coalesce(nullif(current_setting('cellshift.delayed_row_count', true), ''), '0')::bigint + 1;
    delay interval;
    end_time timestamptz;
BEGIN
    -- A neighbour's transaction, a migration and the deletion of a global row can also write the tenant's rows.
    IF row_count < 0 OR clock_timestamp() - transaction_timestamp() NOT BETWEEN '0' AND '1 s' OR nullif(current_setting('cellshift.checked_tenant', true), '') <> tenant_key
        OR current_setting('cellshift.migration', true) <> '' OR current_setting('cellshift.deletes_global_rows', true) = 'on' THEN
        RETURN true;
    END IF;
    SELECT row_delay INTO delay FROM cellshift.current_write_delay WHERE tenant = tenant_key COLLATE "C" AND root = ANY (roots);
    IF delay IS NULL THEN
        RETURN true;
    END IF;
    FOUND := set_config('cellshift.delayed_row_count', row_count::text, true) IS NULL;
    -- Only a count with at most three significant bits continues, so a bulk statement sends few notices.
    IF row_count >= 8 * (row_count & -row_count) THEN
        RETURN true;
    END IF;
    end_time := least(transaction_timestamp() + row_count * delay, cellshift.get_delay_deadline());
    IF end_time < clock_timestamp() + '1 ms' THEN
        RETURN true;
    ELSIF current_setting('cellshift.router_delays_writes', true) = 'on' THEN
        -- The router waits after the commit, when the transaction has neither a lock nor a connection. No setting suppresses the level INFO.
        RAISE INFO USING ERRCODE = 'CS060', MESSAGE = (1000000 * date_part('epoch', end_time - clock_timestamp()))::bigint;
        RETURN true;
    END IF;
    WHILE clock_timestamp() BETWEEN transaction_timestamp() AND end_time LOOP
        IF pg_sequence_last_value('cellshift.blocking_writers') & cellshift.get_process_bit(pg_backend_pid()) <> 0 THEN
            RETURN set_config('cellshift.delayed_row_count', '-2', true) IS NOT NULL;
        END IF;
        PERFORM pg_sleep(least(0.01, date_part('epoch', end_time - clock_timestamp())));
    END LOOP;
    RETURN true;
END $$;
