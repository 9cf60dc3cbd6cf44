name: collector-pauses
description: >
  Seven JVMs for a 4-core host. Most pages are new, so each process saves thousands of results a second and its
  budgets are full before the warm-up ends. Compare collectors with --jvm-option.
seed: 11
duration_s: 120
warmup_s: 60
params: {USERS: 1000000, ITEMS: 20000}
deployment: {result_mib_per_instance: 128, dependency_mib_per_instance: 64}
client: {timeout_ms: 5000}

services:
  gateway: {instances: 2, entry: true}
  carts: {instances: 1}
  items: {instances: 1}

tables:
  cart: {service: carts, key: [user], init: "hash(user) % ITEMS", value_bytes: 100}
  price: {service: items, key: [item], init: "100 + hash(item) % 900", value_bytes: 32}

endpoints:
  items.get_price: {kind: read, args: [item], cpu_us: 10, response_bytes: 200, steps: [{get: price, key: [item], as: row}], returns: row}
  carts.get_cart:
    {kind: read, args: [user], cpu_us: 20, response_bytes: 600, returns: cents,
     steps: [{get: cart, key: [user], as: item}, {call: items.get_price, args: [item], as: cents}]}
  carts.set_cart: {kind: write, args: [user, item], cpu_us: 10, response_bytes: 16, steps: [{put: cart, key: [user], value: item}]}
  gateway.get_page:
    kind: read
    args: [user]
    cpu_us: 30
    response_bytes: 4000
    steps:
      - {call: carts.get_cart, args: [user], as: total}
      - {call: items.get_price, args: ["hash(user, i) % ITEMS"], each: i, over: "range(8)", mode: parallel, as: prices}
    returns: "total + sum(prices)"
  gateway.set_cart: {kind: write, args: [user, item], cpu_us: 10, response_bytes: 16, steps: [{call: carts.set_cart, args: [user, item]}]}

distributions:
  active_user: {type: zipf, size: USERS, s: 0.9, q: 2}

streams:
  - name: users
    arrival: poisson
    scaled: true
    rate: [[0, 200], [35, 6000], [3600, 6000]]
    mix:
      - {share: 0.95, call: gateway.get_page, variables: {user: active_user}, args: [user]}
      - {share: 0.05, call: gateway.set_cart, variables: {user: active_user}, args: [user, "seq % ITEMS"]}

objectives:
  - {stream: users, window_s: [60, 120], read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
