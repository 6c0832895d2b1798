-- Tenant 42, with 10,000 notes. Run this on one cell.
INSERT INTO organizations (id, name) VALUES (42, 'Example');
INSERT INTO notes (organization_id, body) SELECT 42, 'Note ' || number FROM generate_series(1, 10000) AS number;
