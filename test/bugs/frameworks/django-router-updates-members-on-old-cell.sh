#!/usr/bin/env bash
# A Django project uses the GlobalRouter of docs/applications.md. After a move, ben leaves the project, and cleo joins it.
# A request then runs project.members.update(is_staff=True), and another one project.members.select_for_update().
# Expected: both use the current members, ann and cleo, or fail.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/django_project.bash"
start_cluster
create_django_project
"$PYTHON" - >responses <<'PYTHON' || exit
import os
from web_client import run_cellshift, send_request
from django.contrib.auth.models import User
from django.db import Error, transaction
from django.http import HttpResponse
from django.urls import path
from tracker.models import Project

def format_names(users):
    return HttpResponse(",".join(sorted(user.username for user in users)))

def replace_member(request, tenant):
    members = Project.objects.get(organization=tenant).members
    members.set(list(User.objects.filter(username__in=["ann", "cleo"])))
    return format_names(members.all())

def promote_members(request, tenant):
    try:
        Project.objects.get(organization=tenant).members.update(is_staff=True)
    except Error:
        return HttpResponse("refused")
    return format_names(User.objects.filter(is_staff=True))

def lock_members(request, tenant):
    try:
        with transaction.atomic(), transaction.atomic(using="home"):
            return format_names(Project.objects.get(organization=tenant).members.select_for_update())
    except Error:
        return HttpResponse("refused")

urlpatterns = [path("<tenant>/replace", replace_member), path("<tenant>/promote", promote_members), path("<tenant>/lock", lock_members)]
User.objects.create_user("cleo")
if os.environ.get("CONTROL") != "1":
    run_cellshift("move start 1 --to cell-2 --no-reverse --wait --timeout 60s")
for action in ("replace", "promote", "lock"):
    print(send_request(f"/1/{action}"))
PYTHON
[ "$(sed -n 1p responses)" = ann,cleo ] || exit
expect_result_or_refusal() { [ "$3" = refused ] || expect_equal "$@"; }
expect_result_or_refusal "staff after the update of the members" ann,cleo "$(sed -n 2p responses)"
expect_result_or_refusal "locked members" ann,cleo "$(sed -n 3p responses)"
finish_case
