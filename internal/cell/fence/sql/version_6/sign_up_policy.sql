-- Decides whether this cell accepts a new tenant whose key the application has chosen. Without a row it does, as before `cell add`.
CREATE TABLE IF NOT EXISTS cellshift.sign_up_policy (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    -- Whether no other cell preceded this one when the row was inserted. It outlasts a recovery of the authority, which loses that order.
    is_first_cell boolean NOT NULL,
    -- Whether sign_up_cells matches this cell, or else is_first_cell.
    is_selected boolean NOT NULL,
    -- A cell that is selected later accepts chosen keys only after its predecessors have stopped.
    is_open boolean NOT NULL CHECK (is_selected OR NOT is_open),
    -- Whether every other cell has been closed since this one became the only selected cell. Otherwise an open cell accepts every key.
    is_exclusive boolean NOT NULL DEFAULT false CHECK (is_open OR NOT is_exclusive),
    -- The numbers that are reserved for the sequence of the root's key column. They only grow, and an exclusive cell has those of every closed one.
    sequence_keys nummultirange NOT NULL DEFAULT '{}'
);
