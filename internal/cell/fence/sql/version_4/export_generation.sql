-- Advances when the row of an exporting tenant changes. Its last value is NULL before the first nextval.
CREATE SEQUENCE IF NOT EXISTS cellshift.export_generation;
SELECT nextval('cellshift.export_generation');
