#!/usr/bin/env bash
# While the move is ready, `cellshift migrate` runs a backfill that inserts one shared row with a unique name for each tenant, and references it.
# Expected: the move still reaches moved. Control: the name is not unique.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
constraint=UNIQUE; is_control && constraint=
run_on_cells "CREATE TABLE account(id bigserial PRIMARY KEY, name text $constraint); ALTER TABLE org ADD bot bigint REFERENCES account; CREATE INDEX ON org(bot)"
register_cells 'public.account: shared' 2>/dev/null
start_ready_move
backfill="INSERT INTO account(name) SELECT 'bot-' || id FROM org; UPDATE org SET bot = account.id FROM account WHERE name = 'bot-' || org.id"
DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- bash -uc 'psql -Xq -v ON_ERROR_STOP=1 "$DATABASE_URL" -c "$0"' "$backfill" >/dev/null || exit
request_cutover
require_phase moved
finish_case
