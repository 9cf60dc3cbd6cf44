# Overlay: pulse bench social-feed.yaml social-feed-steps.yaml
name: social-feed-steps
description: Steps of 17 s for six server cores, each judged by the limits of goodput on its last 15 s.
duration_s: 186
warmup_s: 50

streams:
  - name: users
    arrival: poisson
    scaled: true
    rate: [[0, 200], [41, 5500], [67, 5500], [68, 7000], [84, 7000], [85, 8500], [101, 8500], [102, 10000], [118, 10000], [119, 12000], [135, 12000], [136, 14000], [152, 14000], [153, 16500], [169, 16500], [170, 19000], [186, 19000]]
    mix:
      - {share: 0.6, call: gateway.get_feed, variables: {user: active_user}, args: [user]}
      - {share: 0.3, call: gateway.get_post, variables: {author: viewed_author}, args: [author]}
      - {share: 0.08, call: gateway.add_like, variables: {author: viewed_author}, args: [author]}
      - {share: 0.015, call: gateway.add_post, variables: {author: posting_author}, args: [author, uid], follow_ups: [{call: gateway.get_post, args: [author]}]}
      - {share: 0.005, call: gateway.follow_author, variables: {user: active_user, author: viewed_author}, args: [user, author]}

objectives:
  - {stream: users, window_s: [52, 67], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [69, 84], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [86, 101], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [103, 118], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [120, 135], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [137, 152], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [154, 169], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: users, window_s: [171, 186], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
