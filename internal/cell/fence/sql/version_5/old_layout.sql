-- The table's OID, and the numbers and names of its columns, when old_rows was stored. The text of a row has only positions.
ALTER TABLE cellshift.copy_audit_difference ADD COLUMN IF NOT EXISTS old_layout jsonb;
