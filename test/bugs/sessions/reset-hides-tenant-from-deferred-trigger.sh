#!/usr/bin/env bash
# A deferred trigger records current_setting('cellshift.tenant') in its row. A client that has named its tenant at startup ends a transaction with RESET ALL and COMMIT.
# Expected: the trigger sees the startup value.
# CONTROL=1 omits RESET ALL.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION record_tenant() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE proj SET body = current_setting(''cellshift.tenant'') WHERE id = NEW.id; RETURN NULL; END';
  CREATE CONSTRAINT TRIGGER record_tenant AFTER INSERT ON proj INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_tenant()"
register_cells
reset_sql="RESET ALL"
[ "${CONTROL:-}" = 1 ] && reset_sql="SELECT"
run_on_router BEGIN "INSERT INTO proj(id, org) VALUES (4, 1)" "$reset_sql" COMMIT >/dev/null || exit
expect_equal "tenant that the trigger has recorded" 1 "$(run_on_router "SELECT body FROM proj WHERE id = 4")"
finish_case
