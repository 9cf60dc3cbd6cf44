# Overlay: pulse bench pullwick-peak.yaml zones/zone-faults-short.yaml --zones 3
# It also applies to ticket-sales.yaml.
name: zone-faults-short
description: >
  One zone after another pauses, is slow, is cut off from its peers, and crashes, each for 15 s, after a warm-up in
  which the compilers finish. Leaders have no time to return, so a later fault may hit all of them.
duration_s: 320
warmup_s: 125

faults:
  - {at_s: 135, duration_s: 15, action: pause, target: {type: zone, index: 0}}
  - {at_s: 170, duration_s: 15, action: delay, delay_ms: 300, jitter_ms: 100, target: {type: zone, index: 1}}
  - {at_s: 205, duration_s: 15, action: partition, target: {type: zone, index: 2}}
  - {at_s: 240, duration_s: 15, action: crash, target: {type: zone, index: 0}}

objectives:
  - {stream: storefront, window_s: [125, 134], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [135, 155], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [145, 150], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [150, 169], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [170, 190], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [180, 185], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [185, 204], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [205, 225], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [215, 220], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [220, 239], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [240, 260], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [250, 255], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [255, 320], max_error_share: 0.001, read_p99_ms: 100}
