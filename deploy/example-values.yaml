# The services of examples/quickstart.
tlsSecret: shop-tls
config:
  application: {class: shop.Shop}
services:
  gateway: {entry: true}
  prices: {maxReplicas: 9}
