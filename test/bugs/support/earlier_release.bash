# Functions of the cases about upgrades. Source it after lib.sh.
. "$(dirname "$0")/../support/operator_functions.bash"
current_path=$PATH current_declarations_file=$default_declarations_file

# use_release COMMIT puts that release first on PATH. It builds it, unless RELEASE_DIRECTORY names the output of scripts/build-releases.
use_release() {
  local directory=${RELEASE_DIRECTORY:-$work_directory}/$1
  if [ -z "${RELEASE_DIRECTORY:-}" ]; then
    mkdir -p "$directory/source" && git -C "$(dirname "$0")/../../.." archive "$1" | tar -x -C "$directory/source" &&
      go build -C "$directory/source" -buildvcs=false -o ../cellshift ./cmd/cellshift || exit
  fi
  PATH=$directory:$current_path default_declarations_file=/dev/null
}
# upgrade_process NAME restarts the process, and every stopped one, with the current release.
upgrade_process() { kill_process "$1"; PATH=$current_path default_declarations_file=$current_declarations_file; restart_processes; }
# has_current_fence ADMIN_DSN succeeds if the cell's format is newer than that of the releases that the cases start from.
has_current_fence() { [ "$(run_sql "$1" "SELECT format_version >= 6 FROM cellshift.installation")" = t ]; }
