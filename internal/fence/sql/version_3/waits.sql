-- The result of the first function, and the parameters of the second, have changed.
DROP FUNCTION IF EXISTS cellshift.list_writers(text, interval);
DROP FUNCTION IF EXISTS cellshift.log_links(oid, text[], boolean, boolean, text[], boolean[], text[], text[]);
