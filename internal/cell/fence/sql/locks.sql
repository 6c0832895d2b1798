-- The registry of Cellshift's advisory locks. A key must never change, because sessions of two releases meet in an upgrade.
-- Each kind has a seed of its own. These keys are defined elsewhere, because they are needed without this schema or are no hash of a name:
--
--   Seed 0                  A replication origin's name (mover/transfer), and 'cellshift index build' (indexbuild)
--   Seed 4                  'cellshift installation' (fence), 'replication slot' (mover/changelog) and 'cellshift global replicator' (global)
--   A key's digest          The claim of a parent key (claims.sql)
--   0x63656c6c5f736571      The sequence shares (idrange)
--   Class 1129533516        A tenant's locking reads (router_waits.sql), and as the high half of one key its procedures (router/guard_sql.go)
--   Class 1129533525        A tenant's transactions that omit their later guards (admission_lock.sql)
--   Class 1129533505        A tenant's expected activation (router_waits.sql)
--   Class of hashtext('cellshift controller')   A controller's installation (controller/fleet)

-- A write of an exporting tenant holds this lock in shared mode, and the freeze holds it exclusively.
CREATE OR REPLACE FUNCTION cellshift.get_write_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 1);

-- A mover's transaction holds this lock in shared mode, and a change of the tenant's lease or state holds it exclusively.
CREATE OR REPLACE FUNCTION cellshift.get_lease_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 2);

CREATE OR REPLACE FUNCTION cellshift.get_bucket_lock(bucket integer) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(bucket::text, 3);

-- The lock of something that exists once in a cell, such as 'filter'.
CREATE OR REPLACE FUNCTION cellshift.get_named_lock(lock_name text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(lock_name, 4);

-- Held in shared mode by a transaction that has removed a key of a reference table during the tenant's import.
CREATE OR REPLACE FUNCTION cellshift.get_removal_lock(tenant_key text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN cellshift.get_named_lock('reference removal ' || tenant_key COLLATE "C");

-- With a NULL row_key, the lock stands for all rows of the table.
CREATE OR REPLACE FUNCTION cellshift.get_lookup_lock(relation_name text, row_key text[]) RETURNS bigint
LANGUAGE sql STABLE RETURN hashtextextended((relation_name || coalesce(row_key::text, '')) COLLATE "C", 7);

CREATE OR REPLACE FUNCTION cellshift.get_assignment_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 8);

-- A preflight holds this lock in shared mode while it reads the assignments of an active tenant.
CREATE OR REPLACE FUNCTION cellshift.get_preflight_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 9);

-- A mover that holds this lock exclusively delays the writes that end an edge of the tenant, so that its pending keys drain.
CREATE OR REPLACE FUNCTION cellshift.get_edge_hold_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 50);

-- With this lock too, the hold refuses the writes that cannot wait.
CREATE OR REPLACE FUNCTION cellshift.get_strict_hold_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 51);

-- A transaction that has this lock cannot commit without the tenant's write lock, nor after the seal. The cutover need not wait for it.
CREATE OR REPLACE FUNCTION cellshift.get_held_writer_lock(tenant text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(tenant COLLATE "C", 52);

-- A freeze holds this lock in shared mode, which shows its attempt to other sessions.
CREATE OR REPLACE FUNCTION cellshift.get_attempt_lock(attempt bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN (x'C5'::bigint << 56) + attempt;

-- A deletion with referential actions holds this lock in shared mode, and a cutover holds it exclusively.
CREATE OR REPLACE FUNCTION cellshift.get_global_deletion_lock() RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended('cellshift global deletion', 4);

-- A transaction holds this lock in shared mode from before its first claim.
CREATE OR REPLACE FUNCTION cellshift.get_claiming_lock() RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended('claiming', 4);

CREATE OR REPLACE FUNCTION cellshift.get_all_keys_lock() RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended('all keys', 4);

CREATE OR REPLACE FUNCTION cellshift.get_zone_lock(generation bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN generation # hashtextextended('key zone', 4);
