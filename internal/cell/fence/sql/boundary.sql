-- The writes that concern a moving tenant although their row is not the tenant's. While the tenant is exporting they are
-- recorded in boundary_write under its write lock, so the check inside a freeze sees all of them. Afterwards they are refused.
--
--   referrer       Another owner's row has a new reference to a row of the tenant.
--   unowned        The tenant's session has written a row for which the table's rule yields no tenant.
--   ended_key      A parent of the tenant has been deleted, or has got another key, and no foreign key protects its children.
--   own_change     The tenant's session has written a row of a reference table.
--   other_change   Another session has, on the source or the target, or a session without a tenant has written a row without an owner.
--                  This takes no lock: a write that misses the freeze is equivalent to one after the cutover.
--                  The target's removal of a key is not, because its foreign keys were checked before the tenant's rows arrived.

-- The tenant for which the transaction has passed the read guard, or NULL.
CREATE OR REPLACE FUNCTION cellshift.get_checked_tenant() RETURNS text
LANGUAGE sql STABLE RETURN nullif(current_setting('cellshift.checked_tenant', true), '');

CREATE OR REPLACE FUNCTION cellshift.record_boundary_write(tenant_key text, write_cause text, root oid, row_key text[]) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    current_state text := CASE WHEN cellshift.is_unfiltered_on_pinned_path(tenant_key) THEN 'active' ELSE cellshift.lock_tenant(tenant_key) END;
BEGIN
    IF current_state = 'exporting' THEN
        INSERT INTO cellshift.boundary_write (tenant, cause, relation, key) VALUES (tenant_key, write_cause, root, row_key);
    ELSIF current_state <> 'active' THEN
        PERFORM cellshift.raise_refusal(tenant_key, current_state);
    END IF;
END $$;

-- A row without an owner can be any tenant's, unless its session has named one.
CREATE OR REPLACE FUNCTION cellshift.guard_unowned_row(root oid, row_key text[], has_undeclared_type boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF cellshift.get_checked_tenant() IS NOT NULL THEN
        PERFORM cellshift.record_boundary_write(cellshift.get_checked_tenant(), 'unowned', root, row_key);
    ELSIF has_undeclared_type THEN
        PERFORM cellshift.record_boundary_write(tenant_key, 'unowned', root, row_key) FROM unnest(cellshift.list_exporting_tenants()) AS tenant_key;
    ELSE
        INSERT INTO cellshift.boundary_write (tenant, cause, relation, key)
        SELECT tenant_key, 'other_change', root, row_key FROM unnest(cellshift.list_exporting_tenants()) AS tenant_key;
    END IF;
END $$;

-- The key of an absent row image is NULL.
CREATE OR REPLACE FUNCTION cellshift.guard_reference_row(root oid, old_key text[], new_key text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.record_boundary_write(cellshift.get_checked_tenant(), 'own_change', root, old_key),
        cellshift.record_boundary_write(cellshift.get_checked_tenant(), 'own_change', root, nullif(new_key, old_key));
    IF cellshift.has_import() AND nullif(old_key, new_key) IS NOT NULL THEN
        -- The source of a move is the target of its revert.
        PERFORM pg_advisory_xact_lock_shared(cellshift.get_removal_lock(tenant_key)) FROM unnest(cellshift.list_moving_tenants()) AS tenant_key;
    END IF;
    INSERT INTO cellshift.boundary_write (tenant, cause, relation, key)
    SELECT tenant_key, 'other_change', root, row_key
    FROM unnest(cellshift.list_moving_tenants()) AS tenant_key, (VALUES (old_key), (nullif(new_key, old_key))) AS changed(row_key)
    WHERE row_key IS NOT NULL AND tenant_key IS DISTINCT FROM cellshift.get_checked_tenant();
END $$;

-- The distinct elements of tenant_keys that may be in another state than active.
CREATE OR REPLACE FUNCTION cellshift.select_filtered_tenants(tenant_keys text[]) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
    tenant_key text;
    filtered text[] := '{}';
BEGIN
    FOREACH tenant_key IN ARRAY coalesce(tenant_keys, '{}') LOOP
        IF NOT cellshift.is_unfiltered_on_pinned_path(tenant_key) AND tenant_key <> ALL (filtered) THEN
            filtered := filtered || tenant_key;
        END IF;
    END LOOP;
    RETURN filtered;
END $$;

-- The template for an array with the owner of each row that a row references. A column whose foreign key a migration has
-- dropped references nothing, and can already have another type. bound_columns is as in bind_record.
CREATE OR REPLACE FUNCTION cellshift.join_crossing_references(fenced cellshift.fenced_table, bound_columns jsonb) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    constrained_columns text[] := ARRAY(SELECT cellshift.quote_name(attname) FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE contype = 'f' AND conrelid = ANY (ARRAY(SELECT cellshift.list_members(fenced.relation))));
BEGIN
    RETURN (SELECT 'ARRAY[' || string_agg(CASE WHEN NOT reference ? 'foreign_key_column'
            OR bound_columns -> cellshift.quote_name(reference ->> 'foreign_key_column') ->> 'bound_name' = ANY (constrained_columns)
            THEN reference ->> 'owner' ELSE 'NULL::pg_catalog.text' END, ', ' ORDER BY reference_index) || ']'
        FROM jsonb_array_elements(fenced.definition -> 'crossing_references') WITH ORDINALITY AS elements(reference, reference_index));
END $$;

-- The body of a function with the parameters of a guard. recovery handles SQL that does not match the catalog.
CREATE OR REPLACE FUNCTION cellshift.render_boundary_rule(bound jsonb, is_reference text, recovery text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    has_references boolean := bound -> 'templates' ? 'referenced_owners';
    keys constant text := $template$
        old_key := CASE WHEN TG_OP <> 'INSERT' THEN @OLD.key@ END;
        new_key := CASE WHEN TG_OP <> 'DELETE' THEN @NEW.key@ END;$template$;
    reference_guard constant text := 'PERFORM cellshift.guard_reference_row(root, old_key, new_key);';
BEGIN
    RETURN cellshift.render_handler(cellshift.render_statements(bound, concat(CASE WHEN has_references THEN $template$
    IF TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND NOT record_image_eq(@OLD.crossing_columns@, @NEW.crossing_columns@) THEN
        referenced_owners := cellshift.select_filtered_tenants(@NEW.referenced_owners@);
        IF referenced_owners <> '{}' THEN referenced_owners := array_remove(referenced_owners, @NEW.owner@ COLLATE "default"); END IF;
    END IF;$template$ END, CASE WHEN bound -> 'templates' ? 'displaced_owners' THEN $template$
    IF (TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND @OLD.links@ IS DISTINCT FROM @NEW.links@) AND cellshift.has_old_copy() THEN
        displaced_owners := @NEW.displaced_owners@;
        IF displaced_owners <> '{}' THEN displaced_owners := array_remove(displaced_owners, @NEW.owner@ COLLATE "default"); END IF;
    END IF;$template$ END, CASE WHEN is_reference = 'true' THEN keys
        WHEN has_references THEN concat(E'\n    IF referenced_owners <> ''{}''', ' OR ' || nullif(is_reference, 'false'), ' THEN', keys, E'\n    END IF;') END)), recovery)
    || cellshift.render_statements(bound, $template$
    IF displaced_owners <> '{}' THEN PERFORM cellshift.refuse_displacement(root, displaced_owners); END IF; -- if displaced_owners
    IF referenced_owners <> '{}' THEN PERFORM cellshift.record_boundary_write(cellshift_tenant, 'referrer', root, new_key) FROM unnest(referenced_owners) AS cellshift_tenant; END IF; -- if referenced_owners
$template$) || CASE is_reference WHEN 'false' THEN '' WHEN 'true' THEN '    ' || reference_guard ELSE format('    IF %s THEN %s END IF;', is_reference, reference_guard) END;
END $$;

-- Defines guard_unbound_boundary, which binds the table's definition and evaluates each template as dynamic SQL, slowly.
DO $$
DECLARE
    -- The only operand is the whole row.
    dynamic_definition jsonb := '{"operands": [{"bound_name": "*"}]}'::jsonb || jsonb_build_object('templates', (
        SELECT jsonb_object_agg(key, format('cellshift.evaluate_template(bound, %L, %%s, NULL::%s)', key, value))
        FROM jsonb_each_text('{"owner": "text", "key": "text[]", "links": "text[]", "referenced_owners": "text[]", "displaced_owners": "text[]"}'))
        || jsonb_build_object('crossing_columns', $sql$ROW(cellshift.evaluate_template(bound, 'crossing_text', %s, NULL::text))$sql$));
BEGIN
    EXECUTE format($sql$CREATE OR REPLACE FUNCTION cellshift.guard_unbound_boundary(root oid, TG_OP text, OLD anyelement, NEW anyelement)
        RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L$sql$, format($template$
DECLARE
    bound jsonb := cellshift.bind_definition(root);
    referenced_owners text[]; displaced_owners text[]; old_key text[]; new_key text[];
BEGIN
    PERFORM cellshift.bind_owner_functions();
    bound := bound || jsonb_build_object('crossing_text', coalesce(bound ->> 'crossing_columns', 'NULL') || '::text');%s
END$template$, cellshift.render_boundary_rule(dynamic_definition, $sql$bound ? 'is_reference'$sql$, $sql$
    RAISE EXCEPTION 'the references of table % cannot be evaluated: %', root::regclass, SQLERRM
        USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Apply a tenancy file that matches the schema.';$sql$)));
END $$;

-- The WHEN clause of a trigger function that guards the table's new references to owned rows, its new keys, and the writes of a reference table.
-- Both results are NULL if the table needs none of these.
CREATE OR REPLACE FUNCTION cellshift.create_boundary_guard(root oid, bound jsonb, salt text, OUT branch text, OUT function_name text)
LANGUAGE plpgsql AS $$
BEGIN
    IF bound ?| '{is_reference, referenced_owners, displaced_owners}' THEN
        function_name := cellshift.create_guard_function('guard_boundary', bound, salt, 'referenced_owners text[]; displaced_owners text[]; old_key text[]; new_key text[];',
            cellshift.render_boundary_rule(bound, (bound ? 'is_reference')::text, 'PERFORM cellshift.guard_unbound_boundary(root, TG_OP, OLD, NEW); RETURN;'));
        branch := cellshift.render_guard_call('cellshift.has_assignments()' ||
            CASE WHEN bound ? 'is_reference' THEN '' ELSE $sql$ AND TG_OP OPERATOR(pg_catalog.<>) 'DELETE'$sql$ END, function_name, root);
    END IF;
END $$;

-- The names and types of the columns in the field list_name of a definition.
CREATE OR REPLACE FUNCTION cellshift.describe_columns(definition jsonb, list_name text) RETURNS text[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(
    SELECT concat(name, ' ', definition -> 'column_types' ->> (array_position(cellshift.get_array(definition, 'columns'), name) - 1))
    FROM unnest(cellshift.get_array(definition, list_name)) AS name);

-- Makes the records of root stand for all of its rows if new_definition gives it another key, or changes a column that children reference.
CREATE OR REPLACE FUNCTION cellshift.widen_boundary_writes(root oid, new_definition jsonb) RETURNS void
LANGUAGE sql AS $$
    UPDATE cellshift.boundary_write SET key = NULL WHERE relation = root AND key IS NOT NULL AND EXISTS (
        SELECT FROM cellshift.fenced_table WHERE relation = root AND CASE cause
            WHEN 'ended_key' THEN NOT cellshift.describe_columns(definition, 'link_columns') <@ cellshift.describe_columns(new_definition, 'link_columns')
            ELSE cellshift.describe_columns(definition, 'key_column_names') <> cellshift.describe_columns(new_definition, 'key_column_names') END)
$$;

CREATE OR REPLACE FUNCTION cellshift.has_old_copy() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cellshift.ownership WHERE has_departed AND state IN ('importing', 'sealed'));
END $$;

-- A row of an old copy that names an absent parent has its tenant from a later alternative, and would pass to the owner of a new row with that key.
CREATE OR REPLACE FUNCTION cellshift.refuse_displacement(root oid, displaced_owners text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cellshift.raise_claim_refusal(tenant_key, root) FROM unnest(displaced_owners) AS tenant_key WHERE cellshift.get_state(tenant_key) IN ('importing', 'sealed', 'stale');
END $$;
