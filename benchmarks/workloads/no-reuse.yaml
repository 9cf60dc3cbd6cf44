name: no-reuse
description: >
  The cache's worst case: no call and no row is ever used twice, so all bookkeeping is overhead. The small
  budgets fill during the warm-up, so that eviction is measured too. Run it with --mode off --json FILE, then
  with --baseline FILE.
seed: 7
duration_s: 90
warmup_s: 60
deployment: {result_mib_per_instance: 32, dependency_mib_per_instance: 16}
client: {timeout_ms: 5000}

services:
  gateway: {instances: 2, entry: true}
  documents: {instances: 2}
  sections: {instances: 2}
  records: {instances: 2}

tables:
  record: {service: records, key: [id], init: "hash(id)", value_bytes: 200}

endpoints:
  records.get_record: {kind: read, args: [id], cpu_us: 10, response_bytes: 200, steps: [{get: record, key: [id], as: row}], returns: row}
  records.set_record: {kind: write, args: [id], cpu_us: 20, response_bytes: 16, steps: [{put: record, key: [id], value: id}]}
  sections.get_section: {kind: read, args: [id], cpu_us: 30, response_bytes: 500, steps: [{call: records.get_record, args: [id], as: row}], returns: "hash(row)"}
  documents.get_document:
    {kind: read, args: [id], cpu_us: 100, response_bytes: 2000, returns: "hash(parts)",
     steps: [{call: sections.get_section, args: ["4 * id + i"], each: i, over: "range(4)", mode: parallel, as: parts}]}
  gateway.get_document: {kind: read, args: [id], cpu_us: 15, response_bytes: 2000, steps: [{call: documents.get_document, args: [id], as: page}], returns: page}
  gateway.set_record: {kind: write, args: [id], cpu_us: 15, response_bytes: 16, steps: [{call: records.set_record, args: [id]}]}

streams:
  - name: unique
    arrival: poisson
    scaled: true
    rate: [[0, 200], [30, 4000], [3600, 4000]]
    mix:
      - {share: 0.95, call: gateway.get_document, args: [uid]}
      - {share: 0.05, call: gateway.set_record, args: ["4 * uid"]}

objectives:
  - {stream: unique, window_s: [60, 90], read_p99_ms: 25, max_error_share: 0.001, max_cpu_vs_uncached: 1.1}
