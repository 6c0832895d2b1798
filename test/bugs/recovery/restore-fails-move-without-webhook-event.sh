#!/usr/bin/env bash
# The authority is restored from a backup with an unfinished move, which the restore marks as failed.
# Expected (docs/operations.md, "--webhook-url: Receives each change of phase"): the webhook receives the move's last phase.
# CONTROL=1 ends the move with an abort.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
webhook_port=$(get_extra_port)
"$PYTHON" - "$webhook_port" "$work_directory" <<'PYTHON' &
import http.server, json, os, sys
event_ids = set()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if event["id"] not in event_ids:
            event_ids.add(event["id"])
            with open(f"{sys.argv[2]}/phases-to-{event['target']}", "a") as file:
                print(event["phase"], file=file)
        self.send_response(204)
        self.end_headers()
    def log_message(self, *arguments): pass
server = http.server.HTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
server.timeout = 0.2
while not os.path.exists(sys.argv[2] + "/stop"):
    server.handle_request()
PYTHON
cellshift settings set --webhook-url "http://127.0.0.1:$webhook_port/" >/dev/null || exit

start_ready_move
wait_until 30 grep -qx ready "$work_directory/phases-to-cell-2" || exit
if [ -n "${CONTROL:-}" ]; then
  cellshift move abort 1 --timeout 60s >/dev/null || exit
else
  cellshift backup "$work_directory/backup" >/dev/null || exit
  erase_authority
  cellshift restore "$work_directory/backup" >/dev/null || exit
fi
last_phase=$(get_move_field phase)
wait_until 15 grep -qx "$last_phase" "$work_directory/phases-to-cell-2"
expect_equal "last event" "$last_phase" "$(tail -1 "$work_directory/phases-to-cell-2")"
finish_case
