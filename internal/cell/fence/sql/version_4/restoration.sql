-- Old copy: what `move restore` has last decided for the key, under the audit with the number restore_request,
-- and the text of the owner's rows at that time. copyaudit.RestoreState has the states.
ALTER TABLE cellshift.copy_audit_difference ADD COLUMN IF NOT EXISTS restore_state text NOT NULL DEFAULT '',
    ADD COLUMN IF NOT EXISTS restore_reason text NOT NULL DEFAULT '', ADD COLUMN IF NOT EXISTS restore_request bigint NOT NULL DEFAULT 0,
    ADD COLUMN IF NOT EXISTS owner_rows text[];
