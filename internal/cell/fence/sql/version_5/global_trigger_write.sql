-- The writes that the triggers of global deletions have made to a tenant that has moved, on its owner and on the cells that it has left.
-- Only format version 5 has added rows. Those of a former owner are conflicts until an operator deletes them.
CREATE TABLE IF NOT EXISTS cellshift.global_trigger_write (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    tenant text COLLATE "C" NOT NULL,
    is_owner boolean NOT NULL,
    table_name text NOT NULL,
    column_names text[] NOT NULL,
    -- The columns of a numeric type that are in no foreign key.
    numeric_column_names text[] NOT NULL,
    -- The text of the records. One is NULL for an INSERT or a DELETE.
    old_row text,
    new_row text,
    is_conflict boolean NOT NULL DEFAULT false,
    created_at timestamptz NOT NULL DEFAULT clock_timestamp()
);
