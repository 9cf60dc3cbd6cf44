# Overlay: pulse bench pullwick-peak.yaml zones/zone-crash.yaml --zones 3
# It also applies to ticket-sales.yaml.
name: zone-crash
description: >
  Every process of a zone is killed. After 30 s, all start again at once, cold.
duration_s: 180
warmup_s: 100

faults:
  - {at_s: 110, duration_s: 30, action: crash, target: {type: zone, index: 1}}

objectives:
  - {stream: storefront, window_s: [100, 109], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [110, 130], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [120, 140], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [140, 180], max_error_share: 0.001, read_p99_ms: 100}
