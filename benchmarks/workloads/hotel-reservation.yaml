name: hotel-reservation
description: >
  Modelled on the hotel reservation application of the MuCache paper (NSDI 2024). The paper gives 6 services,
  80% searches, 20% reservations and a 20 MB cache per service. The call graph, data sizes, key skew and
  handler costs are estimates. A search shows the exact number of free rooms, so every reservation changes one.
seed: 5
duration_s: 90
warmup_s: 60
params: {AREAS: 200, HOTELS_PER_AREA: 5, NIGHTS: 60, USERS: 50000, ROOMS: 200}
deployment: {result_mib_per_instance: 10, dependency_mib_per_instance: 16}
client: {timeout_ms: 5000}

services:
  frontend: {instances: 2, entry: true}
  search: {instances: 2}
  rates: {instances: 2}
  profiles: {instances: 2}
  reservations: {instances: 2}
  users: {instances: 2}

tables:
  area_hotels: {service: search, key: [area], init: "[area * HOTELS_PER_AREA + i for i in range(HOTELS_PER_AREA)]", value_bytes: 100}
  rate: {service: rates, key: [hotel], init: "6000 + hash(hotel, 1) % 24000", value_bytes: 100}
  profile: {service: profiles, key: [hotel], init: "hash(hotel, 2)", value_bytes: 1000}
  free_rooms: {service: reservations, key: [hotel, night], init: ROOMS, value_bytes: 32}
  account: {service: users, key: [user], init: "1 + hash(user, 3)", value_bytes: 200}

endpoints:
  rates.get_rate: {kind: read, args: [hotel], cpu_us: 15, response_bytes: 100, steps: [{get: rate, key: [hotel], as: row}], returns: row}
  profiles.get_profile: {kind: read, args: [hotel], cpu_us: 20, response_bytes: 1000, steps: [{get: profile, key: [hotel], as: row}], returns: row}
  users.get_account: {kind: read, args: [user], cpu_us: 20, response_bytes: 200, steps: [{get: account, key: [user], as: row}], returns: row}
  reservations.count_rooms: {kind: read, args: [hotel, night], cpu_us: 15, response_bytes: 32, steps: [{get: free_rooms, key: [hotel, night], as: row}], returns: row}
  reservations.reserve_room:
    {kind: write, args: [hotel, night], cpu_us: 40, response_bytes: 64, returns: room,
     steps: [{put: free_rooms, key: [hotel, night], value: "old - 1 if old > 1 else ROOMS", as: room}]}
  search.find_hotels:
    kind: read
    args: [area]
    cpu_us: 80
    response_bytes: 600
    steps:
      - {get: area_hotels, key: [area], as: hotels}
      - {call: rates.get_rate, args: [hotel], each: hotel, over: hotels, mode: parallel, as: prices}
    returns: "[hotels, prices]"
  frontend.search_hotels:
    kind: read
    args: [area, night]
    cpu_us: 60
    response_bytes: 5500
    steps:
      - {call: search.find_hotels, args: [area], as: found}
      - {call: reservations.count_rooms, args: [hotel, night], each: hotel, over: "found[0]", mode: parallel, as: rooms}
      - {call: profiles.get_profile, args: [hotel], each: hotel, over: "found[0]", mode: parallel, as: details}
    returns: "[hash(found, details)] + rooms"
  frontend.reserve_room:
    kind: write
    args: [user, hotel, night]
    cpu_us: 30
    response_bytes: 200
    steps:
      - {call: users.get_account, args: [user], as: login}
      - {call: reservations.reserve_room, args: [hotel, night], when: login, as: room}
    returns: room

distributions:
  popular_area: {type: zipf, size: AREAS, s: 0.9, q: 2}
  near_night: {type: zipf, size: NIGHTS, s: 0.7, q: 3}
  any_hotel: {type: uniform, size: HOTELS_PER_AREA}
  any_user: {type: uniform, size: USERS}

streams:
  - name: guests
    arrival: poisson
    scaled: true
    rate: [[0, 200], [40, 4000], [3600, 4000]]
    mix:
      - {share: 0.8, call: frontend.search_hotels, variables: {area: popular_area, night: near_night}, args: [area, night]}
      - share: 0.2
        call: frontend.reserve_room
        variables: {user: any_user, area: popular_area, hotel: any_hotel, night: near_night}
        args: [user, "area * HOTELS_PER_AREA + hotel", night]

objectives:
  - {stream: guests, window_s: [60, 90], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
