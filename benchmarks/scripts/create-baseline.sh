#!/usr/bin/env bash
# Creates a checkout of commit 2d9a8184 whose servers accept --codec, for pulse bench --server-build.
# Its product code is unchanged. It gets this checkout's workload services, so that both builds run
# the same handlers and records.
set -euo pipefail
if [[ $# != 1 || $1 == -* ]]; then
  echo "Usage: $0 DIR, where DIR is new, or holds the unchanged files of commit 2d9a8184" >&2
  exit 2
fi
root=$(dirname "$(readlink -f "$0")")/../..
directory=$1
service_path=benchmarks/harness/src/main/java/dev/pulsecache/bench/service

if [[ ! -e $directory ]]; then
  mkdir -p "$directory"
  git -C "$root" archive 2d9a8184 | tar -x -C "$directory"
fi
# The excluded classes use parts of the product that differ between the builds.
find "$root/$service_path" -name '*.java' ! -name CpuWork.java ! -name TrustedCalls.java ! -name TtlCache.java \
  ! -name 'Postgres*' -exec cp -t "$directory/$service_path" {} +
patch --directory "$directory" --strip 1 --forward --quiet <"$root/benchmarks/scripts/baseline-codec.patch"
