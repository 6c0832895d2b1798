-- The standbys of the cell's DSN, each of which a cutover asks for its seal. A standby recognizes its own row by start_time.
CREATE TABLE IF NOT EXISTS cellshift.listed_standby (
    address text COLLATE "C" PRIMARY KEY,
    start_time timestamptz NOT NULL
);
