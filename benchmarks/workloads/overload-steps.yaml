# Overlay: pulse bench pullwick-peak.yaml overload-steps.yaml --rate-factor X
# Choose X so that the storefront's peak rate, times X and the scale, is the cluster's capacity.
name: overload-steps
description: >
  From 60% of the capacity, the traffic steps to 1.3, 2 and 4 times the capacity, for 20 s each.
duration_s: 225
warmup_s: 120

streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 8000], [100, 240000], [120, 240000], [120, 400000], [135, 400000], [135, 520000], [155, 520000],
           [155, 240000], [165, 240000], [165, 800000], [185, 800000], [185, 240000], [195, 240000], [195, 1600000], [215, 1600000], [215, 240000], [225, 240000]]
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

objectives:
  - {stream: storefront, window_s: [135, 155], read_p99_ms: 100}
  - {stream: storefront, window_s: [135, 155], only: [gateway.add_item, gateway.place_order], max_error_share: 0.001}
  - {stream: storefront, window_s: [157, 165], max_error_share: 0.001}
  - {stream: storefront, window_s: [165, 185], read_p99_ms: 100}
  - {stream: storefront, window_s: [165, 185], only: [gateway.add_item, gateway.place_order], max_error_share: 0.001}
  - {stream: storefront, window_s: [187, 195], max_error_share: 0.001}
  - {stream: storefront, window_s: [195, 215], read_p99_ms: 100}
  - {stream: storefront, window_s: [195, 215], only: [gateway.add_item, gateway.place_order], max_error_share: 0.001}
  - {stream: storefront, window_s: [217, 225], max_error_share: 0.001}
