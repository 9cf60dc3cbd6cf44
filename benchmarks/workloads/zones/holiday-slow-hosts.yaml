# Overlay: pulse bench pullwick-peak.yaml pullwick-holiday.yaml pullwick-holiday-sizing.yaml zones/holiday-slow-hosts.yaml --zones 3
name: holiday-slow-hosts
description: >
  60% of the holiday peak while hosts are slowed from outside, then a zone's pause at the peak, and a ramp beyond it.
duration_s: 490
warmup_s: 169

faults:
  - {at_s: 355, duration_s: 22, action: pause, target: {type: zone, index: 2}}

streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 2000], [30, 10000], [100, 150000], [160, 360000], [300, 360000], [330, 600000], [420, 600000], [490, 1100000]]
    mix:
      - {share: 0.23, call: gateway.get_product, variables: {user: shopper, product: popular_product}, args: [user, product]}
      - {share: 0.18, call: gateway.get_cart, variables: {user: shopper}, args: [user]}
      - {share: 0.16, call: gateway.get_category, variables: {user: shopper, category: popular_category}, args: [user, category]}
      - {share: 0.12, call: gateway.search_products, variables: {user: shopper, query: popular_query}, args: [user, query]}
      - {share: 0.06, call: gateway.get_home, variables: {user: shopper}, args: [user]}
      - {share: 0.04, call: gateway.track_order, variables: {user: shopper, order: any_order}, args: [user, order]}
      - {share: 0.03, call: gateway.get_recipe, variables: {user: shopper, recipe: popular_recipe}, args: [user, recipe]}
      - {share: 0.03, call: gateway.get_quote, variables: {user: shopper}, args: [user]}
      - {share: 0.045, call: gateway.record_view, variables: {user: shopper, product: popular_product}, args: [user, product]}
      - {share: 0.0375, call: gateway.add_item, variables: {user: shopper, product: popular_product}, args: [user, product]}
      - {share: 0.025, call: gateway.set_location, variables: {courier: any_courier}, args: [courier, uid]}
      - {share: 0.025, call: gateway.pick_item, variables: {store: any_store, product: picked_product}, args: [store, product]}
      - {share: 0.008, call: gateway.set_status, variables: {order: any_order}, args: [order, uid]}
      - {share: 0.0055, call: gateway.refresh_login, variables: {user: shopper}, args: [user, uid]}
      - {share: 0.003, call: gateway.set_store_price, variables: {store: any_store, product: any_product}, args: [store, product, "49 + uid % 2000"]}
      - {share: 0.0008, call: gateway.place_order, variables: {user: shopper, order: any_order}, args: [user, order]}
      - {share: 0.00014, call: gateway.add_rating, variables: {product: picked_product}, args: [product, "1 + uid % 5"]}
      - {share: 0.00004, call: gateway.set_base_price, variables: {product: picked_product}, args: [product, "49 + uid % 2000"]}
      - {share: 0.00002, call: gateway.set_percent, variables: {product: any_product}, args: [product, "uid % 40"]}
  - name: checkout_probe
    arrival: even
    rate: [[0, 5], [3600, 5]]
    mix:
      - share: 1
        call: gateway.add_item
        variables: {user: shopper, product: any_product}
        args: [user, product]
        follow_ups:
          - {call: gateway.get_quote, args: [user]}
          - {call: gateway.set_store_price, args: ["user % STORES", product, "3000 + seq"]}
          - {call: gateway.get_quote, args: [user]}
  - name: feed
    arrival: poisson
    scaled: true
    rate: [[0, 3], [30, 15], [100, 225], [160, 540], [300, 540], [330, 900], [420, 900], [490, 1650]]
    mix:
      - {share: 0.5, call: gateway.import_levels, variables: {store: any_store, first: any_product}, args: [store, first, uid]}
      - {share: 0.5, call: gateway.import_prices, variables: {store: any_store, first: any_product}, args: [store, first, uid]}

objectives:
  - {stream: storefront, window_s: [170, 205], read_p99_ms: 500, max_error_share: 0.001}
  - {stream: storefront, window_s: [215, 245], read_p99_ms: 500, max_error_share: 0.001}
  - {stream: storefront, window_s: [260, 300], read_p99_ms: 500, max_error_share: 0.001}
  - {stream: storefront, window_s: [335, 355], max_error_share: 0.001}
  - {stream: storefront, window_s: [355, 375], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [365, 377], max_error_share: 0.001}
