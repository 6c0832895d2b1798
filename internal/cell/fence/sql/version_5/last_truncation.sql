-- The ID of the last transaction that ran TRUNCATE on a fenced table. It tells the copy audit that a table's new file can have other rows.
CREATE SEQUENCE IF NOT EXISTS cellshift.last_truncation;
