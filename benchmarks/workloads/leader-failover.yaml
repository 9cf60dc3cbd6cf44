name: leader-failover
description: The leader of a shard with 400,000 cached rows crashes, and later pauses. Every cached result could survive.
seed: 7
duration_s: 66
warmup_s: 40
params: {ITEMS: 400000, ROWS_PER_PAGE: 8}
deployment: {result_mib_per_instance: 256, dependency_mib_per_instance: 256}
client: {timeout_ms: 5000}

services:
  gateway: {instances: 2, entry: true}
  pages: {instances: 4}

tables:
  item: {service: pages, key: [item], init: "hash(item) % 1000", value_bytes: 64}

endpoints:
  pages.get_page:
    {kind: read, args: [page], cpu_us: 20, response_bytes: 200, returns: "sum(rows)",
     steps: [{get: item, key: ["page * ROWS_PER_PAGE + i"], each: i, over: "range(ROWS_PER_PAGE)", mode: parallel, as: rows}]}
  pages.set_item: {kind: write, args: [item, value], cpu_us: 10, response_bytes: 16, steps: [{put: item, key: [item], value: value}]}
  gateway.get_page: {kind: read, args: [page], cpu_us: 10, response_bytes: 200, steps: [{call: pages.get_page, args: [page], as: total}], returns: total}
  gateway.set_item: {kind: write, args: [item, value], cpu_us: 10, response_bytes: 16, steps: [{call: pages.set_item, args: [item, value]}]}

distributions:
  any_item: {type: uniform, size: ITEMS}

streams:
  - name: reads
    arrival: even
    rate: [[0, 500], [10, 4000], [66, 4000]]
    mix: [{share: 1, call: gateway.get_page, args: ["seq % (ITEMS // ROWS_PER_PAGE)"]}]
  - name: writes
    arrival: poisson
    rate: [[0, 50], [10, 500], [66, 500]]
    mix: [{share: 1, call: gateway.set_item, variables: {item: any_item}, args: [item, uid]}]

faults:
  - {at_s: 42, action: crash, target: {type: row_leader, table: item, key: [0]}, duration_s: 3}
  - {at_s: 56, action: pause, target: {type: row_leader, table: item, key: [0]}, duration_s: 5}

objectives:
  - {stream: writes, window_s: [42, 52], write_max_ms: 1000, max_error_share: 0}
  - {stream: reads, window_s: [42, 52], max_error_share: 0}
  - {stream: writes, window_s: [56, 66], write_max_ms: 1500, max_error_share: 0}
  - {stream: reads, window_s: [56, 66], max_error_share: 0}
