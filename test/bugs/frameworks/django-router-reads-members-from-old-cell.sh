#!/usr/bin/env bash
# A Django project uses the middleware and the GlobalRouter of docs/applications.md, and the inferred tenancy file. Project.members is a ManyToManyField to auth.User.
# After a move and a purge, a client lists the members, and renames the project with a ModelForm whose other fields it leaves as they were shown.
# Expected: the members are listed as before, and the rename keeps them. django_project.bash has the copy of the guide's code.
# CONTROL=1 omits the move and the purge.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/django_project.bash"
start_cluster
create_django_project
"$PYTHON" - >responses <<'PYTHON' || exit
import json, os
from web_client import run_cellshift, send_request
from django.forms import modelform_factory
from django.http import HttpResponse, JsonResponse
from django.urls import path
from tracker.models import Project
ProjectForm = modelform_factory(Project, fields=["name", "members"])

def list_members(request, tenant):
    return HttpResponse(",".join(sorted(user.username for user in Project.objects.get(organization=tenant).members.all())))

def edit_project(request, tenant):
    form = ProjectForm(request.POST or None, instance=Project.objects.get(organization=tenant))
    if request.POST:
        form.save()
    return JsonResponse({field.name: field.value() for field in form})

urlpatterns = [path("<tenant>/members", list_members), path("<tenant>/edit", edit_project)]
print(send_request("/1/members"))
if os.environ.get("CONTROL") != "1":
    run_cellshift("move start 1 --to cell-2 --wait --timeout 60s")
    run_cellshift("move purge 1")
print(send_request("/1/members"))
send_request("/1/edit", {**json.loads(send_request("/1/edit")), "name": "homepage"})
PYTHON
expect_equal "members before the move" ann,ben "$(sed -n 1p responses)"
expect_equal "members after the purge" ann,ben "$(sed -n 2p responses)"
expect_equal "membership rows after the rename" 2 "$(run_on_router "SELECT count(*) FROM tracker_project_members WHERE project_id = 1")"
finish_case
