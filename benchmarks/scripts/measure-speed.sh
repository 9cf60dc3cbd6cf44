#!/usr/bin/env bash
# Measures the speed figures of docs/performance.md once. The servers are those of the checkout DIR;
# the load, the search and the check are this checkout's. Needs jq, for http-hits wrk and nginx,
# and for the postgres parts PostgreSQL.
set -euo pipefail
readonly ALL_PARTS=(storefront padding two-gateways off social-feed hotel-reservation cached-page http-hits
  postgres postgres-off zones zone-faults instance-faults instance-churn)
if [[ $# == 0 || $1 == -* ]]; then
  cat >&2 <<END
Usage: $0 DIR [PART...] [-- OPTION...]
Parts: ${ALL_PARTS[*]}. Default: all, in about 90 minutes.
Each OPTION goes to pulse bench. These variables may be set in the environment:
  WARMUP_S          The warm-up of a search, in seconds. Default: the workload's.
  PROBE_COUNT       The probes of 30 s that follow it. Default: 5.
  ZONE_GOODPUT_RPS  The goodput of which zone-faults offers 60%. Default: that of the part zones in REPORT_DIRECTORY.
  REPORT_DIRECTORY  Receives each part's JSON report and log. Default: a new temporary directory.
END
  exit 2
fi
root=$(readlink -f "$(dirname "$(readlink -f "$0")")/../..")
workloads=$root/benchmarks/workloads
server_build=$(readlink -f "$1")
shift
parts=()
while (($# > 0)) && [[ $1 != -- ]]; do
  if [[ " ${ALL_PARTS[*]} " != *" $1 "* ]]; then
    echo "unknown part '$1'; expected one of: ${ALL_PARTS[*]}" >&2
    exit 2
  fi
  parts+=("$1")
  shift
done
((${#parts[@]} > 0)) || parts=("${ALL_PARTS[@]}")
bench_options=("${@:2}")
# pulse bench refuses --server-build in a run with faults.
[[ $server_build == "$root" ]] || bench_options+=(--server-build "$server_build")
: "${PROBE_COUNT:=5}" "${REPORT_DIRECTORY:=$(mktemp -d)}"
mkdir -p "$REPORT_DIRECTORY"
echo "Reports and logs are in $REPORT_DIRECTORY"

# Runs pulse bench for the part $1. A missed objective is no failure here, but a violation is.
run_bench() {
  local report=$REPORT_DIRECTORY/$1.json log=$REPORT_DIRECTORY/$1.log
  shift
  rm -f "$report"
  "$root/bin/pulse" bench --json "$report" "$@" "${bench_options[@]}" &>"$log" || true
  if ! jq -e '(.violations | add) == 0 and .replies_checked == .replies_received' "$report" &>/dev/null; then
    tail -n 20 "$log" >&2
    return 1
  fi
}

measure_goodput() {
  run_bench "$@" --find-goodput ${WARMUP_S:+--warmup "$WARMUP_S"} --probes "$PROBE_COUNT"
  jq -r --arg part "$1" '
    def round_tenth: . * 10 | round / 10;
    (.goodput_search.probes[] | select(.figures.end_s - .figures.start_s == 30)
      | (if .passed then "passed" else "failed" end) as $outcome | .figures
      | "  \(.offered_rps | round)/s \($outcome): read p50 \(.read_p50_ms | round_tenth), p99 \(.read_p99_ms | round_tenth),"
        + " write p99 \(.write_p99_ms | round_tenth) ms, \(.server_cpu_us_per_request | round) us,"
        + " \(.error_share * 100 | round_tenth)% errors"),
    "\($part) goodput_rps \(.goodput_rps // 0 | round), \(.replies_checked) replies checked"' "$REPORT_DIRECTORY/$1.json"
}

# Without the cache, the storefront misses the latency limits at every rate, so only errors bound it.
measure_error_limit() {
  run_bench "$@" --mode off
  jq -r --arg part "$1" '
    .timeline as $timeline
    | [.objectives[] | select(.name == "max_error_share") | $timeline[.window_s[0]:.window_s[1]] as $seconds
      | def get_mean(field): $seconds | map(field) | add / length | round;
      . + {rate: get_mean(.offered_rps), p50: get_mean(.read_p50_ms), cpu: get_mean(.server_cpu_us_per_request)}] as $steps
    | ($steps[] | "  \(.rate)/s: read p50 \(.p50) ms, \(.cpu) us, \(.value * 10000 | round / 100)% errors"),
      "\($part) error_limit_rps \($steps | map(select(.met).rate) | max // 0), \(.replies_checked) replies checked"
    ' "$REPORT_DIRECTORY/$1.json"
}

measure_cached_page() {
  for codec in default padding; do
    run_bench "cached-page-$codec" "$workloads/cached-page.yaml" --codec "$codec"
  done
  jq -rs 'map(.server_cpu_us_per_request)
    | "cached-page cpu_ratio \(.[0] / .[1] * 100 | round / 100): \(.[0] | round) us, with padding \(.[1] | round) us"' \
    "$REPORT_DIRECTORY"/cached-page-{default,padding}.json
}

# Prints one line per objective window. An exclamation mark follows each value that missed its limit.
measure_objectives() {
  run_bench "$@"
  jq -r --arg part "$1" '
    def round_hundredth: . * 100 | round / 100;
    (.objectives | group_by(.window_s)[] | "  \(.[0].window_s | join("-")) s: " + (map(
      (if .name == "max_error_share" then "\((.value // 0) * 100 | round_hundredth)% errors"
        elif .name == "max_lost_checkout_seconds" then "lost \(.value // 0 | round_hundredth)"
        else "\(.name | rtrimstr("_ms")) \(.value // 0 | round_hundredth)" end)
      + (if .met then "" else "!" end)) | join(", "))),
    "  \(.offered_rps | round)/s, \(.server_cpu_us_per_request | round) us, send delay p99 \(.send_delay_p99_ms | round) ms, \(.errors)",
    "\($part) objectives_met \(.objectives | map(select(.met)) | length) of \(.objectives | length), \(.replies_checked) replies checked"
    ' "$REPORT_DIRECTORY/$1.json"
}

measure_zone_faults() {
  local rate_factor
  # A rate factor of 1 is 4,000 requests/s.
  rate_factor=$(jq -n "${ZONE_GOODPUT_RPS:-$(jq -e .goodput_rps "$REPORT_DIRECTORY/zones.json")} * 0.6 / 4000")
  measure_objectives zone-faults "$storefront" "$workloads/zones/zone-faults-short.yaml" "${zone_options[@]}" \
    --rate-factor "$rate_factor"
}

storefront=$workloads/pullwick-peak.yaml
zone_options=(--zones 3 --zone-round-trip 2ms)
for part in "${parts[@]}"; do
  case $part in
    storefront) measure_goodput "$part" "$storefront" --codec default --rate-factor 3 ;;
    padding) measure_goodput "$part" "$storefront" --codec padding --rate-factor 5 ;;
    two-gateways) measure_goodput "$part" "$storefront" "$workloads/two-gateways.yaml" --codec default --rate-factor 3 ;;
    social-feed | hotel-reservation) measure_goodput "$part" "$workloads/$part.yaml" --codec default --rate-factor 2.5 ;;
    off) measure_error_limit "$part" "$storefront" "$workloads/pullwick-steps.yaml" --rate-factor 0.08 ;;
    postgres) measure_goodput "$part" "$storefront" "$workloads/pullwick-stored.yaml" --store postgres --rate-factor 2 ;;
    postgres-off)
      measure_error_limit "$part" "$storefront" "$workloads"/pullwick-{stored,steps}.yaml --store postgres --rate-factor 0.06
      ;;
    zones) measure_goodput "$part" "$storefront" "${zone_options[@]}" --rate-factor 3 ;;
    zone-faults) measure_zone_faults ;;
    instance-faults) measure_objectives "$part" "$storefront" "$workloads/pullwick-faults.yaml" ;;
    instance-churn)
      measure_objectives "$part" "$storefront" "$workloads/instance-churn.yaml" --min-instances 3 --shards 3 --rate-factor 4
      ;;
    cached-page) measure_cached_page ;;
    http-hits)
      SERVER_CPU=${SERVER_CPU:-0-7} CLIENT_CPUS=${CLIENT_CPUS:-8-23} CONNECTION_COUNT=${CONNECTION_COUNT:-512} \
        PROXIES=nginx WARMUP_S=30 "$server_build/benchmarks/scripts/http-hits/run.sh" | tee "$REPORT_DIRECTORY/$part.log"
      ;;
  esac
done
