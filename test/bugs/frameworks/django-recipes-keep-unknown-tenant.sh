#!/usr/bin/env bash
# Django serves /1/, /favicon.ico and then /1/ three times on one thread, with each middleware of docs/applications.md.
# An earlier middleware queries the default database, but no tenant's table. Each request has a new connection, as with CONN_MAX_AGE=0 or a pool.
# Expected: the requests of tenant 1 succeed after the request that names no registered tenant. No tenant moves.
# Requires Django and psycopg2. CONTROL=1 omits /favicon.ico.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
"$PYTHON" -c 'import django, psycopg2' || exit
sed -n '/^class \(Session\)\?TenantMiddleware/,/^```/{/^```/!p}' "$(dirname "$0")/../../../docs/applications.md" >"$work_directory/middleware.py" || exit
start_cluster; create_fixture; register_cells
start_extra_router --default-cell cell-1
for class_name in $(grep -oE '\w*TenantMiddleware' "$work_directory/middleware.py"); do
  statuses=$("$PYTHON" - "$ROUTER_1_DSN" "$work_directory/middleware.py" "$class_name" "${CONTROL:-0}" <<'PYTHON'
import io, logging, sys, urllib.parse
from django.conf import settings

url = urllib.parse.urlparse(sys.argv[1])
settings.configure(ROOT_URLCONF="__main__", SECRET_KEY="test", LOGGING_CONFIG=None, MIDDLEWARE=["__main__.create_health_middleware", f"__main__.{sys.argv[3]}"],
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "app", "USER": url.username, "PASSWORD": url.password, "HOST": url.hostname, "PORT": url.port,
        "OPTIONS": {"options": "-c cellshift.session_tenant=on"} if sys.argv[3].startswith("Session") else {}}})
from django.core.signals import got_request_exception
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

def count_projects(request, tenant):
    connection.cursor().execute("SELECT count(*) FROM proj WHERE org = %s", [tenant])
    return HttpResponse()

def print_exception(request, **arguments):
    print(request.path, str(sys.exc_info()[1]).splitlines()[0], file=sys.stderr)

def send_request(request_path):
    response = application({"REQUEST_METHOD": "GET", "PATH_INFO": request_path, "wsgi.input": io.BytesIO()}, lambda *arguments: None)
    response.close()
    return response.status_code

logging.disable()
got_request_exception.connect(print_exception)
urlpatterns = [path("<int:tenant>/", count_projects)]
application = get_wsgi_application()
assert send_request("/1/") == 200
if sys.argv[4] != "1":
    send_request("/favicon.ico")
print(*(send_request("/1/") for _ in range(3)))
PYTHON
  ) || exit
  expect_equal "statuses of tenant 1 with $class_name" "200 200 200" "$statuses"
done
finish_case
