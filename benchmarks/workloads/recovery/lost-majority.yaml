# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/lost-majority.yaml --scale 0.1 --rate-factor 2
name: lost-majority
description: >
  At peak, one shard has no majority for 15 s.
duration_s: 255
warmup_s: 220

faults:
  - {at_s: 222, action: pause, target: {type: store_replica, shard: 0, index: 0}, duration_s: 15}
  - {at_s: 222, action: pause, target: {type: store_replica, shard: 0, index: 1}, duration_s: 15}

objectives:
  - {stream: storefront, window_s: [242, 255], max_error_share: 0.001}
