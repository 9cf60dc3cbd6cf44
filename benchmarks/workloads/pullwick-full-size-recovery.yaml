# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size-recovery.yaml
# For full size, pass both files and --scale 1 to pulse multihost place.
name: pullwick-full-size-recovery
description: >
  The ramp of pullwick-full-size.yaml and 120 s at peak. Then the most popular price changes, a store leader is killed, a
  machine pauses for 8 s, a leader's host is slow for 8 s, and traffic surges by a quarter for 10 s.
duration_s: 415
warmup_s: 190

streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 2000], [30, 10000], [100, 120000], [180, 400000], [385, 400000], [386, 500000], [395, 500000], [396, 400000], [3600, 400000]]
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
  - name: hot_price
    arrival: even
    rate: [[310, 1], [311, 1]]
    mix:
      - share: 1
        call: gateway.set_base_price
        args: [0, 4999]
        follow_ups: [{call: gateway.get_product, args: [0, 0]}]

faults:
  - {at_s: 315, action: crash, target: {type: row_leader, table: base_price, key: [0], scope: process}, duration_s: 10}
  - {at_s: 330, action: pause, target: {type: instance, service: gateway, index: 0, scope: host}, duration_s: 8}
  - {at_s: 360, action: delay, delay_ms: 600, jitter_ms: 300, target: {type: row_leader, table: base_price, key: [1]}, duration_s: 8}

objectives:
  - {stream: storefront, window_s: [190, 310], read_p99_ms: 100, write_p99_ms: 250, max_error_share: 0.001}
  - {stream: hot_price, window_s: [310, 340], max_error_share: 0}
  - {stream: storefront, window_s: [310, 340], max_error_share: 0.005}
  - {stream: storefront, window_s: [315, 345], max_error_share: 0.005}
  - {stream: storefront, window_s: [330, 360], max_error_share: 0.005}
  - {stream: storefront, window_s: [378, 385], max_error_share: 0.001}
  - {stream: storefront, window_s: [406, 415], max_error_share: 0.001}
