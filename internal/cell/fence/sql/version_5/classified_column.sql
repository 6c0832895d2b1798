-- Every name under which Install has seen a column or an enum's label in a table with a rule. A restore from pg_dump
-- renumbers both, and makes relation differ from saved_oid.
CREATE TABLE IF NOT EXISTS cellshift.classified_column (
    relation regclass NOT NULL,
    saved_oid oid NOT NULL,
    column_name text NOT NULL,
    column_number smallint NOT NULL,
    PRIMARY KEY (relation, column_name)
);

CREATE TABLE IF NOT EXISTS cellshift.classified_label (
    relation regclass NOT NULL,
    saved_oid oid NOT NULL,
    column_number smallint NOT NULL,
    label text NOT NULL,
    -- The label is found by label_oid, or by last_label after a migration has replaced its type.
    label_oid oid NOT NULL,
    last_label text NOT NULL,
    PRIMARY KEY (relation, column_number, label)
);

-- The owner rules of the tables that the tenancy file lists and the cell lacks: the JSON form of tenancy.Schema.MissingRules.
ALTER TABLE cellshift.installation ADD COLUMN IF NOT EXISTS missing_rules jsonb NOT NULL DEFAULT '{}';
