# Overlay: pulse bench pullwick-peak.yaml pullwick-holiday.yaml zones/holiday-zone-pause.yaml --zones 3
name: holiday-zone-pause
description: >
  A short run of the holiday peak with two losses of a zone. Every process of a zone is paused for 22 s at 60% of the peak, and later
  those of another zone at the peak.
duration_s: 350
warmup_s: 179

faults:
  - {at_s: 200, duration_s: 22, action: pause, target: {type: zone, index: 1}}
  - {at_s: 325, duration_s: 22, action: pause, target: {type: zone, index: 2}}

# Those of pullwick-holiday.yaml, with other ramps.
streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 2000], [30, 10000], [100, 150000], [160, 360000], [260, 360000], [290, 600000], [3600, 600000]]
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
    rate: [[0, 3], [30, 15], [100, 225], [160, 540], [260, 540], [290, 900], [3600, 900]]
    mix:
      - {share: 0.5, call: gateway.import_levels, variables: {store: any_store, first: any_product}, args: [store, first, uid]}
      - {share: 0.5, call: gateway.import_prices, variables: {store: any_store, first: any_product}, args: [store, first, uid]}

objectives:
  - {stream: storefront, window_s: [179, 199], read_p50_ms: 20, read_p99_ms: 100, write_p99_ms: 250, max_error_share: 0.001}
  - {stream: storefront, window_s: [200, 220], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [210, 222], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [222, 260], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [304, 324], read_p50_ms: 20, read_p99_ms: 100, write_p99_ms: 250, max_error_share: 0.001}
  - {stream: feed, window_s: [304, 324], max_error_share: 0.001}
  - {stream: storefront, window_s: [325, 345], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [335, 347], max_error_share: 0.001, read_p99_ms: 100}
