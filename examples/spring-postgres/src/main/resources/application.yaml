server.address: 127.0.0.1
spring.main.banner-mode: "off"
spring.threads.virtual.enabled: true
pulse:
  cluster-file: cluster.yaml
  instance-id: ${spring.profiles.active}-0
  data-source: dataSource
shop:
  catalog-url: http://catalog
  promotions-url: http://promotions
