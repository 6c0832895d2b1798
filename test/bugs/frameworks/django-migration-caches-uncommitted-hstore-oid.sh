#!/usr/bin/env bash
# One Django process runs a migration with HStoreExtension through a router, and then queries on a new connection, as the test runner
# and a server that migrates at its start do. Django looks up the OID of hstore in the migration's transaction, and keeps it for the process.
# Expected: an HStoreField is a dict. CONTROL=1 commits the extension before the migration.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
register_cells
[ "${CONTROL:-}" != 1 ] || run_on_cells "CREATE EXTENSION hstore"
value=$("$PYTHON" - "$ROUTER_1_DSN" <<'PYTHON'
import sys, urllib.parse, django
from django.conf import settings
url = urllib.parse.urlparse(sys.argv[1])
settings.configure(INSTALLED_APPS=["django.contrib.postgres"], DATABASES={"default": dict(
    ENGINE="django.db.backends.postgresql", NAME="app@cell:cell-1", USER=url.username, PASSWORD=url.password, HOST=url.hostname, PORT=url.port)})
django.setup()
from django.contrib.postgres.operations import HStoreExtension
from django.db import connection, migrations
from django.db.migrations.state import ProjectState

class Migration(migrations.Migration):
    operations = [HStoreExtension(), migrations.RunSQL("ALTER TABLE proj ADD permissions hstore DEFAULT 'billing_admin=>yes'")]

with connection.schema_editor() as editor:
    Migration("initial", "projects").apply(ProjectState(), editor)
connection.close()
with connection.cursor() as cursor:
    cursor.execute("SELECT permissions FROM proj WHERE id = 1")
    print(repr(cursor.fetchone()[0]))
PYTHON
) || exit
expect_equal "hstore on a new connection" "{'billing_admin': 'yes'}" "$value"
finish_case
