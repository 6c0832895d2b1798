#!/usr/bin/env bash
# Django serves tenant 2 and then the moved tenant 1 on one thread, with the TenantMiddleware of docs/applications.md.
# An earlier middleware queries the default database, but no tenant's table. The router has --default-cell cell-1, as for login and sign-up.
# Expected: the acknowledged update of tenant 1 reaches its owner.
# Requires Django and psycopg2. CONTROL=1 lists TenantMiddleware first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
"$PYTHON" -c 'import django, psycopg2' || exit
sed -n '/^class TenantMiddleware/,/^```/{/^```/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$work_directory/middleware.py" || exit
start_cluster; create_fixture; register_cells; start_ready_move; run_cutover
cellshift move purge 1 --timeout 60s >/dev/null || exit
start_extra_router --default-cell cell-1
"$PYTHON" - "$ROUTER_1_DSN" "$work_directory/middleware.py" "${CONTROL:-0}" <<'PYTHON' || exit
import io, sys, urllib.parse
from django.conf import settings

url = urllib.parse.urlparse(sys.argv[1])
middleware = ["__main__.create_health_middleware", "__main__.TenantMiddleware"]
settings.configure(ROOT_URLCONF="__main__", SECRET_KEY="test", DEBUG_PROPAGATE_EXCEPTIONS=True, MIDDLEWARE=middleware[::-1] if sys.argv[3] == "1" else middleware,
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "app", "USER": url.username, "PASSWORD": url.password, "HOST": url.hostname, "PORT": url.port}})
from django.core.wsgi import get_wsgi_application
from django.db import connection
from django.http import HttpResponse
from django.urls import path
exec(open(sys.argv[2]).read())

def create_health_middleware(get_response):
    def check_database(request):
        connection.cursor().execute("SELECT 1")
        return get_response(request)
    return check_database

def update_projects(request, tenant):
    cursor = connection.cursor()
    cursor.execute("UPDATE proj SET n = 7 WHERE org = %s", [tenant])
    return HttpResponse(f"tenant {tenant}: {cursor.rowcount} rows through the database {connection.connection.info.dbname}")

urlpatterns = [path("<int:tenant>/", update_projects)]
application = get_wsgi_application()
for tenant in (2, 1):
    response = application({"REQUEST_METHOD": "POST", "PATH_INFO": f"/{tenant}/", "wsgi.input": io.BytesIO()}, lambda *arguments: None)
    assert response.status_code == 200
    print(response.content.decode())
    response.close()
PYTHON
expect_equal "rows of tenant 1 with the acknowledged value" 2 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1 AND n = 7")"
finish_case
