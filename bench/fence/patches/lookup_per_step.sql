-- A rejected design: a lookup reads one table, and calls that of the parent. It needs less memory and more instructions. See journal/fence-session-memory.md.
DO $patch$
BEGIN
    IF to_regnamespace('cellshift') IS NULL THEN
        RETURN;
    END IF;
    PERFORM set_config('role', nspowner::regrole::text, true), set_config('search_path', 'pg_catalog', true) FROM pg_namespace WHERE nspname = 'cellshift';
    CREATE OR REPLACE FUNCTION cellshift.create_chain_lookup(chain jsonb, key_type text, salt text) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN
        RETURN cellshift.create_generated_function('find_owner', key_type || ', text' || salt, 'text', false, format($template$
BEGIN RETURN COALESCE(%s, $2) FROM %s WHERE %I OPERATOR(pg_catalog.=) $1;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR cardinality_violation THEN RETURN $2; END$template$,
            CASE jsonb_array_length(chain) WHEN 1 THEN format('%I::pg_catalog.text', chain #>> '{0, owner_column}')
                ELSE format('%s(%I, NULL)', cellshift.create_chain_lookup(chain - 0, key_type, salt), chain #>> '{0, owner_column}') END,
            chain #>> '{0, relation}', chain #>> '{0, key}'));
    END $$;
    PERFORM cellshift.create_trigger_function(relation) FROM cellshift.fenced_table;
END $patch$
