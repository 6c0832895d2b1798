-- The 64-bit form of the xmin that the tenant's latest seal has given its row of seal_counter.
CREATE TABLE IF NOT EXISTS cellshift.seal_transaction (tenant text COLLATE "C" PRIMARY KEY, seal_xid xid8 NOT NULL);
