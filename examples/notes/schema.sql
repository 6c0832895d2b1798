-- A minimal application whose tenants are organizations. Run this on every cell.
CREATE TABLE organizations (
    id   bigserial PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE notes (
    id              bigserial PRIMARY KEY,
    organization_id bigint NOT NULL REFERENCES organizations,
    body            text NOT NULL
);
CREATE INDEX ON notes (organization_id);
