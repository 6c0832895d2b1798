-- The OID of cellshift.ownership, which changes when a dump is restored into the same database.
ALTER TABLE cellshift.confirmed_server ADD COLUMN IF NOT EXISTS ownership_oid oid;
UPDATE cellshift.confirmed_server SET ownership_oid = 'cellshift.ownership'::regclass WHERE ownership_oid IS NULL;
