name: write-hot-key
description: >
  One row takes 5,000 writes a second while 10,000 reads a second ask for it through four services. No
  reader or writer may starve.
seed: 8
duration_s: 70
warmup_s: 40
params: {REGIONS: 16}
deployment: {result_mib_per_instance: 64, dependency_mib_per_instance: 32}
client: {timeout_ms: 1000}

services:
  gateway: {instances: 3, entry: true}
  sale_view: {instances: 2}
  stock: {instances: 2}
  stock_db: {instances: 2}

tables:
  units: {service: stock_db, key: [product], init: 1000000000, value_bytes: 32}

endpoints:
  stock_db.get_units: {kind: read, args: [product], cpu_us: 10, response_bytes: 32, steps: [{get: units, key: [product], as: row}], returns: row}
  stock_db.take_unit: {kind: write, args: [product], cpu_us: 10, response_bytes: 16, steps: [{put: units, key: [product], value: "old - 1", as: unit}], returns: unit}
  stock.get_units: {kind: read, args: [product], cpu_us: 10, response_bytes: 32, steps: [{call: stock_db.get_units, args: [product], as: count}], returns: count}
  sale_view.get_page: {kind: read, args: [region], cpu_us: 30, response_bytes: 1000, steps: [{call: stock.get_units, args: [0], as: count}], returns: "[count, region]"}
  gateway.get_page: {kind: read, args: [region], cpu_us: 10, response_bytes: 1000, steps: [{call: sale_view.get_page, args: [region], as: page}], returns: page}
  gateway.buy_unit: {kind: write, args: [product], cpu_us: 10, response_bytes: 64, steps: [{call: stock_db.take_unit, args: [product], as: unit}], returns: unit}

distributions:
  any_region: {type: uniform, size: REGIONS}

streams:
  - name: reads
    arrival: poisson
    scaled: true
    rate: [[0, 200], [30, 10000], [3600, 10000]]
    mix: [{share: 1, call: gateway.get_page, variables: {region: any_region}, args: [region]}]
  - name: writes
    arrival: poisson
    scaled: true
    rate: [[0, 100], [30, 5000], [3600, 5000]]
    mix: [{share: 1, call: gateway.buy_unit, args: [0]}]

objectives:
  - {stream: reads, window_s: [40, 70], read_p99_ms: 25, max_error_share: 0, max_gap_s: 0.25}
  - {stream: writes, window_s: [40, 70], write_p99_ms: 25, write_max_ms: 250, max_error_share: 0}
