name: lone-writes
description: Writes to keys that nobody holds.
seed: 2
duration_s: 35
warmup_s: 15
client: {timeout_ms: 5000}
services:
  gateway: {instances: 1, entry: true}
tables:
  price: {service: gateway, key: [product], init: "100", value_bytes: 32}
endpoints:
  gateway.set_price: {kind: write, args: [product, cents], cpu_us: 10, response_bytes: 16, steps: [{put: price, key: [product], value: cents}]}
distributions:
  any_product: {type: uniform, size: 5000}
streams:
  - name: writes
    arrival: poisson
    rate: [[0, 500], [130, 500]]
    mix:
      - {share: 1, call: gateway.set_price, variables: {product: any_product}, args: [product, uid]}
