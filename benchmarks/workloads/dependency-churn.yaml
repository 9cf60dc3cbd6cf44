# Overlay: pulse bench dependency-overflow.yaml dependency-churn.yaml
name: dependency-churn
description: Thirty minutes of eviction, with holders that crash and return. Memory must stay flat.
duration_s: 1800

faults:
  - {at_s: 400, action: crash, target: {type: instance, service: gateway, index: 0}, duration_s: 5}
  - {at_s: 800, action: crash, target: {type: instance, service: gateway, index: 1}, duration_s: 5}
  - {at_s: 1200, action: crash, target: {type: instance, service: gateway, index: 0}, duration_s: 5}
  - {at_s: 1600, action: crash, target: {type: instance, service: gateway, index: 1}, duration_s: 5}

streams:
  - name: scan
    arrival: even
    rate: [[0, 50], [20, 2500], [1800, 2500]]
    mix: [{share: 1, call: gateway.get_total, args: ["POPULAR_REPORTS + seq"], follow_ups: [{after_ms: 50, call: gateway.get_total, args: ["POPULAR_REPORTS + seq"]}]}]
  - name: popular
    arrival: poisson
    rate: [[0, 50], [20, 2000], [1800, 2000]]
    mix: [{share: 1, call: gateway.get_total, variables: {report: popular_report}, args: [report]}]
  - name: writes
    arrival: even
    rate: [[30, 0.2], [1800, 0.2]]
    mix:
      - {share: 1, call: gateway.increment_quantity, variables: {report: popular_report}, args: ["report * 7919 % ITEMS"], follow_ups: [{call: gateway.get_total, args: [report]}]}

objectives: []
