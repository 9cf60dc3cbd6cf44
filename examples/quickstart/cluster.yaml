application: {class: shop.Shop, classpath: [target/shop-1.0.jar]}
services:
  gateway: {entry: true, http_port: 8080}
  prices: {instances: 2}
