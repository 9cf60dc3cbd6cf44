# Overlay: pulse bench pullwick-peak.yaml pullwick-holiday.yaml --zones 3
# docs/operations/zones.md has the commands. Add zones/holiday-zone-loss.yaml for the loss of a zone.
name: pullwick-holiday
description: >
  The storefront's holiday peak: 600,000 requests/s over 80 million price and stock rows, with a feed of 45,000 rows/s of which a tenth change.
duration_s: 300
warmup_s: 240
params: {STORES: 500, PRODUCTS: 80000, USERS: 1000000, ORDERS: 200000, COURIERS: 40000, CATEGORIES: 800, QUERIES: 100000, RECIPES: 2000}
stored_rows: {stock_level: [STORES, PRODUCTS], store_price: [STORES, PRODUCTS]}

# Those of pullwick-peak.yaml, and the feed's at the end. An overlay replaces the whole field.
endpoints:
  # Data services.
  store_db.get_level: {kind: read, args: [store, product], cpu_us: 10, response_bytes: 32, steps: [{get: stock_level, key: [store, product], as: row}], returns: row}
  store_db.decrement: {kind: write, args: [store, product], cpu_us: 20, response_bytes: 16, steps: [{put: stock_level, key: [store, product], value: "old - 1 if old > 0 else 120"}]}
  price_db.get_prices:
    {kind: read, args: [store, product], cpu_us: 10, response_bytes: 48, returns: "[base, override]",
     steps: [{parallel: [{get: base_price, key: [product], as: base}, {get: store_price, key: [store, product], as: override}]}]}
  price_db.set_base_price: {kind: write, args: [product, cents], cpu_us: 20, response_bytes: 16, steps: [{put: base_price, key: [product], value: cents}]}
  price_db.set_store_price: {kind: write, args: [store, product, cents], cpu_us: 20, response_bytes: 16, steps: [{put: store_price, key: [store, product], value: cents}]}
  campaigns.get_percent: {kind: read, args: [product], cpu_us: 10, response_bytes: 200, steps: [{get: campaign, key: [product], as: row}], returns: row}
  campaigns.set_percent: {kind: write, args: [product, percent], cpu_us: 20, response_bytes: 16, steps: [{put: campaign, key: [product], value: percent}]}
  images.get_images: {kind: read, args: [product], cpu_us: 10, response_bytes: 250, steps: [{get: image_set, key: [product], as: row}], returns: row}
  allergens.get_allergens: {kind: read, args: [product], cpu_us: 10, response_bytes: 120, steps: [{get: allergen_list, key: [product], as: row}], returns: row}
  ratings.get_rating: {kind: read, args: [product], cpu_us: 30, response_bytes: 1200, steps: [{get: rating, key: [product], as: row}], returns: row}
  ratings.add_rating: {kind: write, args: [product, stars], cpu_us: 40, response_bytes: 16, steps: [{put: rating, key: [product], value: "hash(old, stars)"}]}
  categories.list_items: {kind: read, args: [category], cpu_us: 20, response_bytes: 160, steps: [{get: category_items, key: [category], as: row}], returns: row}
  search_engine.find_items: {kind: read, args: [query], cpu_us: 400, response_bytes: 120, steps: [{get: postings, key: [query], as: row}], returns: row}
  recipes.list_ingredients: {kind: read, args: [recipe], cpu_us: 20, response_bytes: 1500, steps: [{get: ingredients, key: [recipe], as: row}], returns: row}
  carts.list_items: {kind: read, args: [user], cpu_us: 10, response_bytes: 300, steps: [{get: cart_items, key: [user], as: row}], returns: row}
  carts.add_item: {kind: write, args: [user, product], cpu_us: 20, response_bytes: 16, steps: [{put: cart_items, key: [user], value: "distinct(old + [product])[-(2 + hash(user, 12) % 24):]"}]}
  carts.clear_items: {kind: write, args: [user], cpu_us: 20, response_bytes: 16, steps: [{put: cart_items, key: [user], value: "[]"}]}
  auth.get_login: {kind: read, args: [user], cpu_us: 20, response_bytes: 160, steps: [{get: login, key: [user], as: row}], returns: row}
  auth.refresh_login: {kind: write, args: [user, token], cpu_us: 30, response_bytes: 16, steps: [{put: login, key: [user], value: token}]}
  customers.get_customer: {kind: read, args: [user], cpu_us: 10, response_bytes: 500, steps: [{get: customer, key: [user], as: row}], returns: row}
  addresses.get_address: {kind: read, args: [user], cpu_us: 10, response_bytes: 240, steps: [{get: address, key: [user], as: row}], returns: row}
  membership.get_tier: {kind: read, args: [user], cpu_us: 10, response_bytes: 32, steps: [{get: tier, key: [user], as: row}], returns: row}
  vouchers.get_credit: {kind: read, args: [user], cpu_us: 10, response_bytes: 160, steps: [{get: voucher, key: [user], as: row}], returns: row}
  activity.list_views: {kind: read, args: [user], cpu_us: 10, response_bytes: 100, steps: [{get: recent_views, key: [user], as: row}], returns: row}
  activity.record_view: {kind: write, args: [user, product], cpu_us: 20, response_bytes: 16, steps: [{put: recent_views, key: [user], value: "(old + [product])[-8:]"}]}
  favorites.list_items: {kind: read, args: [user], cpu_us: 10, response_bytes: 100, steps: [{get: favorite_items, key: [user], as: row}], returns: row}
  store_config.get_settings: {kind: read, args: [store], cpu_us: 10, response_bytes: 600, steps: [{get: store_settings, key: [store], as: row}], returns: row}
  feature_flags.get_flag: {kind: read, args: [index], cpu_us: 10, response_bytes: 200, steps: [{get: flag, key: [index], as: row}], returns: row}
  slot_capacity.get_count: {kind: read, args: [store, slot], cpu_us: 10, response_bytes: 32, steps: [{get: slot_count, key: [store, slot], as: row}], returns: row}
  slot_capacity.book_slot: {kind: write, args: [store, slot], cpu_us: 20, response_bytes: 16, steps: [{put: slot_count, key: [store, slot], value: "old - 1 if old > 0 else 300"}]}
  orders.get_status: {kind: read, args: [order], cpu_us: 20, response_bytes: 1000, steps: [{get: order_status, key: [order], as: row}], returns: row}
  orders.set_status: {kind: write, args: [order, status], cpu_us: 30, response_bytes: 16, steps: [{put: order_status, key: [order], value: status}]}
  couriers.get_location: {kind: read, args: [courier], cpu_us: 10, response_bytes: 48, steps: [{get: location, key: [courier], as: row}], returns: row}
  couriers.set_location: {kind: write, args: [courier, position], cpu_us: 20, response_bytes: 16, steps: [{put: location, key: [courier], value: position}]}
  payments.charge_order: {kind: write, args: [order, cents], cpu_us: 150, response_bytes: 64, steps: [{put: payment, key: [order], value: cents}]}

  # Domain services.
  product_info.get_summary:
    {kind: read, args: [product], cpu_us: 20, response_bytes: 1000, returns: "hash(text, pictures)",
     steps: [{parallel: [{get: description, key: [product], as: text}, {call: images.get_images, args: [product], as: pictures}]}]}
  stock.get_status:
    {kind: read, args: [store, product], cpu_us: 15, response_bytes: 32, returns: "0 if level == 0 else 1 if level < 5 else 2",
     steps: [{call: store_db.get_level, args: [store, product], as: level}]}
  stock.pick_item: {kind: write, args: [store, product], cpu_us: 20, response_bytes: 16, steps: [{call: store_db.decrement, args: [store, product]}]}
  pricing.get_price:
    {kind: read, args: [store, product], cpu_us: 20, response_bytes: 48, returns: "prices[1] if prices[1] > 0 else prices[0]",
     steps: [{call: price_db.get_prices, args: [store, product], as: prices}]}
  pricing.set_base_price: {kind: write, args: [product, cents], cpu_us: 20, response_bytes: 16, steps: [{call: price_db.set_base_price, args: [product, cents]}]}
  pricing.set_store_price: {kind: write, args: [store, product, cents], cpu_us: 20, response_bytes: 16, steps: [{call: price_db.set_store_price, args: [store, product, cents]}]}
  bundles.check_availability:
    {kind: read, args: [store, product], cpu_us: 25, response_bytes: 64, returns: "min(statuses)",
     steps: [{call: stock.get_status, args: [store, item], each: item, over: "[product, (product + 1) % PRODUCTS]", mode: parallel, as: statuses}]}
  promotions.get_discount:
    kind: read
    args: [store, product]
    cpu_us: 35
    response_bytes: 120
    steps:
      - {call: campaigns.get_percent, args: [product], as: percent}
      - parallel:
          - {call: bundles.check_availability, args: [store, product], when: "percent > 0", as: availability}
          - {call: pricing.get_price, args: [store, product], when: "percent > 0", as: price}
    returns: "price * percent // 100 if availability > 0 else 0"
  product_card.get_card:
    kind: read
    args: [store, product]
    cpu_us: 30
    response_bytes: 500
    steps:
      - parallel:
          - {call: product_info.get_summary, args: [product], as: summary}
          - {call: pricing.get_price, args: [store, product], as: price}
          - {call: promotions.get_discount, args: [store, product], as: discount}
          - {call: stock.get_status, args: [store, product], as: status}
    returns: "hash(summary, price, discount, status)"
  alternatives.list_items:
    {kind: read, args: [store, product], cpu_us: 90, response_bytes: 160, returns: statuses,
     steps: [{call: stock.get_status, args: [store, "(product + 2 + i) % PRODUCTS"], each: i, over: "range(2)", mode: parallel, as: statuses}]}
  tax.get_rate: {kind: read, args: [store], cpu_us: 15, response_bytes: 32, steps: [{call: store_config.get_settings, args: [store], as: settings}], returns: "settings % 12"}
  delivery_pricing.get_fee:
    {kind: read, args: [store], cpu_us: 40, response_bytes: 200, returns: "399 + 100 * len([count for count in counts if count < 30])",
     steps: [{call: slot_capacity.get_count, args: [store, slot], each: slot, over: "range(6)", mode: parallel, as: counts}]}
  basket_pricing.get_total:
    kind: read
    args: [store, user]
    cpu_us: 100
    response_bytes: 1200
    steps:
      - {call: carts.list_items, args: [user], as: items}
      - parallel:
          - {call: pricing.get_price, args: [store, item], each: item, over: items, mode: parallel, as: prices}
          - {call: tax.get_rate, args: [store], as: tax_rate}
          - {call: membership.get_tier, args: [user], as: member_tier}
          - {call: vouchers.get_credit, args: [user], as: credit}
      - {call: promotions.get_discount, args: [store, item], each: item, over: items, mode: parallel, as: discounts}
    returns: "max(0, (sum(prices) - sum(discounts)) * (100 + tax_rate - member_tier) // 100 - credit)"
  recommender.list_items:
    {kind: read, args: [user], cpu_us: 300, response_bytes: 80, returns: "[zipf_index(hash(item, 23), PRODUCTS) for item in views[-3:]]",
     steps: [{call: activity.list_views, args: [user], as: views}]}
  sponsored.select_item: {kind: read, args: [query], cpu_us: 80, response_bytes: 200, returns: "random() % 200"}
  eta.estimate_arrival: {kind: read, args: [order], cpu_us: 150, response_bytes: 64, steps: [{call: couriers.get_location, args: ["order % COURIERS"], as: position}], returns: "hash(order, position)"}

  # Views.
  cart_view.get_cart:
    kind: read
    args: [store, user]
    cpu_us: 120
    response_bytes: 4000
    steps:
      - {call: carts.list_items, args: [user], as: items}
      - {call: stock.get_status, args: [store, item], each: item, over: items, mode: parallel, as: statuses}
      - parallel:
          - {call: basket_pricing.get_total, args: [store, user], as: total}
          - {call: alternatives.list_items, args: [store, item], each: item, over: "[items[i] for i in range(len(items)) if statuses[i] == 0]", mode: parallel, as: substitutes}
    returns: "[total, hash(items, statuses, substitutes)]"
  category_view.get_page:
    kind: read
    args: [store, category]
    cpu_us: 130
    response_bytes: 8000
    steps:
      - {call: categories.list_items, args: [category], as: items}
      - {call: product_card.get_card, args: [store, item], each: item, over: items, mode: parallel, as: cards}
    returns: "hash(cards)"
  search_view.get_page:
    kind: read
    args: [store, query]
    cpu_us: 110
    response_bytes: 5000
    steps:
      - {call: search_engine.find_items, args: [query], as: items}
      - {call: product_card.get_card, args: [store, item], each: item, over: items, mode: parallel, as: cards}
    returns: "hash(cards)"
  product_view.get_page:
    kind: read
    args: [store, product]
    cpu_us: 90
    response_bytes: 3000
    steps:
      - parallel:
          - {call: product_card.get_card, args: [store, product], as: card}
          - {call: ratings.get_rating, args: [product], as: stars}
          - {call: allergens.get_allergens, args: [product], as: warnings}
      - {call: stock.get_status, args: [store, product], as: status}
      - {call: alternatives.list_items, args: [store, product], when: "status == 0", as: substitutes}
    returns: "hash(card, stars, warnings, status, substitutes)"
  home_view.get_page:
    kind: read
    args: [store, user]
    cpu_us: 140
    response_bytes: 6000
    steps:
      - parallel:
          - {call: favorites.list_items, args: [user], as: saved_items}
          - {call: recommender.list_items, args: [user], as: suggested_items}
          - {call: feature_flags.get_flag, args: [0], as: layout}
      - {call: product_card.get_card, args: [store, item], each: item, over: "distinct(saved_items + suggested_items)", mode: parallel, as: cards}
    returns: "hash(cards, layout)"
  recipe_view.get_page:
    kind: read
    args: [store, recipe]
    cpu_us: 100
    response_bytes: 5000
    steps:
      - {call: recipes.list_ingredients, args: [recipe], as: items}
      - parallel:
          - {call: product_card.get_card, args: [store, item], each: item, over: items, mode: parallel, as: cards}
          - {call: allergens.get_allergens, args: [item], each: item, over: items, mode: parallel, as: warnings}
    returns: "hash(cards, warnings)"
  tracking_view.get_page:
    {kind: read, args: [order], cpu_us: 50, response_bytes: 1200, returns: "hash(status, arrival)",
     steps: [{parallel: [{call: orders.get_status, args: [order], as: status}, {call: eta.estimate_arrival, args: [order], as: arrival}]}]}
  checkout.get_quote:
    kind: read
    args: [store, user]
    cpu_us: 120
    response_bytes: 2000
    steps:
      - parallel:
          - {call: basket_pricing.get_total, args: [store, user], as: total}
          - {call: delivery_pricing.get_fee, args: [store], as: fee}
          - {call: customers.get_customer, args: [user], as: account}
          - {call: addresses.get_address, args: [user], as: destination}
    returns: "[total + fee, hash(account, destination)]"
  checkout.place_order:
    kind: write
    args: [store, user, order]
    cpu_us: 300
    response_bytes: 400
    steps:
      - {call: carts.list_items, args: [user], as: items}
      - {call: basket_pricing.get_total, args: [store, user], as: total}
      - parallel:
          - {call: stock.pick_item, args: [store, item], each: item, over: items, mode: parallel}
          - {call: slot_capacity.book_slot, args: [store, "order % 6"]}
          - {call: payments.charge_order, args: [order, total]}
      - {call: carts.clear_items, args: [user]}
    returns: total

  # Gateway.
  gateway.get_product:
    {kind: read, args: [user, product], cpu_us: 15, response_bytes: 3000, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: product_view.get_page, args: ["user % STORES", product], as: page}]}
  gateway.get_cart:
    {kind: read, args: [user], cpu_us: 15, response_bytes: 4000, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: cart_view.get_cart, args: ["user % STORES", user], as: page}]}
  gateway.get_category:
    {kind: read, args: [user, category], cpu_us: 15, response_bytes: 8000, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: category_view.get_page, args: ["user % STORES", category], as: page}]}
  gateway.get_home:
    {kind: read, args: [user], cpu_us: 15, response_bytes: 6000, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: home_view.get_page, args: ["user % STORES", user], as: page}]}
  gateway.get_recipe:
    {kind: read, args: [user, recipe], cpu_us: 15, response_bytes: 5000, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: recipe_view.get_page, args: ["user % STORES", recipe], as: page}]}
  gateway.get_quote:
    {kind: read, args: [user], cpu_us: 15, response_bytes: 2000, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: checkout.get_quote, args: ["user % STORES", user], as: page}]}
  gateway.track_order:
    {kind: read, args: [user, order], cpu_us: 15, response_bytes: 1200, returns: page,
     steps: [{call: auth.get_login, args: [user]}, {call: tracking_view.get_page, args: [order], as: page}]}
  gateway.search_products:
    kind: read
    args: [user, query]
    cpu_us: 15
    response_bytes: 5200
    steps:
      - {call: auth.get_login, args: [user]}
      - parallel:
          - {call: search_view.get_page, args: ["user % STORES", query], as: page}
          - {call: sponsored.select_item, args: [query], as: advertisement}
    returns: "[page, advertisement]"
  gateway.place_order:
    {kind: write, args: [user, order], cpu_us: 15, response_bytes: 400, returns: total,
     steps: [{call: auth.get_login, args: [user]}, {call: checkout.place_order, args: ["user % STORES", user, order], as: total}]}
  gateway.add_item: {kind: write, args: [user, product], cpu_us: 15, response_bytes: 16, steps: [{call: carts.add_item, args: [user, product]}]}
  gateway.record_view: {kind: write, args: [user, product], cpu_us: 15, response_bytes: 16, steps: [{call: activity.record_view, args: [user, product]}]}
  gateway.refresh_login: {kind: write, args: [user, token], cpu_us: 15, response_bytes: 16, steps: [{call: auth.refresh_login, args: [user, token]}]}
  gateway.set_location: {kind: write, args: [courier, position], cpu_us: 15, response_bytes: 16, steps: [{call: couriers.set_location, args: [courier, position]}]}
  gateway.set_status: {kind: write, args: [order, status], cpu_us: 15, response_bytes: 16, steps: [{call: orders.set_status, args: [order, status]}]}
  gateway.pick_item: {kind: write, args: [store, product], cpu_us: 15, response_bytes: 16, steps: [{call: stock.pick_item, args: [store, product]}]}
  gateway.set_store_price: {kind: write, args: [store, product, cents], cpu_us: 15, response_bytes: 16, steps: [{call: pricing.set_store_price, args: [store, product, cents]}]}
  gateway.set_base_price: {kind: write, args: [product, cents], cpu_us: 15, response_bytes: 16, steps: [{call: pricing.set_base_price, args: [product, cents]}]}
  gateway.set_percent: {kind: write, args: [product, percent], cpu_us: 15, response_bytes: 16, steps: [{call: campaigns.set_percent, args: [product, percent]}]}
  gateway.add_rating: {kind: write, args: [product, stars], cpu_us: 15, response_bytes: 16, steps: [{call: ratings.add_rating, args: [product, stars]}]}

  # The suppliers' feed. A batch has 50 rows, of which a tenth change.
  gateway.import_levels: {kind: write, args: [store, first, batch], cpu_us: 15, response_bytes: 16, steps: [{call: store_db.import_levels, args: [store, first, batch]}]}
  gateway.import_prices: {kind: write, args: [store, first, batch], cpu_us: 15, response_bytes: 16, steps: [{call: price_db.import_prices, args: [store, first, batch]}]}
  store_db.import_levels:
    {kind: write, args: [store, first, batch], cpu_us: 200, response_bytes: 16,
     steps: [{put: stock_level, key: [store, "(first + i) % PRODUCTS"], each: i, over: "range(50)", mode: parallel, value: "10 + hash(batch, i) % 90 if (batch + i) % 10 == 0 else old"}]}
  price_db.import_prices:
    {kind: write, args: [store, first, batch], cpu_us: 200, response_bytes: 16,
     steps: [{put: store_price, key: [store, "(first + i) % PRODUCTS"], each: i, over: "range(50)", mode: parallel, value: "49 + hash(batch, i) % 2000 if (batch + i) % 10 == 0 else old"}]}

streams:
  - name: storefront
    arrival: poisson
    scaled: true
    rate: [[0, 2000], [30, 10000], [100, 150000], [180, 600000], [3600, 600000]]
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
    rate: [[0, 3], [30, 15], [100, 225], [180, 900], [3600, 900]]
    mix:
      - {share: 0.5, call: gateway.import_levels, variables: {store: any_store, first: any_product}, args: [store, first, uid]}
      - {share: 0.5, call: gateway.import_prices, variables: {store: any_store, first: any_product}, args: [store, first, uid]}

objectives:
  - {stream: storefront, window_s: [240, 300], read_p50_ms: 20, read_p99_ms: 100, write_p99_ms: 250, max_error_share: 0.001}
  - {stream: feed, window_s: [240, 300], max_error_share: 0.001}
