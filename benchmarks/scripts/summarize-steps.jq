# Prints one line per step of a report of a *-steps.yaml overlay: jq -rf summarize-steps.jq REPORT
def round_tenth: . * 10 | round / 10;

.timeline as $timeline
| (.objectives | map(select(.value != null)) | group_by(.window_s)[]
  | $timeline[.[0].window_s[0]:.[0].window_s[1]] as $seconds
  | def get_mean(field): $seconds | map(field) | add / length;
    [
      (get_mean(.offered_rps) / 1000 | "\(round_tenth)k"),
      (if all(.met) then "met" else "MISSED" end),
      (.[] | if .name == "max_error_share" then "\(.value * 10000 | round / 100)%" else .value | round_tenth end),
      "cpu_us", (get_mean(.server_cpu_us_per_request) | round),
      "write_p50", (get_mean(.write_p50_ms) | round_tenth),
      "pause", ($seconds | map(.max_collector_pause_ms) | max | round),
      "send_delay", (get_mean(.send_delay_p99_ms) | round)
    ]
  | map(tostring) | join(" ")),
  "\(.verdict), \(.replies_checked) replies checked"
