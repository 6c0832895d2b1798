-- A chunk's bounds apply to bound_column, or to the whole key if that is empty.
-- If partition_column is not empty, the chunk is also limited to a range of that column.
ALTER TABLE cellshift.chunk
    ADD COLUMN IF NOT EXISTS bound_column text NOT NULL DEFAULT '',
    ADD COLUMN IF NOT EXISTS partition_column text NOT NULL DEFAULT '',
    ADD COLUMN IF NOT EXISTS partition_lower_bound text[],
    ADD COLUMN IF NOT EXISTS partition_upper_bound text[];
