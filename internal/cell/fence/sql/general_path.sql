-- The write rule: what the fence does for any write to an owned table. It is rendered for each table, as the function that a session
-- compiles when the shortcut has declined a write, and once for all tables whose generated SQL no longer matches the catalog.

-- Makes statements survive SQL that no longer matches the catalog: a write excludes concurrent DDL on its own
-- table, but not on an ancestor. They must not include the logging, which would assign an xid to the subtransaction.
CREATE OR REPLACE FUNCTION cellshift.render_handler(statements text, recovery text) RETURNS text
LANGUAGE sql STABLE RETURN format($template$
BEGIN %s
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR no_data_found OR too_many_rows THEN
    %s
WHEN cardinality_violation THEN
    RAISE EXCEPTION USING ERRCODE = cellshift.select_refusal_code(), SCHEMA = 'cellshift', MESSAGE = 'the snapshot of this transaction has a deleted and a new parent row with one key';
END;
$template$, statements, recovery);

-- True if DDL that does not lock the table can invalidate the SQL of its rule.
CREATE OR REPLACE FUNCTION cellshift.can_be_outdated(bound jsonb) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN bound -> 'ancestors' <> '[]' OR bound ? 'enum_types';

-- The body of a function with the parameters of guard_write. It runs after the write, when its xid exists. recovery, unless it is NULL,
-- handles SQL that does not match the catalog. The fields of properties are SQL for the table's properties of the same names.
CREATE OR REPLACE FUNCTION cellshift.render_write_rule(bound jsonb, properties jsonb, recovery text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    statements text;
    claims text;
BEGIN
    -- The statements of these templates would have no effect.
    bound := jsonb_set(bound, '{templates}', (bound -> 'templates') - array_remove(ARRAY[
        CASE WHEN bound -> 'link_columns' = '[]' THEN 'links' END, CASE WHEN bound -> 'link_columns' = '[]' THEN 'successor' END,
        CASE WHEN bound #> '{templates, claimant}' = bound #> '{templates, owner}' AND bound -> 'chain' = '[]' THEN 'claimant' END], NULL));
    -- A row without a tenant is resolved again, together with is_dangling, because its parent can appear between two snapshots.
    statements := cellshift.render_statements(bound, concat($template$
    is_reparented := TG_OP = 'UPDATE' AND @OLD.owner_columns@ IS DISTINCT FROM @NEW.owner_columns@ COLLATE "C";
    IF TG_OP <> 'INSERT' THEN
        old_owner := @OLD.owner@;
        old_key := @OLD.key@;
        old_links := @OLD.links@; -- if links
        -- An import's row can precede its parent, also under a foreign key, and a cascade can have deleted the parent of a fenced row. -- if claimant
        IF old_owner IS NULL AND (cellshift.has_import() OR current_setting('cellshift.has_cascaded', true) = 'on') THEN old_owner := @OLD.claimant@; END IF; -- if claimant
        IF old_owner IS NULL THEN$template$, CASE WHEN bound #>> '{templates, is_dangling}' <> 'false' AND properties ->> 'has_enforced_ancestors' <> 'true' THEN concat($template$
            -- The parent can also appear while the write waits for a freeze.
            IF $template$, 'NOT ' || nullif(properties ->> 'has_enforced_ancestors', 'false') || ' AND ',
            '@OLD.is_dangling@ THEN FOUND := cellshift.lock_orphan_owners(@OLD.parent_digests@) IS NULL; END IF;') END, $template$
            SELECT @OLD.owner@, @OLD.is_dangling@ INTO old_owner, old_is_dangling;
        END IF;
    END IF;
    IF TG_OP <> 'DELETE' THEN
        new_owner := CASE WHEN TG_OP = 'UPDATE' AND NOT is_reparented THEN old_owner ELSE @NEW.owner@ END;
        new_key := @NEW.key@;
        new_links := @NEW.links@; -- if links
        IF new_owner IS NULL THEN SELECT @NEW.owner@, @NEW.is_dangling@ INTO new_owner, new_is_dangling; END IF;
        IF new_owner IS NULL AND NOT new_is_dangling AND cellshift.has_assignments() THEN -- if needs_owner
            needs_owner := @NEW.needs_owner@; -- if needs_owner
            has_undeclared_type := @NEW.has_undeclared_type@; -- if has_undeclared_type
        END IF; -- if needs_owner
    ELSE -- if successor
        -- One statement can delete a parent and insert its key again, with another parent. -- if successor
        successor := @OLD.successor@; -- if successor
        IF successor IS NOT NULL THEN is_reparented := true; new_owner := successor[1]; new_key := old_key; new_links := old_links; END IF; -- if successor
    END IF;
$template$));
    IF bound -> 'templates' ?| '{link_hashes, parent_digests}' THEN
        statements := statements || cellshift.render_statements(bound, $template$    IF TG_OP = 'UPDATE' AND current_setting('cellshift.migration', true) <> '' THEN
        IF old_is_dangling AND old_owner IS NULL AND cellshift.has_replaced_keys(@OLD.parent_digests@, new_owner) THEN old_owner := new_owner; old_is_dangling := false; END IF; -- if parent_digests
        IF old_links <> new_links THEN FOUND := cellshift.record_deleted_keys(cellshift.combine_with_tenant(@OLD.link_hashes@, old_owner)) IS NULL; END IF; -- if link_hashes
    END IF;
$template$);
    END IF;
    IF bound -> 'templates' ? 'parent_digests' THEN
        -- The tenant can insert the parent in a later transaction, which a cutover must not separate from this one.
        statements := statements || cellshift.render_statements(bound, $template$    IF new_owner IS NULL AND new_is_dangling AND (TG_OP = 'INSERT' OR is_reparented) THEN awaits_parent := @NEW.needs_owner@; END IF; -- if needs_owner
$template$);
    END IF;
    IF bound -> 'templates' ?| '{link_hashes, parent_owners}' THEN
        statements := statements || cellshift.render_statements(bound, $template$    IF cellshift.has_import() THEN
        old_hashes := @OLD.link_hashes@; -- if link_hashes
        IF (TG_OP = 'INSERT' AND @NEW.locks_zone@) IS NOT TRUE THEN -- if locks_zone
        new_hashes := @NEW.link_hashes@; -- if link_hashes
        END IF; -- if locks_zone
        IF TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND is_reparented THEN parent_owners := @NEW.parent_owners@; END IF; -- if parent_owners
    END IF;
$template$);
        claims := format($template$
    IF cellshift.has_import() THEN
        FOUND := cellshift.guard_claims(root, TG_RELID, new_tid, %s, old_hashes, new_hashes, parent_owners) IS NULL;
    END IF;$template$, properties ->> 'link_enforced');
    END IF;
    RETURN format($template$
DECLARE
    is_reparented boolean; successor text[]; fenced text[]; parent_owners text[]; needs_owner boolean; awaits_parent boolean; has_undeclared_type boolean;
    old_owner text; old_is_dangling boolean; old_key text[]; old_links text[]; old_hashes bigint[];
    new_owner text; new_is_dangling boolean; new_key text[]; new_links text[]; new_hashes bigint[];
BEGIN%s%s%s
    fenced := cellshift.guard_change(root, TG_RELID, new_tid, is_reparented,
        old_owner, old_is_dangling, old_key, old_links, new_owner, new_is_dangling, new_key, new_links, %s, %s, %s);
    IF fenced IS NOT NULL THEN
        -- No abort or purge would find a row that an action has taken from the copy.
        IF TG_OP = 'UPDATE' AND is_reparented AND new_owner IS DISTINCT FROM old_owner AND new_is_dangling IS NOT TRUE THEN
            PERFORM cellshift.raise_refusal(fenced[1], fenced[2]);
        END IF;
        PERFORM cellshift.admit_cascade(fenced, TG_RELID, TG_OP, old_tid, OLD, NEW);%s%s
    END IF;
END$template$, CASE WHEN recovery IS NULL THEN statements ELSE cellshift.render_handler(statements, recovery) END,
        '    IF ' || (properties ->> 'is_shared') || ' THEN PERFORM cellshift.log_shared_change(root, old_key, new_key); RETURN; END IF;',
        claims, properties ->> 'link_columns', properties ->> 'link_enforced', properties ->> 'has_fallback_descendants', CASE WHEN bound ? 'recorded_name' THEN
            cellshift.render_statements(bound, E'\n        PERFORM cellshift.record_lost_links(fenced[1], root, old_links, new_links, @OLD.link_hashes@);') END,
        cellshift.render_statements(bound, $template$
    ELSIF needs_owner THEN PERFORM cellshift.guard_unowned_row(root, new_key, has_undeclared_type); -- if needs_owner
    ELSIF awaits_parent THEN PERFORM cellshift.record_awaiting_child(root, new_key); -- if parent_digests$template$));
END $$;

CREATE OR REPLACE FUNCTION cellshift.render_general_path(bound jsonb, has_handler boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN cellshift.render_write_rule(bound, jsonb_build_object(
        'link_columns', quote_literal(cellshift.get_array(bound, 'link_columns')), 'link_enforced', quote_literal(cellshift.get_array(bound, 'link_enforced')),
        'has_enforced_ancestors', bound ? 'has_enforced_ancestors', 'has_fallback_descendants', quote_nullable(bound ->> 'has_fallback_descendants')),
        CASE WHEN has_handler THEN 'PERFORM cellshift.guard_unbound_change(root, TG_RELID, TG_OP, old_tid, new_tid, OLD, NEW); RETURN;' END);
END $$;

-- Defines guard_unbound_change, which binds the table's definition and evaluates each template as dynamic SQL, slowly.
-- If the rule cannot be evaluated at all, the write passes only on a cell that no move has affected.
DO $$
DECLARE
    -- The only operand is the whole row.
    dynamic_definition jsonb := jsonb_build_object('recorded_name', '', 'operands', '[{"bound_name": "*"}]'::jsonb, 'templates', (
        SELECT jsonb_object_agg(key, format('cellshift.evaluate_template(bound, %L, %%s, NULL::%s)', key, value)) FROM jsonb_each_text('{
            "owner": "text", "claimant": "text", "owner_columns": "text", "is_dangling": "boolean", "key": "text[]", "links": "text[]",
            "successor": "text[]", "link_hashes": "bigint[]", "locks_zone": "boolean", "parent_owners": "text[]",
            "parent_digests": "bigint[]", "needs_owner": "boolean", "has_undeclared_type": "boolean"}')));
    properties jsonb := jsonb_build_object(
        'link_columns', $sql$cellshift.get_array(bound, 'link_columns')$sql$, 'link_enforced', $sql$cellshift.get_array(bound, 'link_enforced')::boolean[]$sql$,
        'has_enforced_ancestors', $sql$bound ? 'has_enforced_ancestors'$sql$, 'has_fallback_descendants', $sql$(bound -> 'has_fallback_descendants')::boolean$sql$,
        'is_shared', $sql$(bound -> 'is_shared')::boolean$sql$);
BEGIN
    EXECUTE format($sql$CREATE OR REPLACE FUNCTION cellshift.guard_unbound_change(root oid, leaf oid, operation text, old_tid tid, new_tid tid,
        old_row anyelement, new_row anyelement) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L$sql$, format($template$
DECLARE
    TG_RELID ALIAS FOR leaf; TG_OP ALIAS FOR operation; OLD ALIAS FOR old_row; NEW ALIAS FOR new_row;
    bound jsonb := cellshift.bind_definition(root);
BEGIN
    PERFORM cellshift.bind_owner_functions();%s;
END$template$, cellshift.render_write_rule(dynamic_definition, properties, $sql$
    IF cellshift.list_exporting_tenants() = '{}' AND NOT EXISTS (SELECT FROM cellshift.ownership WHERE has_departed OR state = 'importing') THEN
        RETURN;
    END IF;
    RAISE EXCEPTION 'the tenancy rule of table % cannot be evaluated: %', root::regclass, SQLERRM
        USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Apply a tenancy file that matches the schema.';$sql$)));
END $$;
