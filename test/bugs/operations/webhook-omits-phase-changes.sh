#!/usr/bin/env bash
# A webhook receives the events of a move and of its revert.
# Expected: it gets every phase that `move status` lists under phase_changes, in that order.
# CONTROL=1 runs no revert.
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

# expect_phase_events LABEL TARGET compares the events of the latest move, which has reached TARGET, with its status.
expect_phase_events() {
  wait_until 60 grep -qx moved "$work_directory/phases-to-$2" || exit
  expect_equal "$1" "$(cellshift move status 1 --json |
    "$PYTHON" -c 'import json, sys; print(*(change["phase"] for change in json.load(sys.stdin)["phase_changes"]))')" "$(xargs <"$work_directory/phases-to-$2")"
}
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null || exit
expect_phase_events "events of the move" cell-2
if [ -z "${CONTROL:-}" ]; then
  cellshift move revert 1 --timeout 90s >/dev/null || exit
  expect_phase_events "events of the revert" cell-1
fi
finish_case
