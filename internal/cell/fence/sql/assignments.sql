-- The owner of a shared row is looked up in row_assignment. A mover can assign a row at any time:
--
--   A transaction that writes or references the row   The mover
--   takes the row's lookup lock in shared mode        commits the assignment
--   reads the assignment                              waits for the transactions that hold that lock now
--                                                     copies the row again, and searches for other tenants' references
--
-- So each write is either fenced as the tenant's, or precedes the mover's last step.
-- Nothing takes a lookup lock exclusively, so no transaction waits for one.

-- The rule of a shared table. In a trigger it reads the current assignment; in a query, that of the query's snapshot.
CREATE OR REPLACE FUNCTION cellshift.get_assignee(relation_name text, row_key text[]) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL RESTRICTED AS $$
BEGIN
    IF pg_trigger_depth() = 0 THEN
        RETURN (SELECT tenant FROM cellshift.row_assignment WHERE relation = relation_name COLLATE "C" AND key = row_key COLLATE "C");
    END IF;
    RETURN CASE WHEN cellshift.has_assignments() THEN cellshift.lock_and_get_assignee(relation_name, row_key) END;
END $$;

-- Defines has_assignments, which is true while an assignment can affect a write. Like the filter, it is a constant in cached plans.
CREATE OR REPLACE FUNCTION cellshift.refresh_assignment_flag() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    PERFORM cellshift.define_flag('cellshift.has_assignments', (
        EXISTS (SELECT FROM cellshift.ownership WHERE state IN ('exporting', 'importing', 'sealed')) OR EXISTS (SELECT FROM cellshift.departed_row) OR EXISTS (
            SELECT FROM cellshift.ownership WHERE has_departed AND EXISTS (SELECT FROM cellshift.row_assignment WHERE tenant = ownership.tenant OFFSET 0))));
END $$;

SELECT cellshift.refresh_assignment_flag();

-- The WHEN clause of a trigger function that guards new references to assigned rows, and the new keys of a shared table.
-- Both results are NULL if the table has neither.
CREATE OR REPLACE FUNCTION cellshift.create_reference_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    new_row_statement text;
    checks text;
BEGIN
    IF bound ? 'assignment_key' THEN
        new_row_statement := format($sql$
    IF TG_OP = 'INSERT' THEN %s
        IF new_key IS NOT NULL THEN FOUND := cellshift.assign_new_row(%L, new_key) IS NULL; END IF;
    END IF;$sql$, cellshift.render_handler(format('new_key := %s;', cellshift.render_template(bound, 'assignment_key', 'NEW')),
            cellshift.render_handler($sql$new_key := cellshift.evaluate_template(cellshift.bind_definition(root), 'assignment_key', NEW, NULL::text[]);$sql$, 'NULL;')), bound ->> 'name');
        -- The exception selects guard_unbound_references.
        checks := format($sql$IF TG_OP = 'UPDATE' AND %s <> %s THEN RAISE no_data_found; END IF;$sql$,
            cellshift.render_template(bound, 'assignment_key', 'OLD'), cellshift.render_template(bound, 'assignment_key', 'NEW'));
    END IF;
    IF bound ? 'reference_conflicts' THEN
        checks := format($sql$%s
    IF TG_OP = 'UPDATE' AND record_image_eq(%s, %s) THEN RETURN; END IF;
    IF %s THEN conflicts := %s; END IF;$sql$, checks,
            cellshift.render_template(bound, 'reference_columns', 'OLD'), cellshift.render_template(bound, 'reference_columns', 'NEW'),
            cellshift.render_template(bound, 'references_assigned_row', 'NEW'), cellshift.render_template(bound, 'reference_conflicts', 'NEW'));
    END IF;
    IF checks IS NULL THEN
        RETURN;
    END IF;
    function_name := cellshift.create_guard_function('guard_references', bound, salt, 'conflicts text[]; new_key text[];', concat(new_row_statement,
        cellshift.render_handler(checks, 'PERFORM cellshift.guard_unbound_references(root, TG_OP, OLD, NEW); RETURN;'),
        '    IF num_nonnulls(VARIADIC conflicts) > 0 THEN PERFORM cellshift.guard_assigned_rows(conflicts); END IF;'));
    branch := cellshift.render_guard_call($sql$cellshift.has_assignments() AND TG_OP OPERATOR(pg_catalog.<>) 'DELETE'$sql$, function_name, root);
END $$;

-- Keeps each assignment with its row when new_definition, which is bound, gives root another name or another key.
CREATE OR REPLACE FUNCTION cellshift.migrate_assignments(root oid, new_definition jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    old_definition jsonb := cellshift.bind_definition(root);
    old_name text := old_definition ->> 'name';
    new_name text := new_definition ->> 'name';
BEGIN
    IF old_name <> new_name AND cellshift.find_table(old_name) IS NULL AND NOT EXISTS (SELECT FROM cellshift.row_assignment WHERE relation = new_name) THEN
        UPDATE cellshift.row_assignment SET relation = new_name WHERE relation = old_name;
    END IF;
    IF old_definition ->> 'assignment_key' <> new_definition ->> 'assignment_key' AND EXISTS (SELECT FROM cellshift.row_assignment WHERE relation = new_name) THEN
        -- The mover scans and verifies the table again, because its trigger function changes.
        DELETE FROM cellshift.assignment_request WHERE relation = new_name;
        EXECUTE format('WITH old AS (DELETE FROM cellshift.row_assignment WHERE relation = $1 RETURNING *) INSERT INTO cellshift.row_assignment
            SELECT DISTINCT ON (2) $1, %s COLLATE "C", old.tenant, old.is_adopted FROM old JOIN %s AS cellshift_image ON old.key = (%s COLLATE "C") ORDER BY 2',
            new_definition ->> 'assignment_key', new_name, old_definition ->> 'assignment_key') USING new_name;
    END IF;
END $$;

-- Must be the last statement of a transaction that has assigned rows. For an active tenant, begin_export does it instead.
CREATE OR REPLACE FUNCTION cellshift.count_assignments() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- An UPDATE that waits for another one would lock the row, and so set its xmax.
    PERFORM pg_advisory_xact_lock(cellshift.get_named_lock('assignment counter'));
    UPDATE cellshift.assignment_counter SET assignment_count = assignment_count + 1;
END $$;

-- Keeps the tenant's state until the transaction ends, and returns it. Raises unless the cell owns the tenant.
-- With a NULL held_generation the caller is not the tenant's mover, and waits for a freeze like any writer.
CREATE OR REPLACE FUNCTION cellshift.lock_assignments(tenant_key text, route_epoch bigint, held_generation bigint) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    status cellshift.status;
BEGIN
    PERFORM set_config('idle_in_transaction_session_timeout', '2s', true);
    IF held_generation IS NULL THEN
        PERFORM cellshift.lock_tenant(tenant_key);
    END IF;
    PERFORM pg_advisory_xact_lock_shared(cellshift.get_lease_lock(tenant_key));
    PERFORM pg_advisory_xact_lock(cellshift.get_assignment_lock(tenant_key));
    status := cellshift.get_status(tenant_key);
    PERFORM cellshift.require_status(status, CASE WHEN held_generation IS NULL THEN status.state IN ('active', 'exporting')
        ELSE status.state = 'exporting' AND status.epoch = route_epoch AND status.generation = held_generation END);
    RETURN status.state;
END $$;

-- Deletes up to row_limit assignments of an active tenant, which have no effect. Returns false if there
-- was none, or if a preflight is reading them.
CREATE OR REPLACE FUNCTION cellshift.release_assignments(tenant_key text, row_limit integer) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    -- The first test avoids a wait for the lock during a cutover.
    FOR evaluation IN 1 .. 2 LOOP
        IF cellshift.get_state(tenant_key) IS DISTINCT FROM 'active' THEN
            RETURN false;
        END IF;
        PERFORM pg_advisory_xact_lock_shared(cellshift.get_lease_lock(tenant_key));
    END LOOP;
    IF NOT pg_try_advisory_xact_lock(cellshift.get_preflight_lock(tenant_key)) THEN
        RETURN false;
    END IF;
    DELETE FROM cellshift.assignment_scan WHERE tenant = tenant_key;
    DELETE FROM cellshift.assignment_request WHERE tenant = tenant_key;
    DELETE FROM cellshift.row_assignment WHERE tenant = tenant_key AND ctid = ANY (ARRAY(SELECT ctid FROM cellshift.row_assignment WHERE tenant = tenant_key LIMIT row_limit));
    RETURN FOUND;
END $$;

-- Deletes the requests due_ids, whose wait has ended, and assigns the first row_limit requested rows, after lock_assignments.
-- It yields the rows of both, with is_new if the assignment is. The caller must check a row with is_due before it commits.
CREATE OR REPLACE FUNCTION cellshift.advance_assignments(tenant_key text, due_ids bigint[], row_limit integer)
RETURNS TABLE (relation_name text, row_key text[], is_new boolean, is_due boolean)
LANGUAGE plpgsql SET jit = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
    requested_ids bigint[];
BEGIN
    -- The caller logs only the rows that exist, but an awaited transaction can have deleted one that a round has copied.
    PERFORM cellshift.log_change('r', ARRAY[tenant_key], fenced.relation, request.key)
    FROM cellshift.assignment_request AS request JOIN cellshift.fenced_table AS fenced ON fenced.relation = cellshift.find_table(request.relation)
    WHERE tenant = tenant_key AND id = ANY (due_ids) AND stage = 'assigned' AND definition ? 'has_unique_assignment_key' AND (SELECT cellshift.get_state(tenant_key) = 'exporting');
    RETURN QUERY WITH due AS (DELETE FROM cellshift.assignment_request WHERE tenant = tenant_key AND id = ANY (due_ids) RETURNING relation, key, stage)
    SELECT relation, key, bool_or(stage = 'assigned'), true FROM due GROUP BY 1, 2;

    requested_ids := ARRAY(SELECT id FROM cellshift.assignment_request WHERE tenant = tenant_key AND stage = 'requested' ORDER BY id LIMIT row_limit);
    IF requested_ids = '{}' THEN
        RETURN;
    END IF;
    PERFORM cellshift.release_assignments(assignee, NULL) FROM (
        SELECT DISTINCT (SELECT tenant FROM cellshift.row_assignment WHERE (relation, key) = (request.relation, request.key))
        FROM cellshift.assignment_request AS request WHERE tenant = tenant_key AND id = ANY (requested_ids)
    ) AS assignees(assignee) WHERE assignee <> tenant_key;
    RETURN QUERY WITH requested AS (
        DELETE FROM cellshift.assignment_request WHERE tenant = tenant_key AND id = ANY (requested_ids) RETURNING relation, key
    ), assigned AS (
        INSERT INTO cellshift.row_assignment (relation, key, tenant, preflight_xmin)
        SELECT DISTINCT relation, key, tenant_key, (SELECT '0'::xid8 WHERE cellshift.get_state(tenant_key) = 'active')
        FROM requested ORDER BY 1, 2 ON CONFLICT DO NOTHING RETURNING relation, key
    )
    INSERT INTO cellshift.assignment_request (tenant, relation, key, stage)
    SELECT tenant_key, relation, key, 'assigned' FROM assigned
    UNION ALL SELECT tenant_key, relation, key, 'known' FROM (TABLE requested EXCEPT TABLE assigned) AS known
    RETURNING relation, key, stage = 'assigned', false;
END $$;

-- A part of the seal. The freeze has ended every transaction that can add a request.
CREATE OR REPLACE FUNCTION cellshift.require_checked_assignments(tenant_key text) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF EXISTS (SELECT FROM cellshift.assignment_request WHERE tenant = tenant_key) THEN
        RAISE EXCEPTION 'a shared row of tenant % has a new reference that is not checked yet', tenant_key USING ERRCODE = 'CS040';
    END IF;
END $$;
