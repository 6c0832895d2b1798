-- The roles whose enforcement has begun on this cell. earlier_sessions has the results of format_session for the sessions
-- that were open when it took effect, and is NULL until then. A list needs no clock, unlike the time of the enforcement.
CREATE TABLE IF NOT EXISTS cellshift.guarded_role (
    role_name name PRIMARY KEY,
    earlier_sessions text[]
);
