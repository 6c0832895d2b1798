-- The server's settings that `cellshift cell prepare` has replaced. value is NULL if ALTER SYSTEM had not set one.
CREATE TABLE IF NOT EXISTS cellshift.original_setting (
    name text COLLATE "C" PRIMARY KEY,
    value text
);
