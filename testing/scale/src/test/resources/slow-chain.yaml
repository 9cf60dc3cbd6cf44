# An overlay on catalog.yaml. Delays at three levels in a row use up the lease of one pages instance.
name: slow-chain
duration_s: 26
faults:
  - {at_s: 16, duration_s: 8, action: delay, delay_ms: 800, target: {type: row_leader, table: level, key: [0], scope: process}}
  - {at_s: 16, duration_s: 8, action: delay, delay_ms: 800, target: {type: instance, service: stock, index: 0, scope: process}}
  - {at_s: 16, duration_s: 8, action: delay, delay_ms: 1300, target: {type: instance, service: pages, index: 0, scope: process}}
objectives:
  - {stream: shoppers, window_s: [20, 23], read_p50_ms: 50}
