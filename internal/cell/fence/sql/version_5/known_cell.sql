-- The cells of the fleet, also those without a tenant. After the loss of the authority, they are the cells to which a tenant can have moved.
CREATE TABLE IF NOT EXISTS cellshift.known_cell (
    name text COLLATE "C" PRIMARY KEY
);
