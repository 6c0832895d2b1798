#!/usr/bin/env bash
# Tenant 1 has moved away. The application renames an enum type and an enum label that a `when` uses, and tenant 2 writes before the next reconciliation.
# The controller is suspended, so that no reconciliation precedes the writes. Expected: both succeed. CONTROL=1 renames a type and a label that no `when` uses.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TYPE upload_kind AS ENUM ('PROJ', 'NOTE'); CREATE TYPE event_kind AS ENUM ('PROJ', 'NOTE', 'OTHER'); CREATE TYPE color AS ENUM ('red');
  CREATE TABLE upload(id bigint PRIMARY KEY, kind upload_kind NOT NULL, model bigint NOT NULL, color color);
  CREATE TABLE event(id bigint PRIMARY KEY, kind event_kind NOT NULL, model bigint NOT NULL)"
rule='{any_of: [{parent: {column: model, table: public.proj}, when: {kind: PROJ}}, {parent: {column: model, table: public.note}, when: {kind: NOTE}}]}'
register_cells "public.upload: $rule" "public.event: $rule"
start_ready_move --no-reverse
run_cutover
cellshift move purge 1 --timeout 90s >/dev/null || exit
run_on_source "INSERT INTO upload VALUES (1, 'PROJ', 3)" "INSERT INTO event VALUES (1, 'PROJ', 3)" || exit

type_name=upload_kind label=NOTE; is_control && type_name=color label=OTHER
pause_node controller-1
run_on_cells "ALTER TYPE $type_name RENAME TO renamed_type; ALTER TYPE event_kind RENAME VALUE '$label' TO 'RENAMED'"
expect_equal "insert after the rename of a type" "" "$(run_on_source "INSERT INTO upload VALUES (2, 'PROJ', 3)" 2>&1 | head -1)"
expect_equal "insert after the rename of a label" "" "$(run_on_source "INSERT INTO event VALUES (2, 'PROJ', 3)" 2>&1 | head -1)"
resume_node controller-1
finish_case
