-- The tables and partitions in which a mover has found no row that violates the foreign key of a parent rule.
-- version changes when the key is replaced, or when its triggers are disabled or enabled.
CREATE TABLE IF NOT EXISTS cellshift.checked_foreign_key (
    relation oid NOT NULL,
    link text COLLATE "C" NOT NULL,
    version text COLLATE "C" NOT NULL,
    PRIMARY KEY (relation, link)
);
