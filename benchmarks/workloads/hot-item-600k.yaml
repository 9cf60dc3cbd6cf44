# Overlay: pulse bench hot-item.yaml hot-item-600k.yaml
name: hot-item-600k
description: Ten times the dependents. A sweep takes 50 s, so the price changes once a minute.
duration_s: 255
warmup_s: 125
params: {USERS: 600000, PRODUCTS: 5000}
deployment: {result_mib_per_instance: 1024, dependency_mib_per_instance: 512}

streams:
  - name: sweep
    arrival: even
    rate: [[0, 500], [20, 12000], [255, 12000]]
    mix: [{share: 1, call: gateway.get_cart, args: ["seq % USERS"]}]
  - name: hot_price
    arrival: even
    rate: [[130, 0.016667], [255, 0.016667]]
    mix:
      - {share: 1, call: gateway.set_price, variables: {user: any_user}, args: [0, "2000 + 2 * seq"], follow_ups: [{call: gateway.get_cart, args: [user]}]}

objectives:
  - {stream: hot_price, window_s: [125, 255], write_p50_ms: 200, write_max_ms: 500, max_error_share: 0}
