name: social-feed
description: >
  Wide and shallow: a feed gathers the latest post of up to 20 followed authors, with fan-out on read. A few
  authors are in most feeds, so one post or like invalidates many results. All figures are estimates.
seed: 6
duration_s: 90
warmup_s: 60
params: {USERS: 20000, AUTHORS: 5000, FOLLOWED: 20}
deployment: {result_mib_per_instance: 128, dependency_mib_per_instance: 64}
client: {timeout_ms: 5000, read_retries: 1, retry_after_ms: 100}

services:
  gateway: {instances: 4, entry: true}
  feeds: {instances: 4}
  timelines: {instances: 4}
  posts: {instances: 3}
  likes: {instances: 3}
  profiles: {instances: 3}
  follows: {instances: 2}

tables:
  followed: {service: follows, key: [user], init: "distinct([zipf_index(hash(user, i), AUTHORS) for i in range(FOLLOWED)])", value_bytes: 200}
  latest_post: {service: timelines, key: [author], init: "-1 - author", value_bytes: 32}
  post_text: {service: posts, key: [post], init: "hash(post, 1)", value_bytes: 400}
  like_count: {service: likes, key: [post], init: 0, value_bytes: 16}
  profile: {service: profiles, key: [author], init: "hash(author, 2)", value_bytes: 300}

endpoints:
  follows.list_authors: {kind: read, args: [user], cpu_us: 15, response_bytes: 200, steps: [{get: followed, key: [user], as: row}], returns: row}
  follows.add_author: {kind: write, args: [user, author], cpu_us: 20, response_bytes: 16, steps: [{put: followed, key: [user], value: "distinct(old + [author])[-FOLLOWED:]"}]}
  profiles.get_profile: {kind: read, args: [author], cpu_us: 10, response_bytes: 300, steps: [{get: profile, key: [author], as: row}], returns: row}
  posts.get_text: {kind: read, args: [post], cpu_us: 15, response_bytes: 400, steps: [{get: post_text, key: [post], as: row}], returns: row}
  posts.set_text: {kind: write, args: [post, text], cpu_us: 60, response_bytes: 16, steps: [{put: post_text, key: [post], value: text}]}
  likes.get_count: {kind: read, args: [post], cpu_us: 10, response_bytes: 16, steps: [{get: like_count, key: [post], as: row}], returns: row}
  likes.add_like: {kind: write, args: [post], cpu_us: 15, response_bytes: 16, steps: [{put: like_count, key: [post], value: "old + 1"}]}
  timelines.get_latest:
    kind: read
    args: [author]
    cpu_us: 25
    response_bytes: 700
    steps:
      - {get: latest_post, key: [author], as: post}
      - parallel: [{call: posts.get_text, args: [post], as: text}, {call: profiles.get_profile, args: [author], as: header}]
    returns: "[post, hash(text, header)]"
  timelines.add_post:
    {kind: write, args: [author, post], cpu_us: 30, response_bytes: 16,
     steps: [{call: posts.set_text, args: [post, "hash(post, author)"]}, {put: latest_post, key: [author], value: post}]}
  feeds.get_feed:
    kind: read
    args: [user]
    cpu_us: 150
    response_bytes: 10000
    steps:
      - {call: follows.list_authors, args: [user], as: authors}
      - {call: timelines.get_latest, args: [author], each: author, over: authors, mode: parallel, as: items}
    returns: "hash(items)"
  gateway.get_feed: {kind: read, args: [user], cpu_us: 15, response_bytes: 10000, steps: [{call: feeds.get_feed, args: [user], as: feed}], returns: feed}
  gateway.get_post:
    {kind: read, args: [author], cpu_us: 25, response_bytes: 800, returns: "item + [count]",
     steps: [{call: timelines.get_latest, args: [author], as: item}, {call: likes.get_count, args: ["item[0]"], as: count}]}
  gateway.add_like:
    {kind: write, args: [author], cpu_us: 15, response_bytes: 16,
     steps: [{call: timelines.get_latest, args: [author], as: item}, {call: likes.add_like, args: ["item[0]"]}]}
  gateway.add_post: {kind: write, args: [author, post], cpu_us: 15, response_bytes: 16, steps: [{call: timelines.add_post, args: [author, post]}]}
  gateway.follow_author: {kind: write, args: [user, author], cpu_us: 15, response_bytes: 16, steps: [{call: follows.add_author, args: [user, author]}]}

distributions:
  active_user: {type: zipf, size: USERS, s: 0.7, q: 50}
  popular_author: {type: zipf, size: AUTHORS, s: 1.0, q: 2}
  any_author: {type: uniform, size: AUTHORS}
  trending_author: {type: uniform, size: 10, offset: 100, drift: {every_s: 20, shift: 10, wrap: AUTHORS}}
  viewed_author: {type: mixture, of: {popular_author: 0.8, trending_author: 0.2}}
  posting_author: {type: mixture, of: {any_author: 0.9, popular_author: 0.1}}

streams:
  - name: users
    arrival: poisson
    scaled: true
    rate: [[0, 200], [40, 3000], [3600, 3000]]
    mix:
      - {share: 0.6, call: gateway.get_feed, variables: {user: active_user}, args: [user]}
      - {share: 0.3, call: gateway.get_post, variables: {author: viewed_author}, args: [author]}
      - {share: 0.08, call: gateway.add_like, variables: {author: viewed_author}, args: [author]}
      - {share: 0.015, call: gateway.add_post, variables: {author: posting_author}, args: [author, uid], follow_ups: [{call: gateway.get_post, args: [author]}]}
      - {share: 0.005, call: gateway.follow_author, variables: {user: active_user, author: viewed_author}, args: [user, author]}

objectives:
  - {stream: users, window_s: [60, 90], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
