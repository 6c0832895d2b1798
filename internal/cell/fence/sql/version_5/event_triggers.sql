-- Only the movers of format version 5 read this, during an upgrade.
ALTER TABLE cellshift.installation ADD COLUMN IF NOT EXISTS waives_event_triggers boolean NOT NULL DEFAULT false;
