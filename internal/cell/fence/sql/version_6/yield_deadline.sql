-- The time, in milliseconds since the epoch, until which the movers' bulk work on this cell waits for a cutover. It affects only speed.
CREATE SEQUENCE IF NOT EXISTS cellshift.yield_deadline;
