-- Format version 2, which version_3/ to version_5/ migrate. Runs once, when the schema is created.

CREATE SCHEMA cellshift;
GRANT USAGE ON SCHEMA cellshift TO PUBLIC;

CREATE TABLE cellshift.installation (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    format_version integer NOT NULL,
    -- Identifies the text of the other SQL files.
    runtime_digest text NOT NULL,
    cell_name text NOT NULL DEFAULT '',
    key_type text NOT NULL DEFAULT 'text',
    default_columns text[] NOT NULL DEFAULT '{}',
    -- Reference and local tables, which may have a default column.
    unfenced_tables oid[] NOT NULL DEFAULT '{}'
);

-- A transaction with an old snapshot cannot read the current version of a row, but a
-- committed xmax tells it that there is one. The next three tables are therefore
-- updated only when that signal is due, and their rows are never locked.

-- Updated on every change of state. The low fillfactor keeps the planner from
-- scanning a table of a few hundred rows on every write.
CREATE TABLE cellshift.ownership (
    tenant text COLLATE "C" PRIMARY KEY,
    state text NOT NULL CHECK (state IN ('active', 'exporting', 'sealed', 'importing', 'foreign')),
    epoch bigint NOT NULL,
    owner text NOT NULL DEFAULT '',
    -- The timeline on which the state exporting is known to be current.
    timeline integer NOT NULL DEFAULT 0,
    -- This cell has owned the tenant, and does not now.
    has_departed boolean NOT NULL DEFAULT false
) WITH (fillfactor = 20);
CREATE INDEX ON cellshift.ownership (state, tenant) WHERE state IN ('exporting', 'sealed', 'importing');
CREATE INDEX ON cellshift.ownership (has_departed) WHERE has_departed;

-- Updated only when the tenant is sealed.
CREATE TABLE cellshift.seal_counter (
    tenant text COLLATE "C" PRIMARY KEY,
    seal_count bigint NOT NULL DEFAULT 0
);

-- Updated when a tenant of the bucket starts to move. It is the signal for a snapshot
-- that has no ownership row for a tenant, or that needs all exporting tenants.
CREATE TABLE cellshift.move_counter (
    bucket integer PRIMARY KEY,
    move_count bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 80);

-- The bitmap that the function get_filter returns, for the transactions that change it.
CREATE TABLE cellshift.filter (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    bits bytea NOT NULL
);

-- The values that change without affecting applications.
CREATE TABLE cellshift.lease (
    tenant text COLLATE "C" PRIMARY KEY,
    registration_xid xid8 NOT NULL DEFAULT pg_current_xact_id(),
    generation bigint NOT NULL DEFAULT 0,
    has_retained_rows boolean NOT NULL DEFAULT false,
    -- Source: the highest attempt that can no longer seal.
    aborted_attempt bigint,
    -- Source: the attempt that produced the current state sealed, if one did.
    sealed_attempt bigint,
    -- Target: the highest attempt whose final round is durable.
    drained_attempt bigint,
    activated_attempt bigint
);

-- One row for each row of a fenced copy that a referential action has changed.
CREATE TABLE cellshift.cascaded_change (tenant text COLLATE "C" NOT NULL);
CREATE INDEX ON cellshift.cascaded_change (tenant);

-- Target: keys of parent rows that are absent while their children are present.
CREATE TABLE cellshift.detached_parent (
    tenant text NOT NULL,
    relation text NOT NULL,
    parent_column text NOT NULL,
    key text NOT NULL,
    -- A part of the range that get_claim_range gives the key. NULL for a shared or reference row.
    claim int8range,
    EXCLUDE USING gist (claim WITH &&) WHERE (claim IS NOT NULL)
);
CREATE INDEX ON cellshift.detached_parent (relation, key);
CREATE INDEX ON cellshift.detached_parent (tenant, relation);

-- Updated by every transaction that has called lock_claims. Like move_counter, it is never locked.
CREATE TABLE cellshift.claim_counter (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    claim_count bigint NOT NULL DEFAULT 0
);

-- Parent keys that applications have deleted during an import. horizon labels the
-- rows that a wait covers, in the order in which the waits began.
CREATE TABLE cellshift.released_key (key_hash bigint NOT NULL, horizon xid8);
CREATE INDEX ON cellshift.released_key (key_hash);

-- A publication FOR ALL TABLES would otherwise make deletes fail.
ALTER TABLE cellshift.cascaded_change REPLICA IDENTITY FULL;
ALTER TABLE cellshift.detached_parent REPLICA IDENTITY FULL;
ALTER TABLE cellshift.released_key REPLICA IDENTITY FULL;

-- Holds the deferred check of a row whose parent is absent. A deferred trigger on the
-- application's table would make ALTER TABLE fail with "pending trigger events".
CREATE UNLOGGED TABLE cellshift.pending_orphan (
    root oid NOT NULL,
    leaf oid NOT NULL,
    row_tid tid NOT NULL,
    -- False if the row may dangle, and only must not name an imported key.
    needs_parent boolean NOT NULL DEFAULT true,
    file_node oid
);

-- One row per fenced table. Partitions use the row of their root.
CREATE TABLE cellshift.fenced_table (
    relation oid PRIMARY KEY,
    -- The JSON form of the Go type tableDefinition.
    definition jsonb NOT NULL,
    -- Empty for a table that the event trigger has fenced and Install has not seen.
    definition_digest text NOT NULL,
    -- The qualified name that the definition uses.
    quoted_name text NOT NULL,
    -- The tables that the definition reads.
    ancestors oid[] NOT NULL,
    -- Name, number and type of each column that any definition reads, at registration.
    column_names text[] NOT NULL,
    column_numbers smallint[] NOT NULL,
    column_types text[] NOT NULL,
    source_digest bytea
);

-- The functions that resolve trees, with their source as it was generated.
CREATE TABLE cellshift.owner_function (
    statement_digest text PRIMARY KEY,
    function_name text NOT NULL,
    source text NOT NULL
);
