# Overlay: pulse bench hot-item.yaml hot-item-burst.yaml
name: hot-item-burst
description: All 10,000 prices change within one second, under the sweep.
duration_s: 75
params: {USERS: 60000, PRODUCTS: 10000}

streams:
  - name: sweep
    arrival: even
    rate: [[0, 500], [20, 12000], [75, 12000]]
    mix: [{share: 1, call: gateway.get_cart, args: ["seq % USERS"]}]
  - name: burst
    arrival: even
    rate: [[60, 10000], [61, 10000]]
    mix: [{share: 1, call: gateway.set_price, args: ["seq % PRODUCTS", "2000 + seq"]}]

objectives:
  - {stream: burst, window_s: [50, 75], write_p50_ms: 50, write_max_ms: 500, max_error_share: 0}
  - {stream: sweep, window_s: [50, 75], max_error_share: 0.001}
