-- One row for each attachment of a partition to a fenced table. Rows are never deleted: a mover counts those
-- whose partition no longer has empty_version, and an earlier count would hide that the partition has lost its rows.
CREATE TABLE IF NOT EXISTS cellshift.attached_partition (
    root oid,
    relation oid,
    attachment_id text,
    -- The result of get_partition_version, or NULL if the partition had rows.
    empty_version text,
    PRIMARY KEY (root, relation, attachment_id)
);
