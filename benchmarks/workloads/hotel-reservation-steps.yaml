# Overlay: pulse bench hotel-reservation.yaml hotel-reservation-steps.yaml
name: hotel-reservation-steps
description: Steps of 17 s for six server cores, each judged by the limits of goodput on its last 15 s.
duration_s: 186
warmup_s: 50

streams:
  - name: guests
    arrival: poisson
    scaled: true
    rate: [[0, 200], [41, 8000], [67, 8000], [68, 10000], [84, 10000], [85, 12000], [101, 12000], [102, 14000], [118, 14000], [119, 16500], [135, 16500], [136, 19000], [152, 19000], [153, 22000], [169, 22000], [170, 25000], [186, 25000]]
    mix:
      - {share: 0.8, call: frontend.search_hotels, variables: {area: popular_area, night: near_night}, args: [area, night]}
      - share: 0.2
        call: frontend.reserve_room
        variables: {user: any_user, area: popular_area, hotel: any_hotel, night: near_night}
        args: [user, "area * HOTELS_PER_AREA + hotel", night]

objectives:
  - {stream: guests, window_s: [52, 67], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [69, 84], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [86, 101], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [103, 118], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [120, 135], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [137, 152], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [154, 169], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
  - {stream: guests, window_s: [171, 186], read_p50_ms: 5, read_p99_ms: 25, write_p99_ms: 50, max_error_share: 0.001}
