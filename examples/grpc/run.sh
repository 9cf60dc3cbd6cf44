#!/usr/bin/env bash
# Starts PostgreSQL, the store, three Java services and two Node.js services behind sidecars, and
# serves until interrupted.
#   --check           looks for stale reads under concurrent writes, crashes and pauses, and exits
#   --benchmark       measures the chain's throughput and CPU time, and exits
#   --baseline        does the same with plain gRPC and no sidecars
#   --call-benchmark  compares one plain call in Java with a miss and a hit, and exits
set -euo pipefail
mode=$*
[[ $mode =~ ^(--check|--benchmark|--baseline|--call-benchmark)?$ ]] ||
  { echo "Usage: $0 [--check | --benchmark | --baseline | --call-benchmark]" >&2; exit 2; }
PATH=$PATH:$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
for program in initdb npm; do
  command -v $program >/dev/null || { echo "This example needs PostgreSQL, and Node.js 18 or later with npm." >&2; exit 1; }
done
if [[ $mode == --check && ${CI:-} == true ]] && ! command -v grpcurl >/dev/null; then
  echo "With CI=true, the check needs grpcurl." >&2
  exit 1
fi

source_directory=$(dirname "$(readlink -f "$0")")
bin=$source_directory/../../bin
[[ -d $source_directory/node/node_modules ]] ||
  npm ci --prefix "$source_directory/node" --silent --ignore-scripts --no-audit --no-fund
# CI has compiled everything, and its other jobs are using those classes.
[[ ${CI:-} == true && -f $source_directory/target/classpath.txt ]] ||
  "$bin/maven" --quiet --projects examples/grpc --also-make -Dquick compile
java=("$("$bin/find-jdk")/bin/java" -Xmx512m -XX:+UseSerialGC -XX:+EnableDynamicAgentLoading
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  --add-opens java.base/java.lang=ALL-UNNAMED
  -cp "$source_directory/target/classes:$(<"$source_directory/target/classpath.txt")")

work_directory=$(mktemp -d)
cd "$work_directory"
mkdir postgres
as_postgres=()
if ((EUID == 0)); then # PostgreSQL refuses to run as root.
  as_postgres=(runuser -u postgres --)
  chmod 711 . && chown postgres postgres
fi
declare -A service_pids

stop_processes() {
  (($? == 0)) || find . -name '*.log' -size +0 -exec tail -n 40 {} + >&2 || true
  kill -KILL "${service_pids[@]}" 2>/dev/null || true
  "$bin/pulse" down &>/dev/null || true
  "${as_postgres[@]}" pg_ctl stop --pgdata=postgres --mode=immediate --silent 2>/dev/null || true
  rm -rf "$work_directory"
}
trap stop_processes EXIT

# A random block of ports lets several copies run on one machine. pulse up allocates only higher ones.
prefix=${PORT_PREFIX:-$((35 + RANDOM % 17))}
sed -E "s/250([0-9]{2})/$prefix\1/g" "$source_directory/cluster.yaml" >cluster.yaml
address=127.0.0.1:${prefix}00
export STOREFRONT_PORT=${prefix}01 OFFERS_PORT=${prefix}02 PRICING_PORT=${prefix}03
export PROMOTIONS_PORT=${prefix}04 CATALOG_PORT=${prefix}05
export DATABASE_URL="jdbc:postgresql://127.0.0.1:${prefix}06/postgres?user=shop"

if [[ $mode == --call-benchmark ]]; then
  sed -i -e '/^store:/,$c store: {shards: 0}' -e '/grpc: {cacheable: \[shop.Catalog/d' cluster.yaml
  "${java[@]}" -Xmx2g dev.pulsecache.grpcshop.CallBenchmark cluster.yaml
  exit
elif [[ $mode == --baseline ]]; then
  export PLAIN_GRPC=true
  echo "caching: off" >>cluster.yaml
fi

start_service() {
  : >"$1.log"
  case $1 in
    storefront) PROXY_PORT=${prefix}12 GRPC_PROXY_PORT=${prefix}13 exec node "$source_directory/node/$1.mjs" ;;
    pricing) PROXY_PORT=${prefix}32 GRPC_PROXY_PORT=${prefix}33 exec node "$source_directory/node/$1.mjs" ;;
    *) exec "${java[@]}" dev.pulsecache.grpcshop.ShopServer "$1" ;;
  esac &>>"$1.log" &
  service_pids[$1]=$!
  disown
}

wait_for_service() {
  until grep -q "Started $1" "$1.log"; do
    kill -0 "${service_pids[$1]}"
    sleep 0.2
  done
}

# Prints the process ids of the store's replicas and the sidecars whose ids match a pattern.
list_cluster_pids() {
  "$bin/pulse" status --json | node -p 'JSON.parse(fs.readFileSync(0)).instances
    .filter((instance) => instance.pid && instance.id.match(process.argv[1])).map((instance) => instance.pid).join(" ")' "$1"
}

echo "Starting PostgreSQL and the services..."
"${as_postgres[@]}" initdb --pgdata=postgres --auth=trust --username=postgres --no-sync >postgres.log
"${as_postgres[@]}" pg_ctl start --pgdata=postgres --options="-h 127.0.0.1 -p ${prefix}06 -k ''" &>>postgres.log
psql --quiet --no-psqlrc --set=ON_ERROR_STOP=1 "postgresql://postgres@127.0.0.1:${prefix}06" \
  --command='CREATE ROLE shop LOGIN; ALTER DATABASE postgres SET pulse.trust_role_changes = on' \
  --command='CREATE TABLE discount (id int PRIMARY KEY, cents int NOT NULL); GRANT SELECT, INSERT, UPDATE ON discount TO shop'
export PULSE_POSTGRES_URL=${DATABASE_URL/shop/postgres}
"$bin/pulse" postgres install >>postgres.log
psql --quiet --no-psqlrc --set=ON_ERROR_STOP=1 "postgresql://postgres@127.0.0.1:${prefix}06" \
  --command="SELECT pulse.track_table('discount')" >>postgres.log
"$bin/pulse" up --config cluster.yaml --host 127.0.0.1 >pulse.log
services=(storefront offers pricing promotions catalog)
for service in "${services[@]}"; do start_service "$service"; done
for service in "${services[@]}"; do wait_for_service "$service"; done

# Waits until the check has seen writes and hits for every product.
finish_phase() {
  local result
  echo "$1" >&"${checker[1]}"
  read -r result <&"${checker[0]}"
  echo "$result"
  [[ $result == Passed* ]]
}

# The pause is longer than a lease, so writes continue without the paused process.
pause_process() {
  kill -STOP "$2"
  sleep 6
  kill -CONT "$2"
  finish_phase "after a pause of $1"
}

crash_service() {
  kill -KILL "${service_pids[$1]}"
  sleep 1
  start_service "$1"
  wait_for_service "$1"
  finish_phase "after a crash of $1"
}

run_check() {
  coproc checker { exec node "$source_directory/node/check.mjs" "$address"; }
  service_pids[checker]=$!
  finish_phase "without faults"
  pause_process offers "${service_pids[offers]}"
  pause_process "the sidecar of pricing" "$(list_cluster_pids pricing-0)"
  crash_service catalog
  crash_service promotions
  crash_service pricing
  kill -KILL "$(list_cluster_pids pricing-0)"
  sleep 1
  "$bin/pulse" start pricing-0 >>pulse.log
  finish_phase "after a crash of the sidecar of pricing"
  local input=${checker[1]}
  exec {input}>&-
  wait "${service_pids[checker]}"
  unset 'service_pids[checker]'
  if command -v grpcurl >/dev/null; then
    grpcurl -plaintext -d '{"id": 1}' "$address" shop.Storefront/GetOffer | grep -i 'gross'
  else
    echo "Skipped the call by grpcurl, which is not installed."
  fi
}

case $mode in
  --check) run_check ;;
  --benchmark | --baseline)
    [[ $mode == --baseline ]] && port=$STOREFRONT_PORT pattern=store- || port=${prefix}00 pattern=.
    read -r -a cluster_pids < <(list_cluster_pids "$pattern")
    "${java[@]}" dev.pulsecache.grpcshop.ChainBenchmark "$port" "${service_pids[@]}" "${cluster_pids[@]}" \
      "$(head -n 1 postgres/postmaster.pid)"
    ;;
  *)
    echo "Try:  grpcurl -plaintext -v -d '{\"id\": 1}' $address shop.Storefront/GetOffer"
    echo "      grpcurl -plaintext -d '{\"id\": 1}' $address shop.Storefront/RaisePrice"
    sleep infinity &
    service_pids[sleep]=$!
    wait
    ;;
esac
