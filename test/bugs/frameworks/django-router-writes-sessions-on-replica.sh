#!/usr/bin/env bash
# A Django project has the GlobalRouter of docs/applications.md, and declares django_session global, as "Login and sign-up" prescribes. Tenant 1 is on cell-2.
# Expected: a request of that tenant saves a session.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/django_project.bash"
start_cluster
create_django_project
echo 'INSTALLED_APPS.append("django.contrib.sessions")' >>settings.py
for dsn in "$CELL_1_APP_DSN" "$CELL_2_APP_DSN"; do DIRECT_DSN=$dsn "$PYTHON" -m django migrate -v0 || exit; done
sed -i 's/^tables:/&\n  public.django_session: global/' tenancy.yaml
apply_tenancy tenancy.yaml >/dev/null || exit
is_control || cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 || exit
outcome=$("$PYTHON" - <<'PYTHON'
from web_client import send_request
from django.contrib.sessions.backends.db import SessionStore
from django.db import Error
from django.http import HttpResponse
from django.urls import path

def create_session(request, tenant):
    try:
        SessionStore().create()
    except Error as error:
        return HttpResponse(error.__cause__.pgcode)
    return HttpResponse("saved")

urlpatterns = [path("<tenant>/login", create_session)]
print(send_request("/1/login"))
PYTHON
) || exit
expect_equal "outcome of the login" saved "$outcome"
finish_case
