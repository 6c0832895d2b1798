-- Generates the function that guards any write to an owned table. A session compiles it only when
-- the trigger function's shortcut has declined a write.

-- The statements that accept a write if the filter allows it, and otherwise compute the
-- arguments of admit_row and guard_change. They run after the write, when its xid exists.
CREATE OR REPLACE FUNCTION cellshift.render_owned_statements(bound jsonb) RETURNS text
LANGUAGE sql STABLE RETURN format($template$
    IF TG_OP = 'INSERT' OR TG_OP = 'UPDATE' AND %3$s = %4$s COLLATE "C" THEN
        new_owner := %2$s;
        IF cellshift.is_unfiltered_on_pinned_path(new_owner) AND logs_fallback IS NULL THEN RETURN; END IF;
        old_owner := CASE WHEN TG_OP = 'UPDATE' THEN new_owner END;
    ELSIF TG_OP = 'DELETE' THEN
        old_owner := %1$s;
        -- One statement can delete a parent and insert its key again, for another tenant.
        successor := %11$s;
        IF successor IS NOT NULL THEN
            new_owner := successor[1];
            new_key := %7$s;
            new_links := %9$s;
        ELSIF cellshift.is_unfiltered_on_pinned_path(old_owner) AND logs_fallback IS NULL THEN
            RETURN;
        END IF;
    ELSE
        old_owner := %1$s;
        new_owner := %2$s;
    END IF;
    IF TG_OP <> 'INSERT' THEN
        old_key := %7$s;
        old_links := %9$s;
        -- An import's row can precede its parent, also under a foreign key.
        IF old_owner IS NULL AND cellshift.has_import() THEN old_owner := %12$s; END IF;
        IF old_owner IS NULL THEN old_is_dangling := %5$s; END IF;
    END IF;
    IF TG_OP <> 'DELETE' THEN
        new_key := %8$s;
        new_links := %10$s;
        IF new_owner IS NULL THEN new_is_dangling := %6$s; END IF;
    END IF;
$template$,
    cellshift.render_template(bound, 'owner', 'OLD'), cellshift.render_template(bound, 'owner', 'NEW'),
    cellshift.render_template(bound, 'owner_columns', 'OLD'), cellshift.render_template(bound, 'owner_columns', 'NEW'),
    cellshift.render_template(bound, 'is_dangling', 'OLD'), cellshift.render_template(bound, 'is_dangling', 'NEW'),
    cellshift.render_template(bound, 'key', 'OLD'), cellshift.render_template(bound, 'key', 'NEW'),
    cellshift.render_template(bound, 'links', 'OLD'), cellshift.render_template(bound, 'links', 'NEW'),
    cellshift.render_template(bound, 'successor', 'OLD'), coalesce(cellshift.render_template(bound, 'claimant', 'OLD'), 'NULL'));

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
    block_template text := CASE WHEN has_handler
        THEN cellshift.render_handler('%s', 'PERFORM cellshift.guard_unbound_change(root, TG_RELID, TG_OP, old_tid, new_tid, OLD, NEW); RETURN;') ELSE '%s' END;
    old_columns text := cellshift.render_template(bound, 'owner_columns', 'OLD');
    new_columns text := cellshift.render_template(bound, 'owner_columns', 'NEW');
    statements text := cellshift.render_owned_statements(bound);
    claims text;
    reparenting text;
BEGIN
    IF bound ? 'link_hashes' THEN
        claims := format('old_hashes := %s; new_hashes := %s;',
            cellshift.render_template(bound, 'link_hashes', 'OLD'), cellshift.render_template(bound, 'link_hashes', 'NEW'));
    END IF;
    IF bound -> 'ancestors' <> '[]' THEN
        -- Under a foreign key, guard_change finds a new dangling row, but not one that has changed its parent.
        claims := format($sql$%s IF TG_OP <> 'DELETE' AND %s IS DISTINCT FROM %s COLLATE "C" THEN parent_owners := %s; END IF;$sql$,
            claims, old_columns, new_columns,
            coalesce(cellshift.render_template(bound, 'parent_owners', 'NEW'), $sql$CASE TG_OP WHEN 'UPDATE' THEN ARRAY[''] END$sql$));
    END IF;
    IF claims IS NOT NULL THEN
        claims := format($template$
    IF cellshift.has_import() THEN %s
        FOUND := cellshift.guard_claims(root, TG_RELID, new_tid, %L, old_hashes, new_hashes, parent_owners) IS NULL;
    END IF;$template$, format(block_template, claims), cellshift.get_array(bound, 'link_enforced'));
    END IF;
    IF (bound -> 'has_fallback_descendants')::boolean THEN
        statements := format($template$
    logs_fallback := CASE WHEN TG_OP = 'UPDATE' AND %s = %s COLLATE "C" AND %s = %s THEN NULL
        WHEN cellshift.list_exporting_tenants() <> '{}' THEN true END;$template$, old_columns, new_columns,
            cellshift.render_template(bound, 'links', 'OLD'), cellshift.render_template(bound, 'links', 'NEW')) || statements;
    END IF;
    IF bound -> 'ancestors' <> '[]' AND bound -> 'link_columns' <> '[]' THEN
        reparenting := format($template$
    ELSIF new_owner = old_owner AND %s IS DISTINCT FROM %s COLLATE "C" THEN
        PERFORM cellshift.log_reparenting(root, new_owner, %L, new_links);$template$, old_columns, new_columns, cellshift.get_array(bound, 'link_columns'));
    END IF;
    RETURN format($template$
DECLARE
    logs_fallback boolean; successor text[]; fenced text[]; parent_owners text[];
    old_owner text; old_is_dangling boolean; old_key text[]; old_links text[]; old_hashes bigint[];
    new_owner text; new_is_dangling boolean; new_key text[]; new_links text[]; new_hashes bigint[];
BEGIN%1$s%2$s
    IF logs_fallback THEN
        PERFORM cellshift.log_fallback_links(root, TG_OP, %3$L, %4$L, old_links, new_links);
    END IF;
    fenced := cellshift.guard_change(root, TG_RELID, new_tid,
        old_owner, old_is_dangling, old_key, old_links, new_owner, new_is_dangling, new_key, new_links, %3$L, %4$L);
    IF fenced IS NOT NULL THEN
        PERFORM cellshift.admit_cascade(fenced, TG_RELID, TG_OP, old_tid, OLD, NEW);%5$s
    END IF;
END$template$, claims, format(block_template, statements), cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced'), reparenting);
END $$;
