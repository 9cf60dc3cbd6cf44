# Overlay: pulse bench pullwick-peak.yaml pullwick-full-size.yaml recovery/paused-hosts.yaml
name: paused-hosts
description: >
  At peak, a tenth of the hosts pause for 5 s.
duration_s: 242
warmup_s: 220

faults:
  - {at_s: 222, action: pause, target: {type: hosts, share: 0.1}, duration_s: 5}

objectives:
  - {stream: storefront, window_s: [237, 242], max_error_share: 0.001}
