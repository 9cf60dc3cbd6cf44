name: cached-page
description: >
  Every request runs the gateway's handler, which returns a cached response of 50 KB unchanged. Compare the CPU time
  per request of --codec default and --codec padding.
seed: 8
duration_s: 60
warmup_s: 40
client: {timeout_ms: 5000}

services:
  gateway: {instances: 1, entry: true}
  pages: {instances: 1}

tables:
  page: {service: pages, key: [id], init: "hash(id)", value_bytes: 200}

endpoints:
  pages.get_page: {kind: read, args: [id], cpu_us: 0, response_bytes: 50000, steps: [{get: page, key: [id], as: row}], returns: row}
  gateway.get_page: {kind: read, args: [visit], cpu_us: 0, response_bytes: 50000, steps: [{call: pages.get_page, args: ["visit % 100"], as: page}], returns: page}

streams:
  - name: visits
    arrival: poisson
    scaled: true
    rate: [[0, 200], [10, 5000], [3600, 5000]]
    mix:
      - {share: 1, call: gateway.get_page, args: [uid]}
