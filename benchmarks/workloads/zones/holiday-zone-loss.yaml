# Overlay: pulse bench pullwick-peak.yaml pullwick-holiday.yaml zones/holiday-zone-loss.yaml --zones 3
name: holiday-zone-loss
description: >
  After a minute at the holiday peak, every process of a zone is killed. After 30 s, all start again at once, cold.
duration_s: 400

faults:
  - {at_s: 300, duration_s: 30, action: crash, target: {type: zone, index: 1}}

objectives:
  - {stream: storefront, window_s: [240, 300], read_p50_ms: 20, read_p99_ms: 100, write_p99_ms: 250, max_error_share: 0.001}
  - {stream: storefront, window_s: [300, 320], max_lost_checkout_seconds: 2}
  - {stream: storefront, window_s: [310, 330], max_error_share: 0.001, read_p99_ms: 100}
  - {stream: storefront, window_s: [330, 400], max_error_share: 0.001, read_p99_ms: 100}
