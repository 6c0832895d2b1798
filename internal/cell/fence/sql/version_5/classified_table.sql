-- Every name under which Install has seen a table with a rule. Unlike an oid, a regclass survives a restore from pg_dump.
CREATE TABLE IF NOT EXISTS cellshift.classified_table (
    schema_name text NOT NULL,
    table_name text NOT NULL,
    relation regclass NOT NULL,
    PRIMARY KEY (schema_name, table_name)
);
