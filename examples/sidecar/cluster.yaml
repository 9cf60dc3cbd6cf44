# storefront calls catalog directly and through promotions, a Java service: a diamond.
name: sidecar-example
application: {class: PromotionsApplication, classpath: [classes]}
services:
  storefront:
    entry: true
    sidecar:
      application_port: 7100
      proxy_port: 7101
      cacheable: [/offers/*]
      ignored_headers: [User-Agent]
  promotions: {instances: 1}
  catalog:
    sidecar:
      application_port: 7102
      proxy_port: 7103
      cacheable: [/prices/*]
