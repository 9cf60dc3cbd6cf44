#!/usr/bin/env bash
# Builds and runs the JMH benchmarks. Arguments go to JMH, for example: HitBenchmark -t 4
set -euo pipefail
cd "$(dirname "$0")/../.."
bin/maven -q -Dquick -DskipTests -pl benchmarks/jmh -am package
exec "$(bin/find-jdk)/bin/java" --add-opens=java.base/java.lang=ALL-UNNAMED \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseCompactObjectHeaders \
  -cp "benchmarks/jmh/target/classes:$(<benchmarks/jmh/target/classpath.txt)" org.openjdk.jmh.Main "$@"
