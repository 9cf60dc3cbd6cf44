# Overlay: pulse bench pullwick-peak.yaml zones/zone-faults.yaml --zones 3
# It also applies to ticket-sales.yaml.
name: zone-faults
description: >
  One zone after another pauses, is cut off from its peers, is slow, and crashes, each for 25 s.
  It takes half the time of the four separate overlays, but a fault finds the effects of the previous one.
duration_s: 375
warmup_s: 95

faults:
  - {at_s: 105, duration_s: 25, action: pause, target: {type: zone, index: 1}}
  - {at_s: 160, duration_s: 25, action: partition, target: {type: zone, index: 2}}
  - {at_s: 215, duration_s: 25, action: delay, delay_ms: 300, jitter_ms: 100, target: {type: zone, index: 0}}
  - {at_s: 270, duration_s: 25, action: crash, target: {type: zone, index: 1}}

objectives:
  - {stream: storefront, window_s: [95, 104], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [105, 125], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [115, 130], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [130, 159], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [160, 180], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [170, 185], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [185, 214], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [215, 235], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [225, 240], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [240, 269], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [270, 290], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [280, 295], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [295, 375], max_error_share: 0.001, read_p99_ms: 100}
