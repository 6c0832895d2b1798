-- The tenants whose imported rows the referential actions of a deleted global row skip. Package global describes it.
CREATE TABLE IF NOT EXISTS cellshift.global_exempt_copy (tenant text COLLATE "C" PRIMARY KEY);
