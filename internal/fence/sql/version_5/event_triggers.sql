-- An operator sets this to move tenants from and to a cell that cannot have the event triggers.
ALTER TABLE cellshift.installation ADD COLUMN IF NOT EXISTS waives_event_triggers boolean NOT NULL DEFAULT false;
