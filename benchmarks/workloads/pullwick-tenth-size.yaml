# Overlay: pulse bench pullwick-peak.yaml pullwick-tenth-size.yaml --scale 0.1
name: pullwick-tenth-size
description: >
  The storefront's mix and data in steps, for 45 machines at scale 0.1. A store leader is killed and a machine pauses at
  40,000 requests/s. Then the rate rises to 80,000, to 130,000 and beyond.
duration_s: 330
warmup_s: 90

streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 10000], [20, 50000], [80, 400000], [150, 400000], [170, 800000], [210, 800000], [250, 1300000], [290, 1300000], [330, 1800000]]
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

faults:
  - {at_s: 110, action: crash, target: {type: row_leader, table: base_price, key: [0], scope: process}, duration_s: 10}
  - {at_s: 130, action: pause, target: {type: instance, service: gateway, index: 0, scope: host}, duration_s: 8}

objectives:
  - {stream: storefront, window_s: [180, 210], read_p99_ms: 100, max_error_share: 0.001}
  - {stream: storefront, window_s: [260, 290], max_error_share: 0.001}
