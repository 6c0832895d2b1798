-- Target: while a shared table keeps its signature, the rounds keep an import's rows of it current. The import has also copied every
-- row of an immutable table if is_complete, and otherwise those before the key resume_key. NULL precedes every key.
CREATE TABLE IF NOT EXISTS cellshift.shared_table_copy (
    tenant text,
    relation text,
    signature text NOT NULL,
    resume_key text[],
    is_complete boolean NOT NULL,
    PRIMARY KEY (tenant, relation)
);
