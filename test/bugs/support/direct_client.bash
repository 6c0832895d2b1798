# Builds direct_client against the checkout in SOURCE_DIRECTORY, by default the one that contains this file.
build_direct_client() {
  local source_directory=${SOURCE_DIRECTORY:-$(dirname "$0")/../../..} program_file
  program_file=$(realpath "$(dirname "$0")/../support/testdata/direct_client/main.go")
  (cd "$source_directory" && go build -o "$work_directory/direct_client" "$program_file") || exit
}
# start_direct_client [SETTINGS] appends SETTINGS to the connection settings. The client ends with stop_direct_client.
start_direct_client() {
  local password=${CELL_1_APP_DSN#*://app:}
  coproc direct_client { "$work_directory/direct_client" "user=app password=${password%%@*} sslmode=disable ${1:-}"; }
  trap 'stop_direct_client; report_result' EXIT
}
stop_direct_client() { kill "$direct_client_PID"; }
# run_direct SQL assigns the result to direct_result.
run_direct() { echo "$1" >&"${direct_client[1]}"; read -r direct_result <&"${direct_client[0]}"; }
