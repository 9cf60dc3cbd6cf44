# Spring Boot runs the services. `pulse up --host 127.0.0.2` starts only the store.
name: spring-shop
services:
  storefront:
    instances: [{id: storefront-0, link: "127.0.0.1:7000", admin: "127.0.0.1:9000"}]
  promotions:
    instances: [{id: promotions-0, link: "127.0.0.1:7001", admin: "127.0.0.1:9001"}]
  catalog:
    instances: [{id: catalog-0, link: "127.0.0.1:7002", admin: "127.0.0.1:9002"}]
store:
  shards:
    - replicas:
        - {id: store-0-0, link: "127.0.0.2:7100", raft: "127.0.0.2:7200", admin: "127.0.0.2:9100", data_directory: store-0}
        - {id: store-0-1, link: "127.0.0.2:7101", raft: "127.0.0.2:7201", admin: "127.0.0.2:9101", data_directory: store-1}
        - {id: store-0-2, link: "127.0.0.2:7102", raft: "127.0.0.2:7202", admin: "127.0.0.2:9102", data_directory: store-2}
