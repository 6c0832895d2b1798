-- The primary on which a controller has last compared the fence rows with the routes. A restored copy has the row of its own time.
CREATE TABLE IF NOT EXISTS cellshift.confirmed_server (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    database_id text NOT NULL,
    timeline integer NOT NULL,
    -- NULL if the role may not call pg_stat_file.
    directory_time timestamptz,
    start_time timestamptz NOT NULL
);
