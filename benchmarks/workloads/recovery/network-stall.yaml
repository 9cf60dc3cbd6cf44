# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/network-stall.yaml
name: network-stall
description: >
  At peak, no packet arrives anywhere for 3 s.
duration_s: 240
warmup_s: 220

faults:
  - {at_s: 222, action: partition, target: {type: hosts, share: 1}, duration_s: 3}

objectives:
  - {stream: storefront, window_s: [235, 240], max_error_share: 0.001}
