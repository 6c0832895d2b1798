-- The tenant's rows in the chunk's whole table, as estimated when the chunk was planned. NULL if unknown.
ALTER TABLE cellshift.chunk ADD COLUMN IF NOT EXISTS estimated_table_rows bigint;
