#!/usr/bin/env bash
# A Django project uses the GlobalRouter of docs/applications.md. The tenant is on cell-2, and the mover is down, so the users there are not updated.
# One request changes ann's password. A later one loads ann through a tenant's foreign key, changes her name, and saves her.
# Expected: the home keeps the new password.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/django_project.bash"
start_cluster
create_django_project
is_control || cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null || exit
stop_mover
"$PYTHON" - <<'PYTHON' || exit
from web_client import send_request
from django.contrib.auth.models import User
from django.http import HttpResponse
from django.urls import path
from tracker.models import Project

def change_password(request, tenant):
    User.objects.filter(username="ann").update(password="new")
    return HttpResponse()

def change_name(request, tenant):
    user = Project.members.through.objects.filter(project__organization=tenant).order_by("user_id").first().user
    user.first_name = "Ann"
    user.save()
    return HttpResponse()

urlpatterns = [path("<tenant>/password", change_password), path("<tenant>/name", change_name)]
send_request("/1/password")
send_request("/1/name")
PYTHON
expect_equal "name and password on the home" "Ann|new" "$(run_on_source "SELECT first_name, password FROM auth_user WHERE username = 'ann'")"
finish_case
