-- The tenancy file that a controller last gave to this cell. A backup of the authority can be older.
CREATE TABLE IF NOT EXISTS cellshift.tenancy_file (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    content bytea NOT NULL
);
