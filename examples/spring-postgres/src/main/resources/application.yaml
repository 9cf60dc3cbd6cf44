server:
  address: 127.0.0.1
  tomcat.max-keep-alive-requests: -1
spring:
  main.banner-mode: "off"
  threads.virtual.enabled: true
  datasource.username: shop
  jpa.open-in-view: true
  data.web.pageable.serialization-mode: via_dto
  flyway:
    user: shop_owner
    locations: classpath:db/migration, classpath:db/pulse
  cloud.openfeign.client.config.catalog.default-request-headers:
    Authorization: Bearer ${shop.service-token}
pulse:
  cluster-file: cluster.yaml
  instance-id: ${spring.profiles.active}-0
  # The frameworks are configured only at start-up.
  trusted-calls: org.springframework.context.annotation.Configuration.*
shop:
  catalog-url: http://catalog
  promotions-url: http://promotions
  service-token: example-service-token
  admin-token: example-admin-token
---
spring.config.activate.on-profile: catalog | promotions
pulse.data-source: dataSource
---
spring.config.activate.on-profile: promotions
spring.flyway.enabled: false
---
spring.config.activate.on-profile: storefront
spring.autoconfigure.exclude: org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration
