-- The result of this function has changed. The previous overload of log_links stays, because a trigger that is running during the upgrade can still call it.
DROP FUNCTION IF EXISTS cellshift.list_writers(text, interval);
