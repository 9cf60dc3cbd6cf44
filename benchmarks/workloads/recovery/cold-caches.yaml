# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/cold-caches.yaml --scale 0.1 --rate-factor 2
name: cold-caches
description: >
  At peak, every cached result is dropped.
duration_s: 312
warmup_s: 220

faults:
  - {at_s: 222, action: crash, target: {type: all_caches}}

objectives:
  - {stream: storefront, window_s: [267, 272], max_error_share: 0.1}
  - {stream: storefront, window_s: [302, 312], max_error_share: 0.001}
