INSERT INTO events (org_id, mood) VALUES (:tenant, 'calm');
BEGIN;
UPDATE orgs SET event_count = event_count + 1 WHERE id = :tenant;
SELECT event_count FROM orgs WHERE id = :tenant;
END;
SELECT event_count FROM orgs WHERE id = :tenant;
