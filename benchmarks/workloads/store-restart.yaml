name: store-restart
description: All replicas restart, and the misses that follow exceed the capacity of the leader.
seed: 2
duration_s: 70
warmup_s: 30
deployment: {result_mib_per_instance: 256, dependency_mib_per_instance: 256}
client: {timeout_ms: 5000}
services:
  gateway: {instances: 2, entry: true}
  rows: {instances: 4}
tables:
  item: {service: rows, key: [user, position], init: "sum([hash(user, position, i) % 10 for i in range(1000)])", value_bytes: 32}
endpoints:
  rows.get_item: {kind: read, args: [user, position], cpu_us: 1, response_bytes: 16, steps: [{get: item, key: [user, position], as: a}, {get: item, key: [user, "position + 100"], as: b}, {get: item, key: [user, "position + 200"], as: c}, {get: item, key: [user, "position + 300"], as: d}, {get: item, key: [user, "position + 400"], as: e}], returns: "a + b + c + d + e"}
  gateway.get_total:
    kind: read
    args: [user]
    cpu_us: 5
    response_bytes: 100
    steps:
      - {call: rows.get_item, args: [user, position], each: position, over: "[i for i in range(8)]", mode: parallel, as: values}
    returns: "sum(values)"
distributions:
  any_user: {type: uniform, size: 5000}
streams:
  - name: reads
    arrival: poisson
    rate: [[0, 200], [25, 4000], [130, 4000]]
    mix:
      - {share: 1, call: gateway.get_total, variables: {user: any_user}, args: [user]}
faults:
  - {at_s: 35, action: crash, target: {type: store_replica, shard: 0, index: 0}, duration_s: 6}
  - {at_s: 35, action: crash, target: {type: store_replica, shard: 0, index: 1}, duration_s: 6}
  - {at_s: 35, action: crash, target: {type: store_replica, shard: 0, index: 2}, duration_s: 6}
