# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/slow-leader.yaml
name: slow-leader
description: >
  At peak, a store leader's host sends with a delay of 600 to 900 ms for 8 s.
duration_s: 245
warmup_s: 220

faults:
  - {at_s: 222, action: delay, delay_ms: 600, jitter_ms: 300, target: {type: row_leader, table: base_price, key: [0]}, duration_s: 8}

objectives:
  - {stream: storefront, window_s: [240, 245], max_error_share: 0.001}
