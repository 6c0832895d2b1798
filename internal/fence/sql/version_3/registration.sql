-- A router's right to omit the guard for tenants that it has seen active since it last saw the cell's generation change.
CREATE TABLE IF NOT EXISTS cellshift.router_registration (
    id text PRIMARY KEY,
    acknowledged_generation bigint NOT NULL,
    is_revoked boolean NOT NULL DEFAULT false
);

CREATE TABLE IF NOT EXISTS cellshift.router_backend (
    pid integer PRIMARY KEY,
    backend_start timestamptz NOT NULL,
    registration text NOT NULL
);
