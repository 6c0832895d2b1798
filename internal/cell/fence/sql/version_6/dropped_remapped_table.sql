-- The names in key_mapping whose tables have been dropped, not renamed. The mapping stays, since a migration can give the name to a copy of the table.
CREATE TABLE IF NOT EXISTS cellshift.dropped_remapped_table (
    quoted_name text PRIMARY KEY
);
