name: all-steps
description: Every kind of step, nested, on a small cluster.
duration_s: 4
warmup_s: 1
client: {timeout_ms: 20000}

services:
  gateway: {instances: 2, entry: true}
  data: {instances: 1}

tables:
  counter: {service: data, key: [index], init: index, value_bytes: 64}
  token: {service: data, key: [path], init: "path + [0]"}

endpoints:
  data.get_counter: {kind: read, args: [index], cpu_us: 20, response_bytes: 100, steps: [{get: counter, key: [index], as: row}], returns: row}
  data.draw_number: {kind: read, wait_us: 100, returns: "random() % 1000"}
  data.update_rows:
    kind: write
    args: [index]
    steps:
      - {let: "[index, index + 1]", as: pair}
      - parallel:
          - {put: counter, key: [item], value: "old + len([x for x in pair if x >= item])", each: item, over: pair, mode: sequential, as: previous}
          - {put: token, key: [pair], value: "[random(), old[0]]"}
          - {put: counter, key: [-1], value: old}
    returns: previous
  gateway.update_rows: {kind: write, args: [index], steps: [{call: data.update_rows, args: [index], as: previous}], returns: previous}
  gateway.list_counters:
    kind: read
    args: [indexes]
    response_bytes: 20000
    steps:
      - parallel:
          - {call: data.get_counter, args: [index], each: index, over: indexes, mode: sequential, as: values}
          - {parallel: [{let: 1, as: skipped}, {let: i, each: i, over: indexes, as: skipped_loop}], when: 0}
      - {parallel: [{get: counter, key: ["100 + i + j"], each: j, over: "range(2)"}], each: i, over: indexes, mode: parallel}
    returns: "[values, skipped, skipped_loop]"
  gateway.draw_numbers:
    {kind: read, steps: [{call: data.draw_number, each: i, over: "range(1 + random() % 3)", mode: parallel, as: numbers}], returns: "numbers + [random()]"}

distributions:
  any_index: {type: uniform, size: 5}

streams:
  - name: requests
    arrival: even
    rate: [[0, 20], [600, 20]]
    mix:
      - share: 1
        call: gateway.update_rows
        variables: {index: any_index}
        args: [index]
        follow_ups: [{call: gateway.list_counters, args: ["[index, index + 1]"]}, {call: gateway.draw_numbers, after_ms: 5}]

objectives:
  - {stream: requests, window_s: [1, 4], max_error_share: 0}
  - {stream: requests, window_s: [500, 600], read_p99_ms: 1}
