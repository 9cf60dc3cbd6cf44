# An overlay on catalog.yaml. The slow instance holds a quarter of the rows, and no write passes through it.
name: slow-instance
duration_s: 35
faults:
  - {at_s: 15, duration_s: 20, action: delay, delay_ms: 200, target: {type: instance, service: pages, index: 0}}
objectives:
  - {stream: shoppers, window_s: [15, 35], max_error_share: 0}
  - {stream: shoppers, window_s: [30, 35], write_max_ms: 200, read_p99_ms: 200}
