# An overlay on catalog.yaml. The second instance drains as soon as the first has restarted, with cold code.
name: two-instance-deploy
duration_s: 30
services:
  gateway: {instances: 3, entry: true}
  pages: {instances: 2}
  stock: {instances: 6}
endpoints:
  stock.get_level: {kind: read, args: [item], steps: [{get: level, key: [item], as: row}], returns: row}
  stock.add_unit: {kind: write, args: [item], steps: [{put: level, key: [item], value: "old + 1"}]}
  pages.get_page: {kind: read, args: [page], cpu_us: 1000, steps: [{call: stock.get_level, each: index, over: "range(8)", mode: parallel, args: ["page * 8 + index"], as: levels}], returns: "sum(levels)"}
  gateway.get_page: {kind: read, args: [page], steps: [{call: pages.get_page, args: [page], as: body}], returns: body}
  gateway.add_unit: {kind: write, args: [item], steps: [{call: stock.add_unit, args: [item]}]}
streams:
  - name: shoppers
    arrival: poisson
    rate: [[0, 50], [8, 150], [14, 1000], [3600, 1000]]
    mix:
      - {share: 0.6, call: gateway.get_page, variables: {page: any_page}, args: [page]}
      - {share: 0.4, call: gateway.add_unit, variables: {item: any_item}, args: [item]}
faults:
  - {at_s: 15, duration_s: 2, action: rolling_restart, target: {type: all_instances, services: [pages]}}
objectives:
  - {stream: shoppers, window_s: [15, 30], max_error_share: 0, read_p99_ms: 1000}
