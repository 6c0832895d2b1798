#!/usr/bin/env bash
# A B-tree has an immutable function and a citext column. citext is in a schema that is not in the owner's default search_path.
# Expected: the tenant moves. CONTROL=1 has no two values that differ only in case.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_as_admin_on_cells "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO PUBLIC"
run_on_cells "CREATE FUNCTION normalize_name(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN trim(\$1); END';
  CREATE TABLE contact(id int PRIMARY KEY, org int NOT NULL, name text, email extensions.citext); CREATE INDEX ON contact(normalize_name(name), email)"
email=Ann@example.com; is_control && email=bob@example.com
run_on_source "INSERT INTO contact VALUES (1, 1, 'Ann', 'ann@example.com'), (2, 1, 'Ann', '$email')" || exit
register_cells
start_ready_move
run_cutover
finish_case
