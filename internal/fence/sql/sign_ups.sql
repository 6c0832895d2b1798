-- Another cell can claim a tenant key while a transaction that has written a root row with that key is open here:
--
--   That transaction, at its commit                  The controller, before it publishes the route
--   locks pending_sign_up in ROW SHARE mode          registers the key here as foreign
--   fails if the key is foreign                      waits for the transactions that hold that lock now
--                                                    searches for a root row with the key
--
-- So the root row is either refused, or found before the key is routed. Nothing requests a conflicting lock.

CREATE OR REPLACE FUNCTION cellshift.check_sign_up() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    visible_state text;
BEGIN
    DELETE FROM cellshift.pending_sign_up WHERE ctid = NEW.ctid;
    -- A new lock also makes the session process invalidations, so the filter is current at any isolation level.
    LOCK TABLE cellshift.pending_sign_up IN ROW SHARE MODE;
    IF cellshift.probe_filter(NEW.tenant) THEN
        RETURN NULL;
    END IF;
    SELECT state INTO visible_state FROM cellshift.ownership WHERE tenant = NEW.tenant;
    IF visible_state = 'foreign' THEN
        PERFORM cellshift.raise_refusal(NEW.tenant, visible_state);
    ELSIF visible_state IS NULL AND cellshift.uses_transaction_snapshot() THEN
        BEGIN -- This raises a serialization failure if the key was registered after the snapshot.
            INSERT INTO cellshift.ownership (tenant, state, epoch) VALUES (NEW.tenant, 'active', 0) ON CONFLICT DO NOTHING;
            RAISE SQLSTATE 'CS006';
        EXCEPTION WHEN SQLSTATE 'CS006' THEN
            NULL;
        END;
    END IF;
    RETURN NULL;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cellshift.pending_sign_up'::regclass AND tgname = 'check_sign_up') THEN
        CREATE CONSTRAINT TRIGGER check_sign_up AFTER INSERT ON cellshift.pending_sign_up
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cellshift.check_sign_up();
        ALTER TABLE cellshift.pending_sign_up ENABLE ALWAYS TRIGGER check_sign_up;
    END IF;
END $$;

-- An immediate check takes its lock earlier, so the controller waits for the rest of that transaction.
CREATE OR REPLACE FUNCTION cellshift.queue_sign_up_check(tenant_key text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cellshift.is_restricted_worker() THEN
        SET CONSTRAINTS cellshift.check_sign_up IMMEDIATE;
    END IF;
    INSERT INTO cellshift.pending_sign_up VALUES (tenant_key);
END $$;

-- The WHEN clause of the root table's trigger function that schedules check_sign_up. Both results are NULL for another table.
CREATE OR REPLACE FUNCTION cellshift.create_sign_up_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT bound ? 'is_root' THEN
        RETURN;
    END IF;
    function_name := cellshift.create_guard_function('record_sign_up', bound, salt, 'cellshift_key text;', cellshift.render_handler(
        format($sql$IF TG_OP = 'INSERT' OR %s IS DISTINCT FROM %s COLLATE "C" THEN cellshift_key := %s; END IF;$sql$,
            cellshift.render_template(bound, 'owner_columns', 'OLD'), cellshift.render_template(bound, 'owner_columns', 'NEW'),
            cellshift.render_template(bound, 'owner', 'NEW')),
        $sql$cellshift_key := cellshift.evaluate_template(cellshift.bind_definition(root), 'owner', NEW, NULL::text);$sql$)
        || '    IF cellshift_key IS NOT NULL THEN FOUND := cellshift.queue_sign_up_check(cellshift_key) IS NULL; END IF;');
    branch := cellshift.render_guard_call($sql$TG_OP OPERATOR(pg_catalog.<>) 'DELETE'$sql$, function_name, root);
END $$;

-- Opens a key that this cell has fenced for another cell's claim, after the authority has given it to this cell at route_epoch.
CREATE OR REPLACE FUNCTION cellshift.assign_key(tenant_key text, route_epoch bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status := cellshift.lock_lease(tenant_key);
BEGIN
    IF status.state = 'foreign' AND status.epoch < route_epoch THEN
        UPDATE cellshift.ownership SET state = 'active', epoch = route_epoch, owner = (SELECT cell_name FROM cellshift.installation) WHERE tenant = tenant_key;
    END IF;
END $$;
