-- A router compares the result in each new session, before it sends a client's statement.
CREATE OR REPLACE FUNCTION cellshift.get_cell_identity() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN (SELECT cell_name || '/' || cell_id FROM cellshift.cell_identity);
