-- Target: the cell's own version of each adopted shared row that an import has changed or deleted. An abort inserts it again.
CREATE TABLE IF NOT EXISTS cellshift.adopted_row (
    tenant text COLLATE "C" NOT NULL,
    relation regclass NOT NULL,
    -- As in row_assignment.
    key text[] COLLATE "C" NOT NULL,
    -- The text of the row, and that of each column. layout is as copy_audit_difference.old_layout.
    image text NOT NULL,
    column_values text[] NOT NULL,
    layout jsonb NOT NULL,
    PRIMARY KEY (tenant, relation, key)
);
