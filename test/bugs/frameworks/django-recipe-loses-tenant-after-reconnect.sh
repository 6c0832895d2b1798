#!/usr/bin/env bash
# A Django request uses the SessionTenantMiddleware of docs/applications.md with CONN_MAX_AGE, and retries a transaction that fails before its commit.
# A cutover with --cancel-writers-after ends its transaction with FATAL 40001. The router has --default-cell cell-1, as for login and sign-up.
# Expected: the retry, which is acknowledged, updates a project that the tenant has just created on the new owner.
# Requires Django and psycopg2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
"$PYTHON" -c 'import django, psycopg2' || exit
sed -n '/^class SessionTenantMiddleware/,/^```/{/^```/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$work_directory/middleware.py" || exit
start_cluster; create_fixture; register_cells
start_extra_router --default-cell cell-1
start_ready_move --cancel-writers-after 1s --no-reverse
"$PYTHON" - "$ROUTER_1_DSN" "$(get_router_dsn 1)" "$work_directory/middleware.py" <<'PYTHON' || exit
import subprocess, sys, types, urllib.parse
import django, psycopg2
from django.conf import settings

url, tenant_dsn = urllib.parse.urlparse(sys.argv[1]), sys.argv[2]
settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "app", "USER": url.username,
    "PASSWORD": url.password, "HOST": url.hostname, "PORT": url.port, "CONN_MAX_AGE": 600,
    "OPTIONS": {"options": "-c cellshift.session_tenant=on"}}})
django.setup()
from django.db import OperationalError, connection, models, transaction
exec(open(sys.argv[3]).read())

class Project(models.Model):
    org, n = models.IntegerField(), models.IntegerField()
    class Meta:
        app_label, db_table = "application", "proj"

def update_project(request):
    for attempt in range(2):
        try:
            with transaction.atomic():
                if attempt == 0:
                    Project.objects.filter(org=1, id=1).update(n=1)
                    cutover = subprocess.Popen(["cellshift", "move", "cutover", "1", "--timeout", "60s"], stdout=subprocess.DEVNULL)
                    connection.cursor().execute("SELECT pg_sleep(60)")
                row_count = Project.objects.filter(org=1, id=10).update(n=7)
            print(f"attempt {attempt} has committed; updated rows: {row_count}")
            break
        except OperationalError as error:
            print(f"attempt {attempt}: {str(error).splitlines()[0]}")
            if attempt > 0 or cutover.wait() != 0:
                sys.exit(1)
            with psycopg2.connect(tenant_dsn) as other_request:
                other_request.cursor().execute("INSERT INTO proj(id, org) VALUES (10, 1)")

middleware = SessionTenantMiddleware(update_project)
middleware(types.SimpleNamespace(path="/1/"))
PYTHON
expect_equal "value after the acknowledged update" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 10")"
finish_case
