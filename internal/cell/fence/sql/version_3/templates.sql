-- Format version 2 stored plain SQL. This converts it to format strings with operands, and drops the functions that rewrote it.
DO $$
DECLARE
    stored record;
    operands jsonb;
    operand record;
    templates jsonb;
    field text;
    template text;
BEGIN
    IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'cellshift.owner_function'::regclass AND attname = 'operands') THEN
        RETURN;
    END IF;
    ALTER TABLE cellshift.owner_function ADD COLUMN operands jsonb NOT NULL DEFAULT '[]';
    FOR stored IN
        SELECT relation, NULL AS digest, column_names, ancestors || relation AS relations, (SELECT jsonb_object_agg(key, value) FROM jsonb_each(definition)
            WHERE key IN ('owner', 'owner_columns', 'is_dangling', 'key', 'links', 'successor', 'link_hashes', 'parent_owners', 'claimant')) AS expressions
        FROM cellshift.fenced_table
        UNION ALL
        SELECT NULL, statement_digest, '{}', ARRAY(SELECT relation FROM cellshift.fenced_table WHERE strpos(source, quoted_name) > 0), jsonb_build_object('source', source)
        FROM cellshift.owner_function
    LOOP
        operands := '[]';
        templates := (SELECT jsonb_object_agg(key, replace(value, '%', '%%')) FROM jsonb_each_text(stored.expressions));
        -- A quoted name precedes those that are its prefixes.
        FOR operand IN
            SELECT * FROM (
                SELECT jsonb_build_object('column', name), '', 'cellshift_image."' || replace(name, '"', '""') || '"', '' FROM unnest(stored.column_names) AS name
                UNION ALL
                SELECT jsonb_build_object('relation', prefix || quoted_name), 'FROM ', prefix || quoted_name, ' AS '
                FROM cellshift.fenced_table, unnest('{"", "ONLY "}'::text[]) AS prefix WHERE relation = ANY (stored.relations)
            ) AS candidates(description, prefix, sql, suffix) ORDER BY length(sql) DESC
        LOOP
            operands := operands || operand.description;
            FOR field, template IN SELECT * FROM jsonb_each_text(templates) LOOP
                templates := templates || jsonb_build_object(field, replace(template, operand.prefix || replace(operand.sql, '%', '%%') || operand.suffix,
                    operand.prefix || '%' || jsonb_array_length(operands)::text || '$s' || operand.suffix));
            END LOOP;
        END LOOP;
        UPDATE cellshift.fenced_table SET definition = definition - ARRAY(SELECT jsonb_object_keys(templates)) - 'usual_owner' - 'has_qualified_owner'
            || jsonb_build_object('templates', templates, 'operands', operands) WHERE relation = stored.relation;
        EXECUTE 'UPDATE cellshift.owner_function SET source = $1, operands = $2 WHERE statement_digest = $3' USING templates ->> 'source', operands, stored.digest;
    END LOOP;
    DROP FUNCTION IF EXISTS cellshift.bind_tables, cellshift.bind_parameters, cellshift.list_image_columns, cellshift.create_admission, cellshift.create_key_check,
        cellshift.create_shortcut, cellshift.render_owned_statements, cellshift.substitute_image, cellshift.install_owner_function;
END $$;
