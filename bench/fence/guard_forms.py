#!/usr/bin/env python3
"""Counts a backend's instructions and cache misses for one prepared read behind each candidate form of the read guard.

Usage, as a user other than root: CELLSHIFT_PG_BIN=DIRECTORY guard_forms.py
It needs valgrind, and starts its own server. The functions are stubs: only the path of a current admission is measured.
"""
import os
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

SHORT_RUN_LENGTH, LONG_RUN_LENGTH = 50, 550
SETUP_SQL = """
CREATE ROLE app LOGIN;
CREATE TABLE item AS SELECT id::bigint, id::text AS body FROM generate_series(1, 100000) AS id;
ALTER TABLE item ADD PRIMARY KEY (id);
CREATE SEQUENCE generation;
SELECT setval('generation', 7);
GRANT SELECT ON item, generation TO app;
CREATE FUNCTION is_current(bigint) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT 7::int8 = $1';
CREATE FUNCTION admit(text, bigint, int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION check_again() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
CREATE TYPE label AS ENUM ('7');
CREATE DOMAIN checked AS bigint CHECK (pg_relation_is_updatable('1'::regclass, false) IS NOT NULL);
CREATE DOMAIN compared AS bigint CHECK (pg_sequence_last_value('generation') = VALUE OR check_again());
CREATE DOMAIN tenant AS text CHECK (set_config('cellshift.checked_tenant', set_config('cellshift.tenant', VALUE, false), false) IS NOT NULL);
CREATE DOMAIN one_setting AS text CHECK (set_config('cellshift.tenant', VALUE, false) IS NOT NULL);
CREATE DOMAIN locked AS text COLLATE "C"
    CHECK (pg_advisory_xact_lock_shared(1, hashtext(VALUE)) IS NOT NULL AND pg_relation_is_updatable('1'::regclass, false) IS NOT NULL);
CREATE DOMAIN locked_tenant AS text COLLATE "C" CHECK (set_config('cellshift.checked_tenant', set_config('cellshift.tenant', VALUE, false), false) IS NOT NULL
    AND pg_advisory_xact_lock_shared(1, hashtext(VALUE)) IS NOT NULL AND pg_relation_is_updatable('1'::regclass, false) IS NOT NULL);
"""

KEY, GENERATION = b"12", struct.pack("!q", 7)
CHECK_ARGUMENTS = (KEY, GENERATION, struct.pack("!i", 0))


class Form(NamedTuple):
    # sql is None if the read itself takes the arguments as further parameters.
    sql: str | None = None
    arguments: tuple = ()
    # type_name, if not empty, is the type of the only argument.
    type_name: str = ""
    is_executed: bool = False
    is_in_transaction: bool = False


def format_executed(epoch, arm=""):
    return f"SELECT CASE WHEN is_current(7) THEN NULL ELSE admit($1, {epoch}, $3) END WHERE CASE {arm} WHEN is_current(7) THEN false ELSE {epoch} IS NOT NULL END"


FORMS = {
    "first: no guard": Form(),
    "first: executed, assigns the tenant": Form(format_executed("$2", "WHEN set_config('cellshift.tenant', $1, true) IS NULL THEN true"), CHECK_ARGUMENTS, is_executed=True),
    "first: Bind, assigns both settings": Form("SELECT WHERE is_current(7)", (KEY,), "tenant"),
    "first: Bind, assigns one setting": Form("SELECT WHERE is_current(7)", (KEY,), "one_setting"),
    "first: Bind, takes the lock": Form("SELECT WHERE is_current(7)", (KEY,), "locked"),
    "first: Bind, assigns both and locks": Form("SELECT WHERE is_current(7)", (KEY,), "locked_tenant"),
    "first: empty statement, assigns both": Form("", (KEY,), "tenant"),
    "first: Bind with a text parameter": Form("SELECT WHERE is_current(7)", (KEY,), "text"),
    "first: Bind": Form("SELECT WHERE is_current(7)"),
    "first: empty statement with an enum": Form("", (b"7",), "label"),
    "first: enum as a further parameter": Form(None, (b"7",), "label"),
    "later: no guard": Form(is_in_transaction=True),
    "later: executed": Form(format_executed("$2::checked"), CHECK_ARGUMENTS, is_executed=True, is_in_transaction=True),
    "later: executed, reads a sequence": Form("SELECT admit($1, $2, $3) WHERE pg_sequence_last_value('generation') <> 7", CHECK_ARGUMENTS, is_executed=True, is_in_transaction=True),
    "later: Bind": Form("SELECT WHERE is_current(7)", (GENERATION,), "checked", is_in_transaction=True),
    "later: empty statement, reads a sequence": Form("", (GENERATION,), "compared", is_in_transaction=True),
    "later: sequence as a further parameter": Form(None, (GENERATION,), "compared", is_in_transaction=True),
}


def encode_message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def encode_parse(name, sql, type_oids):
    return encode_message(b"P", name + b"\0" + sql.encode() + b"\0" + struct.pack(f"!h{len(type_oids)}I", len(type_oids), *type_oids))


def encode_bind(name, arguments):
    values = b"".join(struct.pack("!i", len(value)) + value for value in arguments)
    return encode_message(b"B", b"\0" + name + b"\0" + struct.pack("!hhh", 1, 1, len(arguments)) + values + b"\0\0")


def exchange_messages(connection, request):
    connection.sendall(request)
    response = b""
    while response[-6:-1] != b"Z\0\0\0\5":
        received = connection.recv(65536)
        if not received or b"SERROR" in received:
            raise RuntimeError(f"the server answered {response + received!r}")
        response += received
    return response


def count_events(directory, form, type_oids, read_count):
    """Returns the totals of callgrind for a backend that runs read_count reads."""
    execute, sync = encode_message(b"E", bytes(5)), encode_message(b"S")
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(directory / ".s.PGSQL.5432"))
        startup = exchange_messages(connection, encode_message(b"", struct.pack("!i", 3 << 16) + b"user\0app\0database\0postgres\0\0"))
        (process_id,) = struct.unpack_from("!i", startup, startup.index(b"K\0\0\0\x0c") + 5)
        guard, read_arguments, read_types = b"", form.arguments, [0, *type_oids]
        if form.sql is not None:
            exchange_messages(connection, encode_parse(b"guard", form.sql, type_oids) + sync)
            guard, read_arguments, read_types = encode_bind(b"guard", form.arguments) + (execute if form.is_executed else b""), (), []
        exchange_messages(connection, encode_parse(b"read", "SELECT body FROM item WHERE id = $1", read_types) + sync)
        if form.is_in_transaction:
            exchange_messages(connection, encode_message(b"Q", b"BEGIN\0"))
        for index in range(read_count):
            read = encode_bind(b"read", (struct.pack("!q", 1 + 3 * index), *read_arguments)) + encode_message(b"D", b"P\0") + execute
            exchange_messages(connection, guard + read + sync)
    output_path = directory / f"callgrind.{process_id}"
    while not output_path.exists() or "\ntotals:" not in output_path.read_text():
        time.sleep(0.1)
    return [int(field) for field in output_path.read_text().split("\ntotals:")[1].split()]


def compare_forms(directory, bin_directory):
    def run_sql(sql):
        command = [bin_directory / "psql", "-h", directory, "-p", "5432", "-U", "postgres", "-XqAt", "-c", sql, "postgres"]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    run_sql(SETUP_SQL)
    run_sql("VACUUM ANALYZE")
    # The first backend after VACUUM writes the file that later ones load their relation cache from.
    count_events(directory, Form(), [], SHORT_RUN_LENGTH)
    for name, form in FORMS.items():
        type_oids = [int(run_sql(f"SELECT '{form.type_name}'::regtype::oid"))] if form.type_name else []
        short, long = (count_events(directory, form, type_oids, count) for count in (SHORT_RUN_LENGTH, LONG_RUN_LENGTH))
        events = [(after - before) // (LONG_RUN_LENGTH - SHORT_RUN_LENGTH) for before, after in zip(short, long)]
        print(f"{name:42} {events[0]:6} instructions, {sum(events[3:6]):5} level 1 misses", flush=True)


def main():
    bin_directory = Path(os.environ["CELLSHIFT_PG_BIN"])
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        subprocess.run([bin_directory / "initdb", "-N", "-A", "trust", "-U", "postgres", "-E", "UTF8", directory / "data"], check=True, stdout=subprocess.DEVNULL)
        server = subprocess.Popen(
            ["valgrind", "-q", "--tool=callgrind", "--cache-sim=yes", "--I1=32768,8,64", "--D1=32768,8,64", f"--callgrind-out-file={directory}/callgrind.%p",
             bin_directory / "postgres", "-D", directory / "data", "-k", directory, "-h", "", "-p", "5432", "-c", "autovacuum=off"], stderr=subprocess.DEVNULL)
        try:
            while subprocess.run([bin_directory / "pg_isready", "-q", "-h", directory, "-p", "5432"], check=False).returncode != 0:
                if server.poll() is not None:
                    raise RuntimeError(f"the server exited with status {server.returncode}")
                time.sleep(0.5)
            compare_forms(directory, bin_directory)
        finally:
            server.terminate()
            server.wait()


if __name__ == "__main__":
    main()
