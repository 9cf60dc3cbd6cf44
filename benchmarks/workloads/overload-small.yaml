# pulse bench overload-small.yaml --scale 1 --server-cores 4, with --rate-factor if the capacity is not 5,500 requests/s
name: overload-small
description: >
  A ticket shop of three services, for overload experiments on four to six cores. Its handlers are expensive, so that one
  load generator core can offer four times the capacity. Event pages mostly hit, account pages mostly miss, and 10% of the
  requests are writes. It starts cold at 60% of 5,500 requests/s, steps to 0.9, 1.3, 2 and 4 times that, drops the caches, and
  pauses two processes for 1.5 s. Handler costs and the request mix are invented.
seed: 1
duration_s: 180
warmup_s: 1
params: {EVENTS: 5000, FANS: 2000000}
client: {timeout_ms: 5000}

services:
  gateway: {instances: 2, entry: true}
  pages: {instances: 2}
  rows: {instances: 2}

tables:
  event: {service: rows, key: [event], init: "hash(event, 1)", value_bytes: 300}
  free_seats: {service: rows, key: [event, section], init: 1000000, value_bytes: 32}
  balance: {service: rows, key: [fan], init: 1000000, value_bytes: 64}
  ticket: {service: rows, key: [purchase], value_bytes: 200}
  watched: {service: rows, key: [fan], init: "zipf_index(hash(fan, 4), EVENTS)", value_bytes: 32}

endpoints:
  rows.get_event: {kind: read, args: [event], cpu_us: 100, response_bytes: 300, steps: [{get: event, key: [event], as: row}], returns: row}
  rows.count_free: {kind: read, args: [event, section], cpu_us: 100, response_bytes: 32, steps: [{get: free_seats, key: [event, section], as: row}], returns: row}
  rows.get_fan:
    {kind: read, args: [fan], cpu_us: 300, response_bytes: 100, returns: "[amount, followed]",
     steps: [{parallel: [{get: balance, key: [fan], as: amount}, {get: watched, key: [fan], as: followed}]}]}
  rows.watch_event: {kind: write, args: [fan, event], cpu_us: 100, steps: [{put: watched, key: [fan], value: event}]}
  rows.hold_seat: {kind: write, args: [event, section], cpu_us: 100, steps: [{put: free_seats, key: [event, section], value: "old - 1"}]}
  rows.charge_fan: {kind: write, args: [fan], cpu_us: 100, steps: [{put: balance, key: [fan], value: "old - 1"}]}
  rows.issue_ticket: {kind: write, args: [purchase, event], cpu_us: 100, steps: [{put: ticket, key: [purchase], value: event}]}

  pages.get_event:
    kind: read
    args: [event]
    cpu_us: 600
    response_bytes: 1000
    steps:
      - parallel:
          - {call: rows.get_event, args: [event], as: details}
          - {call: rows.count_free, args: [event, section], each: section, over: "range(6)", mode: parallel, as: counts}
    returns: "[details, counts]"
  pages.get_account:
    kind: read
    args: [fan]
    cpu_us: 800
    response_bytes: 600
    steps:
      - {call: rows.get_fan, args: [fan], as: account}
      - {call: rows.get_event, args: ["account[1]"], as: details}
    returns: "[account, details]"
  pages.buy_ticket:
    kind: write
    args: [fan, event, purchase]
    cpu_us: 300
    response_bytes: 300
    steps:
      - {call: rows.get_event, args: [event], as: details}
      - {call: rows.hold_seat, args: [event, "purchase % 6"]}
      - {call: rows.charge_fan, args: [fan]}
      - {call: rows.issue_ticket, args: [purchase, event]}
    returns: details

  gateway.get_event: {kind: read, args: [event], cpu_us: 15, response_bytes: 1000, steps: [{call: pages.get_event, args: [event], as: page}], returns: page}
  gateway.get_account: {kind: read, args: [fan], cpu_us: 15, response_bytes: 600, steps: [{call: pages.get_account, args: [fan], as: page}], returns: page}
  gateway.watch_event: {kind: write, args: [fan, event], cpu_us: 15, steps: [{call: rows.watch_event, args: [fan, event]}]}
  gateway.buy_ticket:
    {kind: write, args: [fan, event, purchase], cpu_us: 15, response_bytes: 300, returns: details,
     steps: [{call: pages.buy_ticket, args: [fan, event, purchase], as: details}]}

distributions:
  popular_event: {type: zipf, size: EVENTS, s: 0.9, q: 10}
  any_fan: {type: uniform, size: FANS}

streams:
  - name: storefront
    scaled: true
    rate: [[0, 3300], [60, 3300], [60, 4950], [70, 4950], [70, 7150], [85, 7150], [85, 3300], [92, 3300], [92, 11000], [107, 11000], [107, 3300], [114, 3300], [114, 22000], [129, 22000], [129, 3300], [180, 3300]]
    mix:
      - {share: 0.5, call: gateway.get_event, variables: {event: popular_event}, args: [event]}
      - {share: 0.4, call: gateway.get_account, variables: {fan: any_fan}, args: [fan]}
      - {share: 0.09, call: gateway.watch_event, variables: {fan: any_fan, event: popular_event}, args: [fan, event]}
      - {share: 0.01, checkout: true, call: gateway.buy_ticket, variables: {fan: any_fan, event: popular_event}, args: [fan, event, uid]}

faults:
  - {at_s: 140, action: crash, target: {type: all_caches}}
  - {at_s: 160, duration_s: 1.5, action: pause, target: {type: row_leader, table: event, key: [0]}}
  - {at_s: 170, duration_s: 1.5, action: pause, target: {type: instance, service: rows, index: 0}}

objectives:
  - {stream: storefront, window_s: [70, 85], read_p99_ms: 100}
  - {stream: storefront, window_s: [70, 85], only: [gateway.watch_event, gateway.buy_ticket], max_error_share: 0.001}
  - {stream: storefront, window_s: [92, 107], read_p99_ms: 100}
  - {stream: storefront, window_s: [92, 107], only: [gateway.watch_event, gateway.buy_ticket], max_error_share: 0.001}
  - {stream: storefront, window_s: [114, 129], read_p99_ms: 100}
  - {stream: storefront, window_s: [114, 129], only: [gateway.watch_event, gateway.buy_ticket], max_error_share: 0.001}
  - {stream: storefront, window_s: [140, 160], read_p99_ms: 100}
  - {stream: storefront, window_s: [140, 160], only: [gateway.watch_event, gateway.buy_ticket], max_error_share: 0.001}
  - {stream: storefront, window_s: [160, 170], read_p99_ms: 100}
  - {stream: storefront, window_s: [160, 170], only: [gateway.watch_event, gateway.buy_ticket], max_error_share: 0.001}
  - {stream: storefront, window_s: [170, 180], read_p99_ms: 100}
  - {stream: storefront, window_s: [170, 180], only: [gateway.watch_event, gateway.buy_ticket], max_error_share: 0.001}
