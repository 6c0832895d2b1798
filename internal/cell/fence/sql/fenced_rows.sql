-- has_fenced_rows is false while no tenant is exporting, importing or sealed, and no tenant in the filter has a root row.
-- A row that foreign keys tie to a root row then belongs to an active or unregistered tenant, and needs no lookup.
--
-- Like the filter, the flag is a constant in cached plans, and only a transaction that already has
-- a lock for writing can miss its change. An export and an import wait for those before they copy a row.

CREATE OR REPLACE FUNCTION cellshift.has_moving_tenant() RETURNS boolean
LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM cellshift.ownership WHERE state IN ('exporting', 'importing', 'sealed'));

-- NULL if the root table cannot be read now.
CREATE OR REPLACE FUNCTION cellshift.has_root_row(tenant_keys text[]) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '50ms' SET row_security = off SET enable_seqscan = off SET jit = off AS $$
DECLARE
    query text;
    has_row boolean;
BEGIN
    SELECT string_agg(format('EXISTS (SELECT FROM %s WHERE %s = ANY ($1::%s[]))', cellshift.quote_table(root), bound_name, key_type), ' OR ') INTO query
    FROM cellshift.installation, cellshift.fenced_table AS fenced, coalesce(cellshift.find_table(fenced.quoted_name), relation) AS root,
        cellshift.bind_columns(fenced, root) AS bound
    WHERE definition ? 'is_root' AND bound.quoted_name = definition #>> '{rule, root_key}';
    EXECUTE 'SELECT ' || query INTO has_row USING tenant_keys;
    RETURN has_row;
EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
    RETURN NULL;
END $$;

-- Sets the flag if a tenant moves, or if one of tenant_keys, which are not active, may have a root row.
CREATE OR REPLACE FUNCTION cellshift.set_fenced_rows_flag(tenant_keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (CASE WHEN cellshift.has_moving_tenant() THEN true WHEN tenant_keys <> '{}' THEN cellshift.has_root_row(tenant_keys) IS NOT FALSE END) THEN
        PERFORM cellshift.define_flag('cellshift.has_fenced_rows', true);
    END IF;
END $$;

-- Also clears the flag. The first evaluation takes no lock, and usually finds the flag current.
CREATE OR REPLACE FUNCTION cellshift.refresh_fenced_rows_flag() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    has_rows boolean;
BEGIN
    FOR evaluation IN 1 .. 2 LOOP
        has_rows := CASE WHEN cellshift.has_moving_tenant() THEN true ELSE cellshift.has_root_row(cellshift.list_filtered_tenants()) END;
        IF has_rows IS NULL OR cellshift.is_flag_current('cellshift.has_fenced_rows', has_rows) THEN
            RETURN;
        END IF;
        PERFORM cellshift.lock_filter();
    END LOOP;
    PERFORM cellshift.define_flag('cellshift.has_fenced_rows', has_rows);
END $$;

-- True if the catalog has every foreign key of root_links, the field of a definition, and the triggers by which a child checks its keys are enabled.
CREATE OR REPLACE FUNCTION cellshift.are_root_links_enforced(root_links jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM jsonb_to_recordset(root_links) AS link(child text, "column" name, parent text, parent_column name)
        WHERE NOT EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = to_regclass(child) AND confrelid = to_regclass(parent) AND contype = 'f' AND convalidated AND NOT condeferrable
                AND conkey = ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = conrelid AND attname = "column")
                AND confkey = ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = confrelid AND attname = parent_column) OFFSET 0)
        OR EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = ANY (ARRAY(SELECT cellshift.list_members(to_regclass(child))))
                AND tgisinternal AND tgenabled NOT IN ('O', 'A') OFFSET 0));
END $$;

SELECT cellshift.define_flag('cellshift.has_fenced_rows', true);
