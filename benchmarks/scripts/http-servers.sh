# Sourced by the HTTP benchmarks. Enters a temporary directory, and on exit stops its cluster and
# every server that has a pid file there.
source_directory=$(dirname "$(readlink -f "$0")")
bin=$source_directory/../../../bin
work_directory=$(mktemp -d)
chmod 755 "$work_directory" # Started as root, nginx and Varnish switch to their own users.
cd "$work_directory"

stop_servers() {
  for pid_file in *.pid; do
    if [[ -f $pid_file ]]; then
      pid=$(<"$pid_file")
      kill "$pid" && tail --pid="$pid" -f /dev/null
    fi
  done
  "$bin/pulse" down >/dev/null
  rm -rf "$work_directory"
}
trap stop_servers EXIT

# Prints the CPU time, in clock ticks, of process $1 and its children.
get_cpu_ticks() {
  for pid in "$1" $(pgrep -P "$1"); do sed 's/.*) //' "/proc/$pid/stat"; done |
    awk '{ ticks += $12 + $13 } END { print ticks }'
}
