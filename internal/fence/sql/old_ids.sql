-- After a remap, an ID that a client has read before the cutover names another tenant's row. The fence refuses such a
-- write if the session has named the remapped tenant.

-- The tenant in the setting cellshift.tenant, which routers assign in every transaction, or else that of check_owner.
CREATE OR REPLACE FUNCTION cellshift.get_named_tenant() RETURNS text
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('cellshift.tenant', true), ''), current_setting('cellshift.checked_tenant', true));

-- Defines is_remapped. Like the filter, it is a constant in cached plans, so it includes the imports: an activation must not replace a function.
CREATE OR REPLACE FUNCTION cellshift.refresh_remap_flag() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.lock_filter();
    PERFORM cellshift.define_predicate('cellshift.is_remapped(text)', (
        SELECT CASE WHEN count(*) = 0 THEN 'false' ELSE format('pg_catalog.jsonb_exists(%L, $1)', jsonb_object_agg(mapping.tenant, true)) END
        FROM cellshift.key_mapping AS mapping JOIN cellshift.ownership ON ownership.tenant = mapping.tenant COLLATE "C"
        WHERE mapping.epoch >= ownership.epoch AND state <> 'foreign' AND id_offset <> 0));
END $$;

SELECT cellshift.refresh_remap_flag();

-- The ID that old_id has become in the move that brought the session's tenant here, or NULL if that move did not shift it.
CREATE OR REPLACE FUNCTION cellshift.find_new_id(schema_name text, relation_name text, key_column text, old_id bigint) RETURNS bigint
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    tenant_key text := cellshift.get_named_tenant();
BEGIN
    RETURN (SELECT old_id + id_offset FROM cellshift.key_mapping
        WHERE tenant = tenant_key AND epoch = (SELECT epoch FROM cellshift.ownership WHERE tenant = tenant_key COLLATE "C")
            AND (table_schema, table_name, column_name) = (schema_name, relation_name, key_column)
            AND old_id BETWEEN first_id AND last_id AND id_offset <> 0 AND refuses_old_ids);
END $$;

CREATE OR REPLACE FUNCTION cellshift.raise_old_id(root regclass, description text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION 'a write to table % uses %, which a move of tenant % has remapped', root, description, cellshift.get_named_tenant()
        USING ERRCODE = 'object_not_in_prerequisite_state', CONSTRAINT = 'cellshift_old_id', HINT = 'On this cell the ID does not name the same row. Read it again.';
END $$;

-- Does the search of an old ID guard with SQL that is bound to the current catalog, slowly.
CREATE OR REPLACE FUNCTION cellshift.find_unbound_old_id(root oid, operation text, old_row anyelement, new_row anyelement) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    bound jsonb := cellshift.bind_definition(root);
    query constant text := 'SELECT %s FROM (SELECT ($1).*) AS cellshift_image';
    old_id text;
BEGIN
    PERFORM cellshift.bind_owner_functions();
    IF operation <> 'INSERT' THEN
        EXECUTE format(query, bound ->> 'selecting_old_id') INTO old_id USING old_row;
    END IF;
    IF old_id IS NULL AND operation <> 'DELETE' AND bound ? 'referenced_old_id' THEN
        EXECUTE format(query, bound ->> 'referenced_old_id') INTO old_id USING new_row;
    END IF;
    RETURN old_id;
END $$;

-- The WHEN clause of a trigger function that refuses old IDs. Both results are NULL if no remap can shift a column of the table.
CREATE OR REPLACE FUNCTION cellshift.create_old_id_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
DECLARE
    checks text;
BEGIN
    IF NOT bound ? 'selecting_old_id' THEN
        RETURN;
    END IF;
    checks := format($sql$IF TG_OP <> 'INSERT' THEN cellshift_description := %s; END IF;$sql$, cellshift.render_template(bound, 'selecting_old_id', 'OLD'));
    IF bound ? 'referenced_old_id' THEN
        checks := format($sql$%s
    IF cellshift_description IS NULL AND (TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND NOT record_image_eq(%s, %s)) THEN cellshift_description := %s; END IF;$sql$, checks,
            cellshift.render_template(bound, 'shifted_columns', 'OLD'), cellshift.render_template(bound, 'shifted_columns', 'NEW'),
            cellshift.render_template(bound, 'referenced_old_id', 'NEW'));
    END IF;
    function_name := cellshift.create_guard_function('guard_old_ids', bound, salt, 'cellshift_description text;',
        cellshift.render_handler(checks, 'cellshift_description := cellshift.find_unbound_old_id(root, TG_OP, OLD, NEW);')
        || '    IF cellshift_description IS NOT NULL THEN PERFORM cellshift.raise_old_id(root, cellshift_description); END IF;');
    branch := cellshift.render_guard_call($sql$cellshift.is_remapped(cellshift.get_named_tenant())$sql$, function_name, root);
END $$;
