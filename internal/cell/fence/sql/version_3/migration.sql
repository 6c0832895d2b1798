-- Has one row while `cellshift migrate` runs.
CREATE TABLE IF NOT EXISTS cellshift.open_migration (id text PRIMARY KEY);
