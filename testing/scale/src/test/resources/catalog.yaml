# A page needs 17 calls without the caches, and the hosts of RecoveryTest carry about four per request.
name: catalog
duration_s: 30
warmup_s: 15
params: {PAGES: 800, ITEMS: 6400}
services:
  gateway: {instances: 3, entry: true}
  pages: {instances: 4}
  stock: {instances: 6}
tables:
  level: {service: stock, key: [item], init: 1}
endpoints:
  stock.get_level: {kind: read, args: [item], steps: [{get: level, key: [item], as: row}], returns: row}
  stock.add_unit: {kind: write, args: [item], steps: [{put: level, key: [item], value: "old + 1"}]}
  pages.get_page: {kind: read, args: [page], steps: [{call: stock.get_level, each: index, over: "range(8)", mode: parallel, args: ["page * 8 + index"], as: levels}], returns: "sum(levels)"}
  gateway.get_page: {kind: read, args: [page], steps: [{call: pages.get_page, args: [page], as: body}], returns: body}
  gateway.add_unit: {kind: write, args: [item], steps: [{call: stock.add_unit, args: [item]}]}
distributions:
  any_page: {type: uniform, size: PAGES}
  any_item: {type: uniform, size: ITEMS}
streams:
  - name: shoppers
    arrival: poisson
    rate: [[0, 50], [8, 150], [14, 1000], [3600, 1000]]
    mix:
      - {share: 0.99, call: gateway.get_page, variables: {page: any_page}, args: [page]}
      - {share: 0.01, call: gateway.add_unit, variables: {item: any_item}, args: [item]}
faults:
  - {at_s: 17, duration_s: 3, action: partition, target: {type: hosts, share: 1}}
objectives:
  - {stream: shoppers, window_s: [15, 16], max_error_share: 0}
  - {stream: shoppers, window_s: [23, 30], max_error_share: 0.001, read_p99_ms: 250, min_calls_saved: 0.9}
