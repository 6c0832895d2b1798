-- An issue tracker. A Go format string whose operands are the first tenant and the number of tenants.
-- Row n of a table belongs to tenant t if its id is t * 1000000 + n. New rows have ids from 2^40.
CREATE TABLE orgs (id bigint PRIMARY KEY, name text NOT NULL, marker integer NOT NULL DEFAULT 0);
CREATE TABLE users (id bigint PRIMARY KEY, org_id bigint NOT NULL, email text NOT NULL, seen_at timestamptz);
CREATE TABLE projects (id bigint PRIMARY KEY, org_id bigint NOT NULL, name text NOT NULL);
CREATE TABLE audit_events (id bigserial PRIMARY KEY, org_id bigint NOT NULL, user_id bigint, action text, created_at timestamptz DEFAULT now());
CREATE TABLE issues (id bigserial PRIMARY KEY, parent_id bigint NOT NULL, body text, revision integer NOT NULL DEFAULT 0, comment_count integer NOT NULL DEFAULT 0);
CREATE TABLE comments (id bigserial PRIMARY KEY, parent_id bigint NOT NULL, body text, revision integer NOT NULL DEFAULT 0);
CREATE TABLE attachments (id bigserial PRIMARY KEY, parent_id bigint NOT NULL, body text, revision integer NOT NULL DEFAULT 0);
CREATE TABLE versions (id bigserial PRIMARY KEY, parent_id bigint NOT NULL, body text, revision integer NOT NULL DEFAULT 0);
SELECT setval(oid, 1::bigint << 40) FROM pg_class WHERE relkind = 'S';

INSERT INTO orgs SELECT id, 'Organization ' || id FROM generate_series(%[1]d, %[1]d + %[2]d - 1) AS id;
-- The first two tenants have 10,000 rows in each table below projects, and the others 5.
CREATE TEMPORARY TABLE ids AS
SELECT id AS org_id, id * 1000000 AS base, n FROM orgs, generate_series(0, CASE WHEN id < %[1]d + 2 THEN 9999 ELSE 4 END) AS n;
INSERT INTO users SELECT base + n, org_id, md5(n::text) || '@example.com' FROM ids WHERE n < 2000;
INSERT INTO projects SELECT base + n, org_id, 'Project ' || n FROM ids WHERE n < 2000;
INSERT INTO issues SELECT base + n, base + n / 5, repeat(md5(n::text), 4) FROM ids;
INSERT INTO comments SELECT base + n, base + n, repeat(md5(n::text), 4) FROM ids;
INSERT INTO attachments SELECT base + n, base + n, md5(n::text) FROM ids;
INSERT INTO versions SELECT base + n, base + n, md5(n::text) FROM ids;
INSERT INTO audit_events SELECT base + n, org_id, base, 'create' FROM ids;

ALTER TABLE users ADD FOREIGN KEY (org_id) REFERENCES orgs;
ALTER TABLE projects ADD FOREIGN KEY (org_id) REFERENCES orgs;
ALTER TABLE issues ADD FOREIGN KEY (parent_id) REFERENCES projects;
ALTER TABLE comments ADD FOREIGN KEY (parent_id) REFERENCES issues;
ALTER TABLE attachments ADD FOREIGN KEY (parent_id) REFERENCES comments;
ALTER TABLE versions ADD FOREIGN KEY (parent_id) REFERENCES attachments;
CREATE INDEX ON users (org_id);
CREATE INDEX ON projects (org_id);
CREATE INDEX ON audit_events (org_id, id);
CREATE INDEX ON issues (parent_id, id);
CREATE INDEX ON comments (parent_id, id);
CREATE INDEX ON attachments (parent_id, id);
CREATE INDEX ON versions (parent_id, id);
