#!/usr/bin/env bash
# Starts PostgreSQL, the store and three Spring Boot services, and serves until interrupted.
#   --check      looks for stale reads under concurrent writes, and exits
#   --hit-rate   measures the hit rate of each read under five unrelated writes a second, and exits
#   --baseline   serves with plain HTTP, and without the starter, the store and the triggers
#   --benchmark  compares the throughput with that of --baseline, and exits; see client/Benchmark.java
set -euo pipefail
mode=$*
[[ $mode =~ ^(--check|--hit-rate|--benchmark|--baseline)?$ ]] ||
  { echo "Usage: $0 [--check | --hit-rate | --benchmark | --baseline]" >&2; exit 2; }
PATH=$PATH:$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
for program in initdb curl; do
  command -v $program >/dev/null || { echo "This example needs PostgreSQL and curl." >&2; exit 1; }
done

source_directory=$(dirname "$(readlink -f "$0")")
bin=$source_directory/../../bin
java=$("$bin/find-jdk")/bin/java
classpath=${SHOP_CLASSPATH:-} # Set by the test suite, which has built the example already.
if [[ -z $classpath ]]; then
  "$bin/maven" --quiet --projects examples/spring-postgres --also-make -Dquick compile
  classpath=$source_directory/target/classes:$(<"$source_directory/target/classpath.txt")
fi

work_directory=$(mktemp -d)
cd "$work_directory"
mkdir postgres
as_postgres=()
if ((EUID == 0)); then # PostgreSQL refuses to run as root.
  as_postgres=(runuser -u postgres --)
  chmod 711 . && chown postgres postgres
fi
service_pids=()

stop_processes() {
  (($? == 0)) || find . -maxdepth 2 -name '*.log' -exec tail -n 200 {} + >&2 || true
  kill "${service_pids[@]}" 2>/dev/null || true
  wait
  "$bin/pulse" down &>/dev/null || true
  "${as_postgres[@]}" pg_ctl stop --pgdata=postgres --mode=immediate --silent || true
  rm -rf "$work_directory"
}
trap stop_processes EXIT

# Usage: wait_for_text TEXT FILE PID. Fails if that process exits first.
wait_for_text() {
  until grep -qs "$1" "$2"; do
    kill -0 "$3"
    sleep 0.2
  done
}

# Random loopback addresses let several copies run on one machine.
subnet=127.$((1 + RANDOM % 250)).$((RANDOM % 250))
host=$subnet.1
sed "s/127\.0\.0\./$subnet./g" "$source_directory/cluster.yaml" >cluster.yaml

echo "Starting PostgreSQL and the services..."
"${as_postgres[@]}" initdb --pgdata=postgres --auth=trust --username=postgres --no-sync >postgres.log
"${as_postgres[@]}" pg_ctl start --pgdata=postgres --options="-h $host -p 7432 -k ''" &>>postgres.log
psql --quiet --no-psqlrc --set=ON_ERROR_STOP=1 "postgresql://postgres@$host:7432" \
  --command='CREATE ROLE shop LOGIN; CREATE ROLE shop_owner LOGIN; GRANT CREATE ON SCHEMA public TO shop_owner' \
  --command='ALTER DATABASE postgres SET pulse.trust_role_changes = on'
database_url=jdbc:postgresql://$host:7432/postgres

settings=(--server.address="$host" --spring.datasource.url="$database_url")
if [[ $mode == --baseline ]]; then
  classpath=$(tr : '\n' <<<"$classpath" | grep -v -e /integrations/spring/target/ -e /pulse-spring-boot-starter | paste -s -d :)
  settings+=(--spring.flyway.locations=classpath:db/migration
    --shop.promotions-url="http://$host:8081" --shop.catalog-url="http://$host:8082")
else
  PULSE_POSTGRES_URL="$database_url?user=postgres" "$bin/pulse" postgres install
  "$bin/pulse" up --config cluster.yaml --host "$subnet.2" >store.log
fi

services=(storefront promotions catalog)
for index in "${!services[@]}"; do
  "$java" -Xmx512m -XX:+UseSerialGC -Dhttp.maxConnections=100 -XX:+EnableDynamicAgentLoading \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$classpath" dev.pulsecache.springshop.ShopApplication "${settings[@]}" \
    --spring.profiles.active="${services[index]}" --server.port="808$index" &>"${services[index]}.log" &
  service_pids+=($!)
done
for index in "${!services[@]}"; do
  wait_for_text "Started ShopApplication" "${services[index]}.log" "${service_pids[index]}"
done

url=http://$host:8080
# The first request loads classes in three JVMs, and may time out on a busy machine.
curl --silent --show-error --fail --noproxy '*' --retry 10 --retry-delay 1 --write-out '\n' "$url/offers/1"
case $mode in
  --check)
    "$java" -cp "$classpath" "$source_directory/client/ConsistencyCheck.java" "$url"
    "$bin/pulse" explain --config cluster.yaml '/storefront/getOffer?id=1'
    ;;
  --hit-rate)
    "$java" "$source_directory/client/HitRate.java" "$host"
    ;;
  --benchmark)
    TMPDIR=$PWD SHOP_CLASSPATH=$classpath "$source_directory/run.sh" --baseline &>baseline.log &
    service_pids+=($!)
    wait_for_text "Try:" baseline.log $!
    baseline_host=$(grep -o -m 1 -P 'Try:.*//\K[\d.]+' baseline.log)
    "$java" "$source_directory/client/Benchmark.java" "$baseline_host" "$host"
    ;;
  *)
    echo "Try:  curl -i $url/offers/1"
    echo "      curl -X PUT --oauth2-bearer example-admin-token '$url/offers/1/price?cents=250'"
    echo "      curl -i --oauth2-bearer example-admin-token 'http://$host:8082/brands/1/products?page=2&size=3'"
    wait
    ;;
esac
