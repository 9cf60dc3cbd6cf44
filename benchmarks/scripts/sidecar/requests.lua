-- The argument selects the requests: hit (one URL), miss (a new URL each) or write (POST).
local kind, sequence

function init(arguments)
  kind = arguments[1]
  sequence = os.time() % 100000 * 1000000
end

function request()
  sequence = sequence + 1
  if kind == "write" then
    return wrk.format("POST", wrk.path, nil, "{}")
  end
  return wrk.format("GET", kind == "miss" and wrk.path .. "?" .. sequence or wrk.path)
end

function done(summary, latency)
  local errors = summary.errors
  local error_count = errors.status + errors.connect + errors.read + errors.write + errors.timeout
  print(summary.requests, latency:percentile(50), error_count)
end
