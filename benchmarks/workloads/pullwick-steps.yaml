# Overlay: pulse bench pullwick-peak.yaml pullwick-steps.yaml
name: pullwick-steps
description: Steps of 22 s from 30,000 to 105,000 requests/s, each judged by the limits of goodput on its last 15 s.
duration_s: 234
warmup_s: 80
streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 20000], [81, 3000000], [102, 3000000], [103, 3600000], [124, 3600000], [125, 4400000], [146, 4400000], [147, 5200000], [168, 5200000], [169, 6000000], [190, 6000000], [191, 7200000], [212, 7200000], [213, 10500000], [234, 10500000]]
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

objectives:
  - {stream: storefront, window_s: [87, 102], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: storefront, window_s: [109, 124], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: storefront, window_s: [131, 146], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: storefront, window_s: [153, 168], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: storefront, window_s: [175, 190], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: storefront, window_s: [197, 212], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: storefront, window_s: [219, 234], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
