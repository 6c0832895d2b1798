#!/usr/bin/env bash
# A Django project with integer keys (AutoField) saves revisions of a text, and shows the latest one with QuerySet.last(), which orders by the key.
# The tenant saves one revision before a move, one after it, and one after the revert.
# Expected: after each save, the page shows the revision just saved. A refusal of the revert that names the sequence is also correct.
# CONTROL=1 omits the revert.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/django_project.bash"
start_cluster
create_django_project
cat >save_revision.py <<'PYTHON'
import sys
from web_client import send_request
from django.http import HttpResponse
from django.urls import path
from tracker.models import Project

def show_page(request, tenant):
    revisions = Project.objects.get(organization=tenant).revision_set
    if request.POST:
        revisions.create(body=request.POST["body"])
    return HttpResponse(revisions.last().body)

urlpatterns = [path("<tenant>/page", show_page)]
send_request("/1/page", {"body": sys.argv[1]})
print(send_request("/1/page"))
PYTHON
expect_equal "page before the move" first "$("$PYTHON" save_revision.py first)"
start_ready_move
run_cutover
expect_equal "page after the move" second "$("$PYTHON" save_revision.py second)"
if [ "${CONTROL:-}" != 1 ]; then
  cellshift move revert 1 --timeout 60s >revert.log 2>&1 || { grep -q revision_id_seq revert.log && finish_case; exit; }
fi
expect_equal "page after the last save" third "$("$PYTHON" save_revision.py third)"
run_on_router "SELECT id, body FROM tracker_revision ORDER BY id"
finish_case
