-- Format version 5 admitted a direct check_owner on some standbys.
DROP TABLE IF EXISTS cellshift.listed_standby;
DROP FUNCTION IF EXISTS cellshift.require_current_standby(), cellshift.wait_for_received_wal(timestamptz);
