#!/usr/bin/env bash
# Compares HTTP cache hits on the cores SERVER_CPU: the Pulse gateway, nginx proxy_cache and Varnish. Both
# proxies fill their caches from the gateway, so all three serve the same responses.
# Needs wrk, nginx, varnishd, curl and jq. The variables below may be set in the environment.
set -euo pipefail
: "${SERVER_CPU:=0}" "${CLIENT_CPUS:=1-4}" "${CONNECTION_COUNT:=128}"
: "${ROUND_COUNT:=5}" "${DURATION_S:=5}" "${WARMUP_S:=30}"
: "${PROXIES:=nginx varnish}" "${NGINX_PORT:=7001}" "${VARNISH_PORT:=7002}"

source "$(dirname "$0")/../http-servers.sh"
declare -A urls pids

start_pulse() {
  "$("$bin/find-jdk")/bin/javac" -cp "$("$bin/build-cli")/*" -d classes \
    "$source_directory/ItemApplication.java"
  cat >cluster.yaml <<END
application: {class: ItemApplication, classpath: [classes]}
services: {shop: {entry: true, instances: 1}}
store: {shards: 0}
END
  taskset -c "$SERVER_CPU" "$bin/pulse" up --config cluster.yaml >/dev/null
  read -r 'urls[pulse]' 'pids[pulse]' \
    < <("$bin/pulse" status --json | jq -r '.instances[0] | "\(.http_url) \(.pid)"')
}

start_nginx() {
  cat >nginx.conf <<END
pid nginx.pid;
worker_processes $(taskset -c "$SERVER_CPU" nproc);
worker_rlimit_nofile 16000;
events { worker_connections 4096; }
http {
  access_log off;
  keepalive_requests 1000000000;
  open_file_cache max=11000 inactive=1h;
  open_file_cache_valid 1h;
  proxy_cache_path cache keys_zone=items:16m use_temp_path=off;
  $(printf '%s_temp_path temp; ' client_body proxy fastcgi uwsgi scgi)
  server {
    listen 127.0.0.1:$NGINX_PORT reuseport;
    location / {
      proxy_pass ${urls[pulse]};
      proxy_cache items;
      proxy_cache_valid 200 1h;
      proxy_ignore_headers Cache-Control;
    }
  }
}
END
  taskset -c "$SERVER_CPU" nginx -p "$PWD" -c nginx.conf -e stderr
  urls[nginx]=http://127.0.0.1:$NGINX_PORT
}

start_varnish() {
  cat >varnish.vcl <<END
vcl 4.1;
backend default { .host = "${urls[pulse]#http://}"; }
sub vcl_backend_response { set beresp.ttl = 1h; return (deliver); }
END
  taskset -c "$SERVER_CPU" varnishd -a "127.0.0.1:$VARNISH_PORT" -f "$PWD/varnish.vcl" \
    -n "$PWD/varnish" -P "$PWD/varnish.pid" -s malloc,256m -T none
  urls[varnish]=http://127.0.0.1:$VARNISH_PORT
}

# Loads server $1 for $2 seconds and prints the number of responses, all of which must succeed.
count_responses() {
  taskset -c "$CLIENT_CPUS" wrk -t"$(taskset -c "$CLIENT_CPUS" nproc)" -c"$CONNECTION_COUNT" -d"$2" \
    -s "$source_directory/requests.lua" "${urls[$1]}" |
    awk '/Non-2xx|Socket errors/ { print > "/dev/stderr"; exit 1 } /requests in/ { print $1 }'
}

for server in pulse $PROXIES; do
  "start_$server"
  curl -fsS "${urls[$server]}/shop/get_item?item=[1-10000]" >"$server.bodies"
  cmp pulse.bodies "$server.bodies"
done
for server in $PROXIES; do
  pids[$server]=$(<"$server.pid")
done
count_responses pulse "$WARMUP_S" >/dev/null

printf '%-5s %-8s %8s %14s\n' round server hits/s hits/CPU-second
for round in $(seq "$ROUND_COUNT"); do
  for server in pulse $PROXIES; do
    start_ticks=$(get_cpu_ticks "${pids[$server]}")
    hit_count=$(count_responses "$server" "$DURATION_S")
    cpu_ticks=$(($(get_cpu_ticks "${pids[$server]}") - start_ticks))
    printf '%-5d %-8s %8d %14d\n' "$round" "$server" $((hit_count / DURATION_S)) \
      $((hit_count * $(getconf CLK_TCK) / cpu_ticks))
  done
done
