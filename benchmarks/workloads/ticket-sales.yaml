name: ticket-sales
description: >
  A ticket shop: nine services, four deep, with 92% reads. Its keys are events and fans, which do not nest as a shop's
  products do. A checkout holds the seats, pays, and issues the tickets: three groups of writes in sequence.
  Handler costs and the request mix are invented.
seed: 1
duration_s: 180
warmup_s: 100
params: {EVENTS: 2000, FANS: 50000}
scaled_params: [EVENTS, FANS]

services:
  gateway: {instances: 6, entry: true}
  event_view: {instances: 3}
  account_view: {instances: 3}
  seat_map: {instances: 3}
  checkout: {instances: 3}
  events: {instances: 3}
  seats: {instances: 3}
  wallets: {instances: 3}
  tickets: {instances: 3}

tables:
  event: {service: events, key: [event], init: "hash(event, 1)", value_bytes: 900}
  price: {service: events, key: [event], init: "20 + hash(event, 2) % 200", value_bytes: 32}
  free_seats: {service: seats, key: [event, section], init: 1000000, value_bytes: 200}
  hold: {service: seats, key: [fan], value_bytes: 64}
  balance: {service: wallets, key: [fan], init: 1000000, value_bytes: 64}
  payment: {service: wallets, key: [purchase], value_bytes: 200}
  last_event: {service: tickets, key: [fan], init: "zipf_index(hash(fan, 3), EVENTS)", value_bytes: 300}
  ticket: {service: tickets, key: [purchase], value_bytes: 400}
  watched: {service: tickets, key: [fan], init: "zipf_index(hash(fan, 4), EVENTS)", value_bytes: 32}

endpoints:
  events.get_event: {kind: read, args: [event], cpu_us: 40, response_bytes: 1000, steps: [{get: event, key: [event], as: row}], returns: row}
  events.get_price: {kind: read, args: [event], cpu_us: 20, response_bytes: 32, steps: [{get: price, key: [event], as: row}], returns: row}
  events.set_price: {kind: write, args: [event, amount], cpu_us: 30, steps: [{put: price, key: [event], value: amount}]}
  seats.count_free: {kind: read, args: [event, section], cpu_us: 20, response_bytes: 200, steps: [{get: free_seats, key: [event, section], as: row}], returns: row}
  seats.hold_seat:
    {kind: write, args: [event, section, fan], cpu_us: 60,
     steps: [{parallel: [{put: free_seats, key: [event, section], value: "old - 1"}, {put: hold, key: [fan], value: event}]}]}
  wallets.get_balance: {kind: read, args: [fan], cpu_us: 20, response_bytes: 64, steps: [{get: balance, key: [fan], as: row}], returns: row}
  wallets.charge_fan:
    {kind: write, args: [fan, purchase, amount], cpu_us: 120,
     steps: [{parallel: [{put: balance, key: [fan], value: "old - amount"}, {put: payment, key: [purchase], value: amount}]}]}
  tickets.list_events:
    {kind: read, args: [fan], cpu_us: 30, response_bytes: 300, returns: "[bought, followed]",
     steps: [{parallel: [{get: last_event, key: [fan], as: bought}, {get: watched, key: [fan], as: followed}]}]}
  tickets.watch_event: {kind: write, args: [fan, event], cpu_us: 30, steps: [{put: watched, key: [fan], value: event}]}
  tickets.issue_ticket:
    {kind: write, args: [fan, purchase, event], cpu_us: 100,
     steps: [{parallel: [{put: ticket, key: [purchase], value: event}, {put: last_event, key: [fan], value: event}]}]}

  seat_map.get_map:
    {kind: read, args: [event], cpu_us: 120, response_bytes: 2000, returns: counts,
     steps: [{call: seats.count_free, args: [event, section], each: section, over: "range(6)", mode: parallel, as: counts}]}
  event_view.get_page:
    kind: read
    args: [event]
    cpu_us: 200
    response_bytes: 4000
    steps:
      - parallel:
          - {call: events.get_event, args: [event], as: details}
          - {call: events.get_price, args: [event], as: amount}
          - {call: seat_map.get_map, args: [event], as: counts}
    returns: "[details, amount, counts]"
  account_view.get_page:
    kind: read
    args: [fan]
    cpu_us: 150
    response_bytes: 2500
    steps:
      - parallel:
          - {call: wallets.get_balance, args: [fan], as: amount}
          - {call: tickets.list_events, args: [fan], as: listed}
      - {call: events.get_event, args: [event], each: event, over: listed, mode: parallel, as: details}
    returns: "[amount, details]"
  checkout.buy_ticket:
    kind: write
    args: [fan, event, purchase]
    cpu_us: 200
    response_bytes: 300
    steps:
      - {call: events.get_price, args: [event], as: amount}
      - {call: seats.hold_seat, args: [event, "purchase % 6", fan]}
      - {call: wallets.charge_fan, args: [fan, purchase, amount]}
      - {call: tickets.issue_ticket, args: [fan, purchase, event]}
    returns: amount

  gateway.get_event: {kind: read, args: [event], cpu_us: 15, response_bytes: 4000, steps: [{call: event_view.get_page, args: [event], as: page}], returns: page}
  gateway.get_account: {kind: read, args: [fan], cpu_us: 15, response_bytes: 2500, steps: [{call: account_view.get_page, args: [fan], as: page}], returns: page}
  gateway.watch_event: {kind: write, args: [fan, event], cpu_us: 15, steps: [{call: tickets.watch_event, args: [fan, event]}]}
  gateway.set_price: {kind: write, args: [event, amount], cpu_us: 15, steps: [{call: events.set_price, args: [event, amount]}]}
  gateway.buy_ticket:
    {kind: write, args: [fan, event, purchase], cpu_us: 15, response_bytes: 300, returns: amount,
     steps: [{call: checkout.buy_ticket, args: [fan, event, purchase], as: amount}]}

distributions:
  popular_event: {type: zipf, size: EVENTS, s: 0.9, q: 10}
  any_event: {type: uniform, size: EVENTS}
  active_fan: {type: zipf, size: FANS, s: 0.5, q: 100}

streams:
  - name: storefront
    scaled: true
    rate: [[0, 200], [60, 4000], [3600, 4000]]
    mix:
      - {share: 0.67, call: gateway.get_event, variables: {event: popular_event}, args: [event]}
      - {share: 0.25, call: gateway.get_account, variables: {fan: active_fan}, args: [fan]}
      - {share: 0.059, call: gateway.watch_event, variables: {fan: active_fan, event: popular_event}, args: [fan, event]}
      - {share: 0.02, checkout: true, call: gateway.buy_ticket, variables: {fan: active_fan, event: popular_event}, args: [fan, event, uid]}
      - {share: 0.001, call: gateway.set_price, variables: {event: any_event}, args: [event, "20 + uid % 200"]}

objectives:
  - {stream: storefront, window_s: [100, 180], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
