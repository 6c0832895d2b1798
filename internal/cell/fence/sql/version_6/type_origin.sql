-- The name under which each of the application's types was created, from which routers derive its number: see type_origins.sql.
-- generation tells it from the older types with that first_name. A dump has the name of a regtype, so the rows survive a restore.
CREATE TABLE IF NOT EXISTS cellshift.type_origin (
    type regtype PRIMARY KEY,
    first_name text COLLATE "C" NOT NULL,
    generation integer NOT NULL
);
