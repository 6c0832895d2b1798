-- One row for each name that a column of a fenced table has had after DDL, by transaction. Rows are never deleted:
-- a mover counts those with another name than the current one, which shows a rename that has been reverted.
CREATE TABLE IF NOT EXISTS cellshift.altered_column (
    relation oid,
    column_number smallint,
    column_name name,
    transaction_id text,
    PRIMARY KEY (relation, column_number, column_name, transaction_id)
);
