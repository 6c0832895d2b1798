-- Another cell can claim a tenant key while a transaction that has written a root row with that key is open here:
--
--   That transaction, at its commit                  The controller, before it publishes the route
--   locks pending_sign_up in ROW SHARE mode          registers the key here as foreign
--   fails if the key is foreign                      waits for the transactions that hold that lock now
--                                                    searches for a root row with the key
--
-- So the root row is either refused, or found before the key is routed. Nothing requests a conflicting lock.
--
-- That needs a controller. So a new key has one cell that may accept it, whose primary key decides. A number in
-- sign_up_policy.sequence_keys belongs to the cell whose share contains it, and any other key to the sign-up cell.

-- The numbers that only this cell can draw from the sequence of the root's key column, and those from the lowest of them to the sequence's end.
-- Both are NULL before the cell's first shares.
CREATE OR REPLACE FUNCTION cellshift.get_sequence_keys(OUT own_keys nummultirange, OUT future_keys nummultirange)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
    sequence_oids oid[];
    parameters record;
BEGIN
    IF to_regclass('cellshift.sequence_share') IS NULL THEN
        RETURN;
    END IF;
    SELECT '{}', '{}', coalesce(
        (SELECT array_agg(DISTINCT seqrelid) FROM pg_attrdef JOIN pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, pg_attrdef.oid, 'pg_class'::regclass)
            JOIN pg_sequence ON seqrelid = refobjid WHERE (adrelid, adnum) = (attrelid, attnum)),
        (SELECT array_agg(seqrelid) FROM pg_depend JOIN pg_sequence ON (classid, objid) = ('pg_class'::regclass, seqrelid)
            WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)))
    INTO own_keys, future_keys, sequence_oids FROM (SELECT) AS one_row LEFT JOIN (
        SELECT attrelid, attnum FROM cellshift.fenced_table, cellshift.bind_columns(fenced_table, relation) AS bound, pg_attribute
        WHERE definition ? 'is_root' AND bound.quoted_name = definition #>> '{rule, root_key}' AND attrelid = relation AND cellshift.quote_name(attname) = bound_name LIMIT 1) AS key_column ON true;
    IF cardinality(sequence_oids) IS DISTINCT FROM 1 THEN
        RETURN; -- The shares of two sequences can overlap.
    END IF;
    parameters := pg_sequence_parameters(sequence_oids[1]);
    IF to_regclass('cellshift.issued_range') IS NOT NULL THEN
        SELECT coalesce(range_agg(numrange(least(first_value, last_value), greatest(first_value, last_value), '[]')), '{}') INTO own_keys FROM (
            SELECT first_value, last_value FROM cellshift.issued_range WHERE relation = sequence_oids[1]
            UNION ALL SELECT applied_min, applied_max FROM cellshift.sequence_limit WHERE relation = sequence_oids[1]
            UNION ALL -- The snapshot can precede the current share, whose start pg_sequence_parameters returns at any isolation level.
            SELECT parameters.start_value, cellshift.get_sequence_position(relation) FROM cellshift.sequence_limit
            WHERE relation = sequence_oids[1] AND (parameters.start_value::numeric - applied_start) * parameters.increment >= 0) AS ranges;
    END IF;
    IF isempty(own_keys) THEN -- A share of format version 5 is not yet the sequence's limits.
        SELECT coalesce(range_agg(numrange(least(first_value, last_value), greatest(first_value, last_value), '[]')), '{}') INTO own_keys
        FROM cellshift.sequence_share WHERE sequence_name = sequence_oids[1]::regclass::text AND is_descending = (parameters.increment < 0);
    END IF;
    IF NOT isempty(own_keys) THEN
        future_keys := multirange(CASE WHEN parameters.increment > 0 THEN numrange(lower(own_keys), NULL) ELSE numrange(NULL, upper(own_keys), '(]') END);
    END IF;
END $$;

-- True if this cell may accept a key that it has not registered.
CREATE OR REPLACE FUNCTION cellshift.accepts_new_key(tenant_key text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    policy record;
BEGIN
    IF tenant_key ~* '^[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}$' THEN
        RETURN true;
    END IF;
    -- The row lock makes a change of the policy wait for this commit, and fails a snapshot that precedes the change.
    SELECT is_open, is_exclusive, sequence_keys INTO policy FROM cellshift.sign_up_policy FOR SHARE;
    IF NOT FOUND OR policy.is_open AND NOT policy.is_exclusive THEN
        RETURN true;
    ELSIF substring(tenant_key FROM '^-?[0-9]{1,19}$')::numeric <@ policy.sequence_keys THEN
        RETURN coalesce(tenant_key::numeric <@ (cellshift.get_sequence_keys()).own_keys, true); -- `cell remove` drops the shares before the fence.
    END IF;
    RETURN policy.is_open;
END $$;

CREATE OR REPLACE FUNCTION cellshift.check_sign_up() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    visible_state text;
    is_refused boolean;
BEGIN
    DELETE FROM cellshift.pending_sign_up WHERE ctid = NEW.ctid;
    -- A new lock also makes the session process invalidations, so the filter is current at any isolation level.
    LOCK TABLE cellshift.pending_sign_up IN ROW SHARE MODE;
    SELECT state INTO visible_state FROM cellshift.ownership WHERE tenant = NEW.tenant;
    is_refused := visible_state IS NULL AND NOT cellshift.accepts_new_key(NEW.tenant);
    IF NOT is_refused AND cellshift.probe_filter(NEW.tenant) THEN
        RETURN NULL;
    ELSIF visible_state = 'foreign' THEN
        PERFORM cellshift.raise_refusal(NEW.tenant, visible_state);
    ELSIF visible_state IS NULL AND cellshift.uses_transaction_snapshot() THEN
        BEGIN -- This raises a serialization failure if the key was registered after the snapshot.
            INSERT INTO cellshift.ownership (tenant, state, epoch) VALUES (NEW.tenant, 'active', 0) ON CONFLICT DO NOTHING;
            RAISE SQLSTATE 'CS006';
        EXCEPTION WHEN SQLSTATE 'CS006' THEN
            NULL;
        END;
    END IF;
    IF is_refused THEN
        RAISE EXCEPTION 'this cell does not accept the new tenant key %, which another cell could accept at the same time', NEW.tenant
            USING ERRCODE = 'object_not_in_prerequisite_state', HINT = (SELECT format(
                'Let the column''s sequence supply the key, insert a key that no sequence can issue on the cell for sign-ups, or first run `cellshift tenant create %s --cell %s`. If no two sign-ups can have one key, add `sign_up_cells: ["*"]` to the tenancy file.',
                NEW.tenant, cell_name) FROM cellshift.installation);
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
