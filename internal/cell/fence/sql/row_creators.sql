-- A tenant can insert a shared row, and reference it only after a move. So the fence records the creator
-- of every shared row, also while no tenant moves, and a move takes those rows along.
-- It does the same for a row whose owner columns are NULL, which blocks the moves of its creator, and no other tenant's.

-- Gives the record of a row the key new_key, or deletes it if that is NULL. Returns true if new_key has got a record.
-- A sequential scan would conflict with every SERIALIZABLE insert.
CREATE OR REPLACE FUNCTION cellshift.change_creator_key(root oid, old_key text[], new_key text[]) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
    WITH deleted AS (
        DELETE FROM cellshift.row_creator WHERE ctid = (
            SELECT ctid FROM cellshift.row_creator WHERE key = old_key COLLATE "C" AND relation::oid::bigint = root::bigint ORDER BY created_at DESC LIMIT 1 FOR UPDATE SKIP LOCKED)
        RETURNING tenant)
    INSERT INTO cellshift.row_creator (relation, key, tenant) SELECT root, new_key, tenant FROM deleted WHERE new_key IS NOT NULL;
    RETURN FOUND;
END $$;

-- Gives root the records of replaced_root, whose name it has taken, as in a migration that rebuilds a table. That migration's own insertions hide none of them.
CREATE OR REPLACE FUNCTION cellshift.inherit_creators(root oid, replaced_root oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM cellshift.row_creator WHERE relation = root AND coalesce(tenant, '') = ''
        AND key IN (SELECT key FROM cellshift.row_creator WHERE relation = replaced_root);
    INSERT INTO cellshift.row_creator (relation, key, tenant, created_at) SELECT root, key, tenant, created_at FROM cellshift.row_creator WHERE relation = replaced_root;
    DELETE FROM cellshift.row_creator WHERE relation = replaced_root AND NOT EXISTS (SELECT FROM pg_class WHERE oid = replaced_root);
END $$;

-- old_key and new_key are NULL for an image that is absent or has an owner. guard_unowned_row locks a moving tenant.
CREATE OR REPLACE FUNCTION cellshift.record_null_owner(root oid, old_key text[], new_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF old_key IS NOT NULL THEN
        FOUND := cellshift.change_creator_key(root, old_key, new_key) IS NULL;
    ELSIF current_setting('cellshift.checked_tenant', true) <> '' THEN
        INSERT INTO cellshift.row_creator (relation, key, tenant) VALUES (root, new_key, current_setting('cellshift.checked_tenant'));
    END IF;
END $$;

-- The statements that set old_key and new_key to the values of the template template_name.
CREATE OR REPLACE FUNCTION cellshift.render_creator_keys(bound jsonb, template_name text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    statements constant text := $sql$IF TG_OP <> 'INSERT' THEN old_key := %s; END IF;
    IF TG_OP <> 'DELETE' THEN new_key := %s; END IF;$sql$;
    evaluation constant text := 'cellshift.evaluate_template(cellshift.bind_definition(root), %L, %s, NULL::text[])';
BEGIN
    RETURN cellshift.render_handler(format(statements, cellshift.render_template(bound, template_name, 'OLD'), cellshift.render_template(bound, template_name, 'NEW')),
        -- A migration can have dropped the key. The write must not fail for that.
        cellshift.render_handler(format(statements, format(evaluation, template_name, 'OLD'), format(evaluation, template_name, 'NEW')), 'RETURN;'));
END $$;

-- The WHEN clause of a trigger function that maintains row_creator. Both results are NULL unless the table is shared or its owner columns can be NULL.
CREATE OR REPLACE FUNCTION cellshift.create_creator_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
BEGIN
    IF bound ? 'assignment_key' THEN
        function_name := cellshift.create_guard_function('guard_creator', bound, salt, 'old_key text[]; new_key text[];', cellshift.render_creator_keys(bound, 'assignment_key')
            || CASE WHEN bound ? 'has_unique_assignment_key' THEN $sql$    IF TG_OP = 'INSERT' AND new_key IS NOT NULL THEN
        IF cellshift.get_checked_tenant() IS NULL THEN FOUND := cellshift.supersede_creator(root, new_key) IS NULL; END IF;
        FOUND := cellshift.record_creator(root, new_key) IS NULL;
    ELSIF old_key IS DISTINCT FROM new_key THEN
        IF NOT cellshift.change_creator_key(root, old_key, new_key) THEN FOUND := cellshift.supersede_creator(root, new_key) IS NULL; END IF;
    END IF;$sql$ ELSE $sql$    IF TG_OP = 'INSERT' AND new_key IS NOT NULL THEN
        FOUND := cellshift.record_creator(root, new_key) IS NULL;
    ELSIF old_key IS DISTINCT FROM new_key THEN
        FOUND := cellshift.change_creator_key(root, old_key, new_key);
    END IF;$sql$ END);
        branch := cellshift.render_guard_call(NULL, function_name, root);
    ELSIF bound ? 'null_owner_key' THEN
        function_name := cellshift.create_guard_function('guard_null_owner', bound, salt, 'old_key text[]; new_key text[];', cellshift.render_creator_keys(bound, 'null_owner_key')
            || '    IF old_key IS DISTINCT FROM new_key THEN FOUND := cellshift.record_null_owner(root, old_key, new_key) IS NULL; END IF;');
        -- Without the event triggers, the trigger function can outlive the names of the columns.
        branch := cellshift.render_guard_call(CASE WHEN cellshift.has_event_triggers()
            THEN 'new_has_null_owner AND new_tid IS NOT NULL OR old_has_null_owner AND old_tid IS NOT NULL' END, function_name, root);
    END IF;
END $$;
