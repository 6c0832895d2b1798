-- Generates the function that guards any write to an owned table. A session compiles it only when
-- the trigger function's shortcut has declined a write.

-- The statements that compute the arguments of guard_change. They run after the write, when its xid exists.
-- A row without a tenant is resolved again, together with is_dangling, because its parent can appear between two snapshots.
CREATE OR REPLACE FUNCTION cellshift.render_owned_statements(bound jsonb) RETURNS text
LANGUAGE sql STABLE RETURN cellshift.render_statements(bound, concat($template$
    is_reparented := TG_OP = 'UPDATE' AND @OLD.owner_columns@ IS DISTINCT FROM @NEW.owner_columns@ COLLATE "C";
    IF TG_OP <> 'INSERT' THEN
        old_owner := @OLD.owner@;
        old_key := @OLD.key@;
        old_links := @OLD.links@;
        -- An import's row can precede its parent, also under a foreign key.
        IF old_owner IS NULL AND cellshift.has_import() THEN old_owner := @OLD.claimant@; END IF;
        IF old_owner IS NULL THEN$template$, CASE WHEN NOT bound ? 'has_enforced_ancestors' THEN $template$
            -- The parent can also appear while the write waits for a freeze.
            IF @OLD.is_dangling@ THEN FOUND := cellshift.lock_possible_owners() IS NULL; END IF;$template$ END, $template$
            SELECT @OLD.owner@, @OLD.is_dangling@ INTO old_owner, old_is_dangling;
        END IF;
    END IF;
    IF TG_OP <> 'DELETE' THEN
        new_owner := CASE WHEN TG_OP = 'UPDATE' AND NOT is_reparented THEN old_owner ELSE @NEW.owner@ END;
        new_key := @NEW.key@;
        new_links := @NEW.links@;
        IF new_owner IS NULL THEN SELECT @NEW.owner@, @NEW.is_dangling@ INTO new_owner, new_is_dangling; END IF;
    ELSE
        -- One statement can delete a parent and insert its key again, with another parent.
        successor := @OLD.successor@;
        IF successor IS NOT NULL THEN is_reparented := true; new_owner := successor[1]; new_key := old_key; new_links := old_links; END IF;
    END IF;
$template$));

-- Makes statements survive SQL that no longer matches the catalog: a write excludes concurrent DDL on its own
-- table, but not on an ancestor. They must not include the logging, which would assign an xid to the subtransaction.
CREATE OR REPLACE FUNCTION cellshift.render_handler(statements text, recovery text) RETURNS text
LANGUAGE sql STABLE RETURN format($template$
BEGIN %s
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR no_data_found OR too_many_rows THEN
    %s
WHEN cardinality_violation THEN
    RAISE serialization_failure USING MESSAGE = 'the snapshot of this transaction has a deleted and a new parent row with one key';
END;
$template$, statements, recovery);

CREATE OR REPLACE FUNCTION cellshift.render_general_path(bound jsonb, has_handler boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    statements text := cellshift.render_owned_statements(bound);
    claims text;
BEGIN
    IF bound ? 'link_hashes' OR bound ? 'parent_owners' THEN
        statements := statements || cellshift.render_statements(bound, $template$    IF cellshift.has_import() THEN
        old_hashes := @OLD.link_hashes@;
        new_hashes := @NEW.link_hashes@;
        IF TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND is_reparented THEN parent_owners := @NEW.parent_owners@; END IF;
    END IF;
$template$);
        claims := format($template$
    IF cellshift.has_import() THEN
        FOUND := cellshift.guard_claims(root, TG_RELID, new_tid, %L, old_hashes, new_hashes, parent_owners) IS NULL;
    END IF;$template$, cellshift.get_array(bound, 'link_enforced'));
    END IF;
    IF has_handler THEN
        statements := cellshift.render_handler(statements, 'PERFORM cellshift.guard_unbound_change(root, TG_RELID, TG_OP, old_tid, new_tid, OLD, NEW); RETURN;');
    END IF;
    RETURN format($template$
DECLARE
    is_reparented boolean; successor text[]; fenced text[]; parent_owners text[];
    old_owner text; old_is_dangling boolean; old_key text[]; old_links text[]; old_hashes bigint[];
    new_owner text; new_is_dangling boolean; new_key text[]; new_links text[]; new_hashes bigint[];
BEGIN%s%s
    fenced := cellshift.guard_change(root, TG_RELID, new_tid, is_reparented,
        old_owner, old_is_dangling, old_key, old_links, new_owner, new_is_dangling, new_key, new_links, %L, %L, %L);
    IF fenced IS NOT NULL THEN
        PERFORM cellshift.admit_cascade(fenced, TG_RELID, TG_OP, old_tid, OLD, NEW);
    END IF;
END$template$, statements, claims, cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced'), bound ->> 'has_fallback_descendants');
END $$;
