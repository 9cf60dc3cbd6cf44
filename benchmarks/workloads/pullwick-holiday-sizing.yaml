# Overlay: pulse bench pullwick-peak.yaml pullwick-holiday.yaml pullwick-holiday-sizing.yaml --zones 3
# It changes no request, handler or row. docs/operations/zones.md explains the rules, and journal/holiday-capacity.md has each one's gain.
name: pullwick-holiday-sizing
description: >
  The holiday peak's 2,500 instances, divided among the services by their load with caching, and with budgets for hosts of 16 GiB.
deployment: {result_mib_per_instance: 768, dependency_mib_per_instance: 512}

services:
  gateway: {instances: 450, entry: true}

  # The busy services that are routed by shop. Equal counts give equal key ranges, so a shop's calls can stay on one host.
  basket_pricing: {instances: 120}
  bundles: {instances: 120}
  cart_view: {instances: 120}
  price_db: {instances: 120}
  pricing: {instances: 120}
  product_card: {instances: 120}
  product_view: {instances: 120}
  promotions: {instances: 120}
  search_view: {instances: 120}
  stock: {instances: 120}
  store_db: {instances: 120}

  # The other busy services. Each instance needs about 0.3 cores at most, which leaves room for the loss of a zone.
  activity: {instances: 60}
  auth: {instances: 30}
  carts: {instances: 60}
  category_view: {instances: 30}
  checkout: {instances: 30}
  couriers: {instances: 60}
  eta: {instances: 30}
  home_view: {instances: 60}
  recipe_view: {instances: 30}
  recommender: {instances: 60}
  sponsored: {instances: 60}
  tracking_view: {instances: 30}

  # Callers cache nearly all of their results.
  addresses: {instances: 6}
  allergens: {instances: 9}
  alternatives: {instances: 9}
  campaigns: {instances: 12}
  categories: {instances: 6}
  customers: {instances: 6}
  delivery_pricing: {instances: 6}
  favorites: {instances: 6}
  feature_flags: {instances: 6}
  images: {instances: 9}
  membership: {instances: 6}
  orders: {instances: 18}
  payments: {instances: 6}
  product_info: {instances: 15}
  ratings: {instances: 12}
  recipes: {instances: 6}
  search_engine: {instances: 27}
  slot_capacity: {instances: 7}
  store_config: {instances: 6}
  tax: {instances: 6}
  vouchers: {instances: 6}
