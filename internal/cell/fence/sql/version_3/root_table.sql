-- Each registration of a foreign tenant finds the root table. A scan would decompress every definition.
CREATE INDEX IF NOT EXISTS fenced_table_root_index ON cellshift.fenced_table (relation) WHERE definition ? 'is_root';
