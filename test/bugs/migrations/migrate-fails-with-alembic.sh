#!/usr/bin/env bash
# Tenant 1 has an old copy on cell-1. Alembic takes its URL from DATABASE_URL, and runs a backfill under `cellshift migrate`: first with psycopg2 and
# config.set_main_option, and then with asyncpg. Requires python3-alembic and python3-asyncpg.
# Expected: both runs succeed.
# CONTROL=1 omits the move, and runs the same commands on each cell without `cellshift migrate`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
"$PYTHON" -c 'import alembic, asyncpg' || exit
start_cluster
create_fixture
register_cells 'public.alembic_version: local'
is_control || cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 || exit
cd "$work_directory" || exit
get_driver_url() { local url=${2%\?*}; echo "postgresql+$1${url#postgres}"; }
# run_alembic DRIVER REVISION
run_alembic() {
  local command=("$PYTHON" -m alembic -c "$1.ini" upgrade "$2")
  if is_control; then
    DATABASE_URL=$(get_driver_url "$1" "$CELL_1_APP_DSN") "${command[@]}" && DATABASE_URL=$(get_driver_url "$1" "$CELL_2_APP_DSN") "${command[@]}"
  else
    DATABASE_URL=$(get_driver_url "$1" "$CELL_1_APP_DSN") cellshift migrate -- "${command[@]}"
  fi
}
{ "$PYTHON" -m alembic -c psycopg2.ini init psycopg2_scripts && "$PYTHON" -m alembic -c asyncpg.ini init -t async asyncpg_scripts; } >/dev/null || exit
sed -i 's/^config = context.config/&; import os; config.set_main_option("sqlalchemy.url", os.environ["DATABASE_URL"])/' psycopg2_scripts/env.py
sed -i 's/^config = context.config/&; import os; config.set_main_option("sqlalchemy.url", os.environ["DATABASE_URL"].replace("%", "%%"))/' asyncpg_scripts/env.py
sed -i 's/poolclass=pool.NullPool,/& connect_args={"server_settings": {"cellshift.migration": os.getenv("CELLSHIFT_MIGRATION", "")}},/' asyncpg_scripts/env.py
for revisions in '"first", None' '"second", "first"'; do
  printf '%s\n' "from alembic import op" "revision, down_revision = $revisions" 'def upgrade(): op.execute("UPDATE proj SET n = n + 1")' |
    tee {psycopg2,asyncpg}_scripts/versions/"$(cut -d'"' -f2 <<<"$revisions")".py >/dev/null
done
run_alembic psycopg2 first >output.log 2>&1
expect_equal "exit status with psycopg2" 0 $?
run_alembic asyncpg second >>output.log 2>&1
expect_equal "exit status with asyncpg" 0 $?
grep -E '^[A-Za-z]+Error' output.log
expect_equal "backfilled value" 2 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
