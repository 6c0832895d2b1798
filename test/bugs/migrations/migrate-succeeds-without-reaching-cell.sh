#!/usr/bin/env bash
# A Django project has the settings of docs/applications.md, whose HOST is the router, and the router has --default-cell. The operator runs a data migration
# with `cellshift migrate -- python -m django migrate`. Tenant 1 is on cell-1, and tenant 2 on cell-2.
# Expected: the command exits with 1, or both tenants are migrated.
# CONTROL=1 gives Django the host and port of PGHOST and PGPORT.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/django_project.bash"
start_cluster
create_django_project
{ cellshift move start 2 --to cell-2 --wait --timeout 60s && cellshift move purge 2; } >/dev/null 2>&1 || exit
start_extra_router --default-cell cell-1
is_control && echo 'DATABASES["default"].update(HOST=os.environ["PGHOST"], PORT=os.environ["PGPORT"])' >>settings.py
cat >tracker/migrations/0002_backfill.py <<'PYTHON'
from django.db import migrations

class Migration(migrations.Migration):
    dependencies = [("tracker", "0001_initial")]
    operations = [migrations.RunSQL("UPDATE tracker_project SET name = 'migrated'")]
PYTHON
if ! cellshift migrate -- "$PYTHON" -m django migrate --skip-checks >output.log 2>&1; then
  is_control && exit
  expect_match "error of the command" "has connected to a router" "$(cat output.log)"
  finish_case
fi
for tenant in 1 2; do
  expect_equal "project of tenant $tenant after a successful run" migrated \
    "$(run_sql "$(get_router_dsn $tenant)" "SELECT name FROM tracker_project WHERE organization_id = $tenant")"
done
finish_case
