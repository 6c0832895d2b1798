-- planned_signature is the table's signature when the chunk was planned for an empty copy, or ''. The other columns apply
-- to a table's first chunk. copied_pages is NULL unless this import copies the table by page ranges, and reordered_row_count
-- is 0 unless both cells have its rows in one physical order. See package heapscan.
ALTER TABLE cellshift.chunk
    ADD COLUMN IF NOT EXISTS planned_signature text NOT NULL DEFAULT '',
    ADD COLUMN IF NOT EXISTS copied_pages int8multirange,
    ADD COLUMN IF NOT EXISTS reordered_row_count bigint NOT NULL DEFAULT 0,
    ADD COLUMN IF NOT EXISTS sweep jsonb;
