-- The references whose referrers the tenant's latest export from this cell has searched for. At the flip, no other row named one of the tenant's through them.
CREATE TABLE IF NOT EXISTS cellshift.checked_reference (
    tenant text COLLATE "C" PRIMARY KEY,
    descriptions text[] NOT NULL
);
