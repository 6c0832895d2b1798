-- Has no rows. An event trigger takes a ROW EXCLUSIVE lock on it before REFRESH MATERIALIZED VIEW locks its view.
-- So a mover's SHARE lock delays a refresh, and no reader of the view queues behind that.
CREATE TABLE IF NOT EXISTS cellshift.view_refresh (singleton boolean PRIMARY KEY) WITH (vacuum_truncate = false);
