-- The positions, from 1, of the candidates that are not the text of a value of type_name: the keys
-- that were logged before a migration changed their type, and those of forged messages.
CREATE OR REPLACE FUNCTION cellshift.list_invalid_values(candidates bytea[], type_name regtype) RETURNS SETOF integer
LANGUAGE plpgsql STABLE AS $$
DECLARE
    cast_sql text := format('SELECT count(convert_from(candidate, getdatabaseencoding())::%s) FROM unnest($1) candidate', format_type(type_name, -1));
    candidate bytea;
    candidate_index integer := 0;
BEGIN
    BEGIN
        EXECUTE cast_sql USING candidates;
        RETURN;
    EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR invalid_schema_name OR program_limit_exceeded OR feature_not_supported THEN
    END;
    FOREACH candidate IN ARRAY candidates LOOP
        candidate_index := candidate_index + 1;
        BEGIN
            EXECUTE cast_sql USING ARRAY[candidate];
        EXCEPTION WHEN insufficient_privilege THEN
            RAISE;
        WHEN data_exception OR syntax_error_or_access_rule_violation OR invalid_schema_name OR program_limit_exceeded OR feature_not_supported THEN
            RETURN NEXT candidate_index;
        END;
    END LOOP;
END $$;

