-- Shared rows that a tenant may have taken to another cell, and that a restored source could not assign to it: another row needs
-- them, or the owner did not confirm them. The fence refuses their writes. No move or purge counts them as the tenant's.
CREATE TABLE IF NOT EXISTS cellshift.departed_row (
    -- As in row_assignment.
    key text[] COLLATE "C" NOT NULL,
    relation regclass NOT NULL,
    tenant text COLLATE "C" NOT NULL,
    PRIMARY KEY (key, relation, tenant)
);
