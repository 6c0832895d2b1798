-- The ID under which the authority has registered this database. Unlike the system identifier, it survives pg_upgrade and pg_dump.
CREATE TABLE IF NOT EXISTS cellshift.cell_identity (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    cell_name text NOT NULL,
    cell_id text NOT NULL
);
