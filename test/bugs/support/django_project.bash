# Functions of the cases that run a Django project with the settings, middleware and database router of docs/applications.md.

guide_file=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../../../docs/applications.md") || exit

# create_django_project writes the project, migrates both cells, loads two tenants, and registers the cells with the inferred tenancy file.
create_django_project() {
  mkdir -p "$work_directory/site/tracker" && cd "$work_directory/site" && touch tracker/__init__.py || exit
  export PYTHONPATH=$PWD DJANGO_SETTINGS_MODULE=settings
  cat >settings.py <<'PYTHON'
import os, urllib.parse
url = urllib.parse.urlparse(os.environ.get("DIRECT_DSN") or os.environ["ROUTER_1_DSN"])
SECRET_KEY, ALLOWED_HOSTS, USE_TZ = "test", ["*"], True
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
INSTALLED_APPS = ["django.contrib.auth", "django.contrib.contenttypes", "tracker"]
DATABASES = {"default": dict(ENGINE="django.db.backends.postgresql", NAME="app", USER=url.username, PASSWORD=url.password, HOST=url.hostname, PORT=url.port)}
if "DIRECT_DSN" not in os.environ:
    ROOT_URLCONF, MIDDLEWARE = "__main__", ["routers.TenantMiddleware"]
    DATABASES["home"] = {**DATABASES["default"], "NAME": "app@cell:cell-1"}
    DATABASE_ROUTERS = ["routers.GlobalRouter"]
PYTHON
  cat >routers.py <<'PYTHON'
from django.conf import settings
from django.db import connection

PYTHON
  sed -nE '/^class (TenantMiddleware|GlobalRouter):/,/^```/{/^```/!p}' "$guide_file" >>routers.py || exit
  cat >tracker/models.py <<'PYTHON'
from django.db import models

class Organization(models.Model):
    name = models.TextField()

class Project(models.Model):
    organization = models.ForeignKey(Organization, models.CASCADE)
    name = models.TextField()
    members = models.ManyToManyField("auth.User", blank=True)

class Revision(models.Model):
    project = models.ForeignKey(Project, models.CASCADE)
    body = models.TextField()
PYTHON
  cat >web_client.py <<'PYTHON'
import subprocess, django
django.setup()
from django.core.handlers.wsgi import WSGIHandler
from django.test import RequestFactory
application = WSGIHandler()

def send_request(path, form_data=None):
    request = RequestFactory().get(path) if form_data is None else RequestFactory().post(path, form_data)
    response = application(request.environ, lambda *_: None)
    response.close()
    assert response.status_code == 200, f"{path} returned status {response.status_code}"
    return response.content.decode()

def run_cellshift(arguments):
    subprocess.run(["cellshift", *arguments.split()], check=True, stdout=subprocess.DEVNULL)
PYTHON
  DIRECT_DSN=$CELL_1_APP_DSN "$PYTHON" -m django makemigrations -v0 tracker &&
    DIRECT_DSN=$CELL_1_APP_DSN "$PYTHON" -m django migrate -v0 && DIRECT_DSN=$CELL_2_APP_DSN "$PYTHON" -m django migrate -v0 || exit
  DIRECT_DSN=$CELL_1_APP_DSN "$PYTHON" - <<'PYTHON' || exit
import django
django.setup()
from django.contrib.auth.models import User
from tracker.models import Organization
users = [User.objects.create_user(name) for name in ("ann", "ben")]
for name in ("moving", "staying"):
    Organization.objects.create(name=name).project_set.create(name="website").members.set(users)
PYTHON
  { cellshift tenancy infer --dsn "$CELL_1_DSN" --root tracker_organization >tenancy.yaml && apply_tenancy tenancy.yaml &&
    cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >registration.log 2>&1 || { cat registration.log; exit; }
}
