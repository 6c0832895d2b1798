-- A sequence survives the rollback of a refused write. Its value has a hash of the tenant's key in the high half and a pid in the low half, or is 0.
CREATE SEQUENCE IF NOT EXISTS cellshift.unguarded_write MINVALUE 0;
