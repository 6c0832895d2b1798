-- The view open_transaction includes these.
DROP VIEW IF EXISTS cellshift.prepared_transaction;
