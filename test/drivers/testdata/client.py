"""psycopg: set-up without a tenant, a registered enum in binary format, pipeline mode and COPY."""

import enum
import os

import psycopg
from psycopg import sql
from psycopg.types.enum import EnumInfo, register_enum

Mood = enum.Enum("Mood", ["calm", "busy"])
tenant = int(os.environ["TENANT"])

with psycopg.connect(autocommit=True, options="-c cellshift.session_tenant=on") as conn:
    register_enum(EnumInfo.fetch(conn, "mood"), conn, Mood)
    conn.execute(sql.SQL("SET cellshift.tenant = {}").format(str(tenant)))
    count, is_running = 0, True
    while is_running:
        count += 1
        inserted = conn.execute(
            "INSERT INTO events (org_id, mood) VALUES (%s, %b) RETURNING mood, ARRAY[mood]", (tenant, Mood.calm), binary=True
        )
        assert inserted.fetchone() == (Mood.calm, [Mood.calm])
        # ROLLBACK makes the driver deallocate its prepared statements.
        with conn.transaction(force_rollback=count % 10 == 0):
            conn.execute("UPDATE orgs SET is_running = is_running WHERE id = %s", (tenant,))
            with conn.cursor().copy(f"COPY (SELECT event_count FROM orgs WHERE id = {tenant}) TO STDOUT") as copy:
                assert list(copy.rows()) == [(str(count - 1),)]
        with conn.pipeline():
            conn.execute("UPDATE orgs SET event_count = event_count + 1 WHERE id = %s", (tenant,))
            result = conn.execute("SELECT event_count, is_running FROM orgs WHERE id = %s", (tenant,))
        event_count, is_running = result.fetchone()
        assert event_count == count
print(f"iterations: {count}")
