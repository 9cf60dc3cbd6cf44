# bin/pulse up --config examples/grocery/cluster.yaml
name: grocery
application:
  class: dev.pulsecache.grocery.GroceryApplication
  # The example is in pulse's lib/applications. Your application lists its jars:
  # classpath: [target/shop.jar]
services:
  gateway: {entry: true, instances: 2}
  cart_view: {instances: 1}
  checkout: {instances: 1}
  basket_pricing: {instances: 1}
  promotions: {instances: 1}
  stock: {instances: 1}
  store_db: {instances: 1}
store: {shards: 1}
