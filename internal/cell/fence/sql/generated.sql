-- The functions that trigger functions call. Each is named after its source, so tables with
-- equal rules and column types share one, and with it its compilation and its cached plans.

CREATE OR REPLACE FUNCTION cellshift.get_generated_name(prefix text, source text) RETURNS text
LANGUAGE sql STABLE RETURN prefix || '_' || left(encode(sha256(convert_to(source, 'SQL_ASCII')), 'hex'), 24);

CREATE OR REPLACE VIEW cellshift.generated_function AS
SELECT oid, 'cellshift.' || proname AS name, proname = cellshift.get_generated_name(left(proname, -25), prosrc) AS is_intact
FROM pg_proc WHERE oid >= 16384 AND pronamespace = 'cellshift'::regnamespace AND proname ~ '_[0-9a-f]{24}$';

-- The first line of a trigger function is a comment with the generated functions that it needs.
CREATE OR REPLACE FUNCTION cellshift.list_called_functions(trigger_source text) RETURNS text[]
LANGUAGE sql IMMUTABLE RETURN (string_to_array(split_part(trigger_source, E'\n', 1), ' '))[2:];

-- Creates the function unless it exists, and returns its qualified name. A body that starts with SELECT is in the language SQL.
-- One that calls yield_to_migration gets the lock_timeout for that.
CREATE OR REPLACE FUNCTION cellshift.create_generated_function(prefix text, parameters text, result_type text, pins_path boolean, body text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    header text := format('(%s) RETURNS %s%s%s', parameters, result_type, CASE WHEN pins_path THEN ' SET search_path = pg_catalog, pg_temp' END,
        CASE WHEN strpos(body, 'cellshift.yield_to_migration()') > 0 THEN ' SET lock_timeout = 250' END);
    -- A session keeps up to two copies of the source in its catalog caches.
    source text := '-- ' || left(cellshift.get_generated_name('header', header), 23) || body;
    function_name text := 'cellshift.' || cellshift.get_generated_name(prefix, source);
BEGIN
    PERFORM pg_advisory_xact_lock_shared(cellshift.get_named_lock('generated functions'));
    IF NOT EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc(function_name) AND prosrc = source) THEN
        BEGIN
            -- After a REVOKE that it does not ignore, the event trigger checks the privileges on every table.
            PERFORM cellshift.execute_ddl(format('CREATE OR REPLACE FUNCTION %s%s LANGUAGE %s AS %L; REVOKE ALL ON FUNCTION %1$s FROM PUBLIC',
                function_name, header, CASE WHEN starts_with(body, E'\nSELECT ') THEN 'sql' ELSE 'plpgsql' END, source));
        EXCEPTION WHEN unique_violation THEN
            NULL; -- A concurrent transaction has created it.
        END;
    END IF;
    RETURN function_name;
END $$;

-- Does nothing while an uncommitted trigger function may need one of them.
CREATE OR REPLACE FUNCTION cellshift.drop_unused_functions() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    unused text;
BEGIN
    IF pg_try_advisory_xact_lock(cellshift.get_named_lock('generated functions')) THEN
        FOR unused IN
            SELECT name FROM cellshift.generated_function
            EXCEPT SELECT unnest(cellshift.list_called_functions(prosrc)) FROM pg_proc WHERE pronamespace = 'cellshift'::regnamespace AND proname ~ '^fence_[0-9]+$'
        LOOP
            PERFORM cellshift.execute_ddl('DROP FUNCTION ' || unused::text);
        END LOOP;
    END IF;
END $$;

-- Creates a function that checks one write to the table of bound, with a pinned search_path, and returns its qualified name.
-- Cached plans fail after a column's type has changed, so the types are part of the source.
CREATE OR REPLACE FUNCTION cellshift.create_guard_function(prefix text, bound jsonb, salt text, declarations text, statements text) RETURNS text
LANGUAGE sql RETURN cellshift.create_generated_function(prefix,
    format('root oid, TG_OP text, OLD anyelement, NEW anyelement /* %s */%s', hashtext(concat(bound -> 'column_types', bound -> 'changed_types')), salt), 'void', true,
    format(E'\nDECLARE %s\nBEGIN%s\nEND', declarations, statements));

-- A WHEN clause that calls a result of create_guard_function if condition holds or is NULL, and is never true.
CREATE OR REPLACE FUNCTION cellshift.render_guard_call(condition text, function_name text, root oid) RETURNS text
LANGUAGE sql STABLE RETURN format(CASE WHEN condition IS NULL THEN E'\n        WHEN %2$s(%3$L, TG_OP, OLD, NEW) IS NULL THEN false'
    ELSE E'\n        WHEN CASE WHEN %s THEN %s(%L, TG_OP, OLD, NEW) IS NULL END THEN false' END, condition, function_name, root);
