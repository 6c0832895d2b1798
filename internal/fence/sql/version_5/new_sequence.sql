-- A tenant's own sequences that were created on this cell while another cell owned the tenant, and which that owner may lack.
-- last_value and is_called are the position before the exhaustion. They are NULL until the end of the `cellshift migrate` that has created the sequence.
CREATE TABLE IF NOT EXISTS cellshift.new_sequence (
    tenant text COLLATE "C",
    relation regclass,
    last_value bigint,
    is_called boolean,
    PRIMARY KEY (tenant, relation)
);
