#!/usr/bin/env bash
# Measures one client's latency to a Node.js application: directly, through two nginx proxy hops,
# and through a sidecar. Needs wrk, nginx, node, curl and jq. The variables may be set in the
# environment.
set -euo pipefail
: "${CPUS:=0-3}" "${ROUND_COUNT:=3}" "${DURATION_S:=2}" "${WARMUP_S:=10}" "${FIRST_PORT:=7010}"

source "$(dirname "$0")/../http-servers.sh"
"$bin/build-cli" >/dev/null
taskset -pc "$CPUS" $$ >/dev/null

PORT=$FIRST_PORT node "$source_directory/application.mjs" &
echo $! >application.pid

cat >cluster.yaml <<END
services:
  shop:
    entry: true
    sidecar: {application_port: $FIRST_PORT, proxy_port: $((FIRST_PORT + 3)), constant: [/*]}
store: {shards: 0}
END
"$bin/pulse" up --config cluster.yaml >/dev/null
read -r sidecar_url sidecar_pid \
  < <("$bin/pulse" status --json | jq -r '.instances[0] | "\(.http_url) \(.pid)"')
kill -0 "$(<application.pid)"
curl -fsS -X PUT "http://127.0.0.1:$((FIRST_PORT + 3))/version/1"

for hop in 1 2; do
  cat >"nginx$hop.conf" <<END
pid nginx$hop.pid;
events {}
http {
  access_log off;
  keepalive_requests 1000000000;
  proxy_buffers 32 64k;
  $(printf '%s_temp_path temp; ' client_body proxy fastcgi uwsgi scgi)
  upstream next { server 127.0.0.1:$((FIRST_PORT + hop - 1)); keepalive 8; keepalive_timeout 1s; }
  server {
    listen 127.0.0.1:$((FIRST_PORT + hop));
    location / { proxy_pass http://next; proxy_http_version 1.1; proxy_set_header Connection ""; }
  }
}
END
  nginx -p "$PWD" -c "nginx$hop.conf" -e stderr
done

# Arguments: a label, the base URL, the request kind, and the pids of the proxies.
measure_path() {
  local cpu_ticks=0
  for pid in "${@:4}"; do cpu_ticks=$((cpu_ticks - $(get_cpu_ticks "$pid"))); done
  read -r request_count median_us error_count < <(
    wrk -t1 -c1 -d"$duration_s" -s "$source_directory/requests.lua" "$2/$size" -- "$3" | tail -1)
  for pid in "${@:4}"; do cpu_ticks=$((cpu_ticks + $(get_cpu_ticks "$pid"))); done
  printf '%-7s %8d %-8s %-6s %7d %13d %7d\n' "$round" "$size" "$1" "$3" "$median_us" \
    $((cpu_ticks * 1000000 / $(getconf CLK_TCK) / request_count)) "$error_count"
}

printf '%-7s %8s %-8s %-6s %7s %13s %7s\n' round bytes path kind p50_us proxy_cpu_us errors
for round in warm-up $(seq "$ROUND_COUNT"); do
  for size in 200 1048576; do
    duration_s=$WARMUP_S
    if [[ $round != warm-up ]]; then
      duration_s=$DURATION_S
      for kind in miss write; do
        measure_path direct "http://127.0.0.1:$FIRST_PORT" "$kind"
        measure_path nginx "http://127.0.0.1:$((FIRST_PORT + 2))" "$kind" $(cat nginx?.pid)
      done
    fi
    for kind in hit miss write; do
      measure_path sidecar "$sidecar_url" "$kind" "$sidecar_pid"
    done
  done
done
