-- After a remap, an ID that a client has read before the cutover names another tenant's row. The fence refuses such a
-- write if the session has named the remapped tenant.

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
