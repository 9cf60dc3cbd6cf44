#!/usr/bin/env bash
# Starts two Node.js services behind sidecars, a Java service and the store. With --check, looks for
# stale reads under concurrent writes and exits; otherwise serves until interrupted.
set -euo pipefail
[[ $# == 0 || $* == --check ]] || { echo "Usage: $0 [--check]" >&2; exit 2; }
command -v node >/dev/null || { echo "This example needs Node.js 18 or later." >&2; exit 1; }

source_directory=$(dirname "$(readlink -f "$0")")
bin=$source_directory/../../bin
work_directory=$(mktemp -d)
cd "$work_directory"
application_pids=()

stop_processes() {
  "$bin/pulse" down >/dev/null || true
  kill "${application_pids[@]}" 2>/dev/null || true
  rm -rf "$work_directory"
}
trap stop_processes EXIT

# A random block of ports lets several copies run on one machine.
port_prefix=$((710 + RANDOM % 90))
sed "s/_port: 710/_port: $port_prefix/" "$source_directory/cluster.yaml" >cluster.yaml

start_application() {
  PORT=$2 SIDECAR_URL=http://127.0.0.1:$3 node "$source_directory/$1.mjs" &
  application_pids+=($!)
}
start_application storefront "${port_prefix}0" "${port_prefix}1"
start_application catalog "${port_prefix}2" "${port_prefix}3"

"$("$bin/find-jdk")/bin/javac" -cp "$("$bin/build-cli")/*" -d classes \
  "$source_directory/PromotionsApplication.java"
"$bin/pulse" up --config cluster.yaml
# An application listens once its sidecar has accepted its version.
while [[ $("$bin/pulse" status --json) =~ \"ready\"\ *:\ *false ]]; do
  for pid in "${application_pids[@]}"; do kill -0 "$pid"; done
  sleep 0.2
done
url=$("$bin/pulse" status --json |
  node -p 'JSON.parse(fs.readFileSync(0)).instances.find((instance) => instance.http_url).http_url')

if [[ $* == --check ]]; then
  node "$source_directory/check.mjs" "$url"
else
  echo "Try:  curl -X PUT -d 250 $url/offers/milk;  curl -i $url/offers/milk"
  wait
fi
