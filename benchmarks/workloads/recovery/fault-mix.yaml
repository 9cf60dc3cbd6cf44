# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/fault-mix.yaml --scale 0.1 --rate-factor 2
name: fault-mix
description: >
  One each of the faults that a cluster meets in production, 20 s apart at peak: a store leader and an instance crash, a host pauses,
  a leader's host is slow, a shard loses its majority, and a service is redeployed.
duration_s: 350
warmup_s: 220

faults:
  - {at_s: 222, action: crash, target: {type: row_leader, table: base_price, key: [0], scope: process}, duration_s: 5}
  - {at_s: 242, action: crash, target: {type: instance, service: pricing, index: 0}, duration_s: 5}
  - {at_s: 262, action: pause, target: {type: instance, service: product_card, index: 1, scope: host}, duration_s: 8}
  - {at_s: 282, action: delay, delay_ms: 600, jitter_ms: 300, target: {type: store_replica, shard: 1, index: 0, scope: host}, duration_s: 8}
  - {at_s: 302, action: pause, target: {type: store_replica, shard: 2, index: 0}, duration_s: 4}
  - {at_s: 302, action: pause, target: {type: store_replica, shard: 2, index: 1}, duration_s: 4}
  - {at_s: 322, action: rolling_restart, target: {type: all_instances, services: [promotions]}, duration_s: 20}

objectives:
  - {stream: storefront, window_s: [222, 350], max_error_share: 0.01}
  - {stream: storefront, window_s: [345, 350], max_error_share: 0.001}
