-- The functions that the guard of ../../old_ids.sql calls.

-- The tenant in the setting cellshift.tenant, which routers assign in every transaction, or else that of check_owner.
CREATE OR REPLACE FUNCTION cellshift.get_named_tenant() RETURNS text
LANGUAGE sql STABLE RETURN coalesce(nullif(current_setting('cellshift.tenant', true), ''), current_setting('cellshift.checked_tenant', true));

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
