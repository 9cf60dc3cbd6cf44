name: fault-campaign
description: >
  Traffic for --random-faults that exposes any stale hit. Most reads hit, no counter repeats a value, every
  reply lists the values that it read through a diamond, and each write is read back through another gateway.
seed: 9
duration_s: 960
warmup_s: 40
params: {COUNTERS: 2000}
deployment: {result_mib_per_instance: 64, dependency_mib_per_instance: 32}
client: {timeout_ms: 3000, read_retries: 1, retry_after_ms: 200}

services:
  gateway: {instances: 3, entry: true}
  view: {instances: 2}
  left: {instances: 2}
  right: {instances: 2}
  counters: {instances: 2}

tables:
  counter: {service: counters, key: [index], init: 0, value_bytes: 16}

endpoints:
  counters.get_value: {kind: read, args: [index], steps: [{get: counter, key: [index], as: row}], returns: row}
  counters.increment_value: {kind: write, args: [index], steps: [{put: counter, key: [index], value: "old + 1", as: previous}], returns: "previous + 1"}
  left.get_value: {kind: read, args: [index], steps: [{call: counters.get_value, args: [index], as: value}], returns: value}
  right.get_value: {kind: read, args: [index], wait_us: 2000, steps: [{call: counters.get_value, args: [index], as: value}], returns: value}
  # Three of four writes leave this result unchanged, so it exercises early cutoff.
  right.get_level: {kind: read, args: [index], steps: [{call: counters.get_value, args: [index], as: value}], returns: "value // 4"}
  view.get_values:
    {kind: read, args: [index], returns: "[first, second]",
     steps: [{call: left.get_value, args: [index], as: first}, {call: right.get_value, args: [index], as: second}]}
  view.get_levels:
    {kind: read, args: [index], returns: levels,
     steps: [{call: right.get_level, args: ["index + i"], each: i, over: "range(2)", mode: parallel, as: levels}]}
  gateway.get_values: {kind: read, args: [index], steps: [{call: view.get_values, args: [index], as: values}], returns: values}
  gateway.get_levels: {kind: read, args: [index], steps: [{call: view.get_levels, args: [index], as: levels}], returns: levels}
  gateway.increment_value:
    {kind: write, args: [index], returns: "[written] + observed",
     steps: [{call: counters.increment_value, args: [index], as: written}, {call: view.get_values, args: [index], as: observed}]}

distributions:
  popular_counter: {type: zipf, size: COUNTERS, s: 0.8, q: 5}

streams:
  - name: reads
    arrival: poisson
    scaled: true
    rate: [[0, 200], [35, 13000], [86400, 13000]]
    mix:
      - {share: 0.7, call: gateway.get_values, variables: {index: popular_counter}, args: [index]}
      - {share: 0.3, call: gateway.get_levels, variables: {index: popular_counter}, args: [index]}
  - name: writes
    arrival: poisson
    scaled: true
    rate: [[0, 10], [35, 150], [86400, 150]]
    mix:
      - share: 1
        call: gateway.increment_value
        variables: {index: popular_counter}
        args: [index]
        follow_ups: [{call: gateway.get_levels, args: [index]}, {call: gateway.get_values, args: [index]}]
