-- Generates the trigger function of a table. The server does it, so that the event trigger can too.

CREATE OR REPLACE FUNCTION cellshift.substitute_image(bound jsonb, field text, alias text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN replace(bound ->> field, 'cellshift_image."', alias || '."');

CREATE OR REPLACE FUNCTION cellshift.get_filter_function(bound jsonb) RETURNS text
LANGUAGE sql IMMUTABLE RETURN CASE WHEN (bound -> 'is_qualified')::boolean THEN 'cellshift.is_unfiltered' ELSE 'cellshift.is_unfiltered_on_pinned_path' END;

-- The statements that accept a write if the filter allows it, and otherwise compute the
-- arguments of admit_row and guard_change. They run after the write, when its xid exists.
CREATE OR REPLACE FUNCTION cellshift.render_owned_statements(bound jsonb) RETURNS text
LANGUAGE sql IMMUTABLE RETURN format($template$
    IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' OR TG_OP OPERATOR(pg_catalog.=) 'UPDATE' AND %3$s OPERATOR(pg_catalog.=) %4$s COLLATE pg_catalog."C" THEN
        new_owner := %2$s;
        IF %12$s(new_owner) AND logs_fallback IS NULL THEN RETURN NULL; END IF;
        old_owner := CASE WHEN TG_OP OPERATOR(pg_catalog.=) 'UPDATE' THEN new_owner END;
    ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
        old_owner := %1$s;
        -- One statement can delete a parent and insert its key again, for another tenant.
        successor := %11$s;
        IF successor IS NOT NULL THEN
            new_owner := successor[1];
            new_key := %7$s;
            new_links := %9$s;
        ELSIF %12$s(old_owner) AND logs_fallback IS NULL THEN
            RETURN NULL;
        END IF;
    ELSE
        old_owner := %1$s;
        new_owner := %2$s;
    END IF;
    IF TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN
        old_key := %7$s;
        old_links := %9$s;
        IF old_owner IS NULL THEN old_is_dangling := %5$s; END IF;
    END IF;
    IF TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN
        new_key := %8$s;
        new_links := %10$s;
        IF new_owner IS NULL THEN new_is_dangling := %6$s; END IF;
    END IF;
$template$,
    cellshift.substitute_image(bound, 'owner', 'OLD'), cellshift.substitute_image(bound, 'owner', 'NEW'),
    cellshift.substitute_image(bound, 'owner_columns', 'OLD'), cellshift.substitute_image(bound, 'owner_columns', 'NEW'),
    cellshift.substitute_image(bound, 'is_dangling', 'OLD'), cellshift.substitute_image(bound, 'is_dangling', 'NEW'),
    cellshift.substitute_image(bound, 'key', 'OLD'), cellshift.substitute_image(bound, 'key', 'NEW'),
    cellshift.substitute_image(bound, 'links', 'OLD'), cellshift.substitute_image(bound, 'links', 'NEW'),
    cellshift.substitute_image(bound, 'successor', 'OLD'), cellshift.get_filter_function(bound));

-- Makes statements survive SQL that no longer matches the catalog. They must not include
-- the logging, which would assign an xid to the subtransaction.
CREATE OR REPLACE FUNCTION cellshift.render_handler(root oid, statements text) RETURNS text
LANGUAGE sql STABLE RETURN format($template$
BEGIN%s
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
    PERFORM cellshift.guard_unbound_change(%L, TG_RELID, TG_OP, OLD.ctid, NEW.ctid, OLD, NEW);
    RETURN NULL;
END;
$template$, statements, root);

-- The statements that accept the usual write to a table without children: one owner and one key.
-- They are few, because a session caches a plan for each expression that it has run, and visits
-- all of its plans whenever any table is vacuumed or analyzed. Returning a variable needs no plan.
CREATE OR REPLACE FUNCTION cellshift.render_leaf_shortcut(root oid, bound jsonb, has_handler boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    is_delete constant text := $sql$TG_OP OPERATOR(pg_catalog.=) 'DELETE'$sql$;
    is_insert constant text := $sql$TG_OP OPERATOR(pg_catalog.=) 'INSERT'$sql$;
    old_owner text := cellshift.substitute_image(bound, 'owner', 'OLD');
    new_owner text := cellshift.substitute_image(bound, 'owner', 'NEW');
    -- NULL if an update changes the value.
    key_expression text := format('CASE WHEN %1$s THEN %3$s WHEN %2$s OR %3$s OPERATOR(pg_catalog.=) %4$s THEN %4$s END',
        is_delete, is_insert, cellshift.substitute_image(bound, 'key', 'OLD'), cellshift.substitute_image(bound, 'key', 'NEW'));
    owner_expression text := format('CASE WHEN %1$s THEN %3$s WHEN %2$s OR %3$s OPERATOR(pg_catalog.=) %4$s COLLATE pg_catalog."C" THEN %4$s END',
        is_delete, is_insert, old_owner, new_owner);
    filter_check constant text := 'IF %s(%s) THEN RETURN no_row; END IF;';
    statements text;
BEGIN
    IF has_handler THEN
        statements := cellshift.render_handler(root, format($template$
    IF %s THEN sole_owner := %s;
    ELSIF %s OR %s OPERATOR(pg_catalog.=) %s COLLATE pg_catalog."C" THEN sole_owner := %s;
    END IF;
    %s
    sole_key := %s;$template$, is_delete, old_owner, is_insert,
            cellshift.substitute_image(bound, 'owner_columns', 'OLD'), cellshift.substitute_image(bound, 'owner_columns', 'NEW'), new_owner,
            format(filter_check, cellshift.get_filter_function(bound), 'sole_owner'), key_expression));
        owner_expression := 'sole_owner';
        key_expression := 'sole_key';
    ELSE
        statements := format(filter_check, cellshift.get_filter_function(bound), owner_expression);
    END IF;
    RETURN statements || format($template$
    IF cellshift.admit_row(%L, (%s) COLLATE pg_catalog."default", (%s) COLLATE pg_catalog."default") THEN RETURN no_row; END IF;$template$,
        root, owner_expression, key_expression);
END $$;

-- The statements that keep a write away from the keys of an import, or NULL if the table needs none.
CREATE OR REPLACE FUNCTION cellshift.render_claim_statements(root oid, bound jsonb, has_handler boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    statements text;
BEGIN
    IF bound ? 'link_hashes' THEN
        statements := format(' old_hashes := %s; new_hashes := %s;',
            cellshift.substitute_image(bound, 'link_hashes', 'OLD'), cellshift.substitute_image(bound, 'link_hashes', 'NEW'));
    END IF;
    IF bound ? 'parent_owners' THEN
        statements := concat(statements, format(' IF TG_OP <> ''DELETE'' AND %s IS DISTINCT FROM %s COLLATE "C" THEN parent_owners := %s; END IF;',
            cellshift.substitute_image(bound, 'owner_columns', 'OLD'), cellshift.substitute_image(bound, 'owner_columns', 'NEW'),
            cellshift.substitute_image(bound, 'parent_owners', 'NEW')));
    END IF;
    IF statements IS NULL THEN
        RETURN NULL;
    END IF;
    RETURN format($template$IF cellshift.has_import() THEN DECLARE
    old_hashes bigint[]; new_hashes bigint[]; parent_owners pg_catalog.text[];
BEGIN%s
    FOUND := cellshift.guard_claims(%L, TG_RELID, NEW.ctid, %L, old_hashes, new_hashes, parent_owners) IS NULL;
END; END IF;
    $template$, CASE WHEN has_handler THEN cellshift.render_handler(root, statements) ELSE statements END, root, cellshift.get_array(bound, 'link_enforced'));
END $$;

CREATE OR REPLACE FUNCTION cellshift.render_trigger_function(root oid, bound jsonb, has_handler boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    shortcut text;
    fallback_logging text;
    statements text;
    conclusion text;
BEGIN
    IF (bound -> 'is_shared')::boolean THEN
        statements := format($template$
    IF TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN old_key := %s; END IF;
    IF TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN new_key := %s; END IF;
$template$, cellshift.substitute_image(bound, 'key', 'OLD'), cellshift.substitute_image(bound, 'key', 'NEW'));
        conclusion := format('FOUND := cellshift.log_shared_change(%L, old_key, new_key) IS NULL;', root);
    ELSE
        statements := cellshift.render_owned_statements(bound);
        IF (bound -> 'has_fallback_descendants')::boolean THEN
            statements := format($template$
    logs_fallback := CASE WHEN TG_OP = 'UPDATE' AND %s = %s COLLATE "C" AND %s = %s THEN NULL
        WHEN cellshift.list_exporting_tenants() <> '{}' THEN true END;$template$,
                cellshift.substitute_image(bound, 'owner_columns', 'OLD'), cellshift.substitute_image(bound, 'owner_columns', 'NEW'),
                cellshift.substitute_image(bound, 'links', 'OLD'), cellshift.substitute_image(bound, 'links', 'NEW')) || statements;
            fallback_logging := format('IF logs_fallback THEN PERFORM cellshift.log_fallback_links(%L, TG_OP, %L, %L, old_links, new_links); END IF;',
                root, cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced'));
        ELSIF bound -> 'link_columns' = '[]' THEN
            shortcut := cellshift.render_leaf_shortcut(root, bound, has_handler);
        ELSIF NOT has_handler THEN
            -- Each PL/pgSQL statement costs about a microsecond, so a rule without parents tries a single one first.
            shortcut := format('IF %3$s(%1$s) AND (%1$s OPERATOR(pg_catalog.=) %2$s COLLATE pg_catalog."C") IS NOT FALSE THEN RETURN NULL; END IF;',
                cellshift.substitute_image(bound, 'owner', 'NEW'), cellshift.substitute_image(bound, 'owner', 'OLD'), cellshift.get_filter_function(bound));
        END IF;
        conclusion := format($template$IF (CASE
        WHEN old_owner OPERATOR(pg_catalog.=) new_owner AND old_key OPERATOR(pg_catalog.=) new_key AND old_links OPERATOR(pg_catalog.=) new_links
        THEN cellshift.admit_row(%1$L, new_owner, new_key)
    END) THEN
        RETURN no_row;
    END IF;
    fenced := cellshift.guard_change(%1$L, TG_RELID, NEW.ctid,
        old_owner, old_is_dangling, old_key, old_links, new_owner, new_is_dangling, new_key, new_links, %2$L, %3$L);
    IF fenced IS NOT NULL THEN
        PERFORM cellshift.admit_cascade(fenced, TG_RELID, TG_OP, OLD.ctid, OLD, NEW);
    END IF;$template$, root, cellshift.get_array(bound, 'link_columns'), cellshift.get_array(bound, 'link_enforced'));
    END IF;
    IF has_handler THEN
        statements := cellshift.render_handler(root, statements);
    END IF;
    RETURN format($template$
-- Generated by Cellshift. Definition %s.
DECLARE
    no_row pg_catalog.text; sole_owner pg_catalog.text; sole_key pg_catalog.text[];
BEGIN
    %s
DECLARE
    logs_fallback boolean; successor pg_catalog.text[]; fenced pg_catalog.text[];
    old_owner pg_catalog.text; old_is_dangling boolean; old_key pg_catalog.text[]; old_links pg_catalog.text[];
    new_owner pg_catalog.text; new_is_dangling boolean; new_key pg_catalog.text[]; new_links pg_catalog.text[];
BEGIN%s
    %s
    %s
    RETURN NULL;
END;
END
$template$, left(encode(sha256(convert_to(bound::text, 'UTF8')), 'hex'), 16),
        concat(cellshift.render_claim_statements(root, bound, has_handler), shortcut), statements, fallback_logging, conclusion);
END $$;
