#!/usr/bin/env bash
# Runs the cases of grpc-java's interoperability client directly, through an entry service's sidecar,
# and through a caller's sidecar. The unary methods are cached. Fails if a case fails on any route.
set -euo pipefail
source_directory=$(dirname "$(readlink -f "$0")")
bin=$source_directory/../../../bin
work_directory=$(mktemp -d)
trap 'kill "${server_pid:-}" 2>/dev/null; "$bin/pulse" down &>/dev/null; rm -rf "$work_directory"' EXIT
"$bin/maven" --quiet --file "$source_directory/pom.xml" -DoutputDirectory="$work_directory/lib" \
  org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies
cd "$work_directory"
java=("$("$bin/find-jdk")/bin/java" -XX:TieredStopAtLevel=1 -cp 'lib/*')

prefix=${PORT_PREFIX:-$((310 + RANDOM % 17))}
cat >cluster.yaml <<EOF
store: {shards: 0}
services:
  interop:
    entry: true
    http_port: ${prefix}01
    grpc:
      cacheable: [grpc.testing.TestService/EmptyCall, grpc.testing.TestService/UnaryCall, grpc.testing.TestService/UnimplementedCall]
      address: 127.0.0.1:${prefix}00
    sidecar: {application_port: ${prefix}00, proxy_port: ${prefix}10, constant: [/grpc.testing.TestService/*]}
  client:
    sidecar: {application_port: ${prefix}11, proxy_port: ${prefix}12, grpc_proxy_port: ${prefix}02, allow_missing_context: true}
EOF
"${java[@]}" "$source_directory/InteropServer.java" "${prefix}00" &>server.log &
server_pid=$!
"$bin/pulse" up --config cluster.yaml >/dev/null
curl --silent --fail --noproxy '*' -X PUT "http://127.0.0.1:${prefix}10/version/1"
until (: <"/dev/tcp/127.0.0.1/${prefix}00") 2>/dev/null; do
  kill -0 $server_pid
  sleep 0.2
done

# The other cases need Google's credentials, ORCA or xDS, or test a load balancer.
cases=(empty_unary large_unary client_compressed_unary_noprobe server_compressed_unary client_streaming
  client_compressed_streaming_noprobe server_streaming server_compressed_streaming ping_pong empty_stream
  custom_metadata status_code_and_message special_status_message unimplemented_method unimplemented_service
  cancel_after_begin cancel_after_first_response timeout_on_sleeping_server very_large_request rpc_soak channel_soak)
routes=(direct inbound outbound)
failure_count=0
for name in "${cases[@]}"; do
  printf '%-38s' "$name"
  for index in "${!routes[@]}"; do
    if "${java[@]}" io.grpc.testing.integration.TestServiceClient --use_tls=false --server_host=127.0.0.1 \
      --server_port="${prefix}0$index" --server_host_override=interop --test_case="$name" &>client.log; then
      printf ' %s passed' "${routes[index]}"
    else
      printf ' %s FAILED' "${routes[index]}"
      cat client.log >>failures.log
      failure_count=$((failure_count + 1))
    fi
  done
  echo
done
((failure_count == 0)) || { grep -A 3 -E '^(Exception|Caused)' failures.log >&2; exit 1; }
