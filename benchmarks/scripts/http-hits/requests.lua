-- Requests 10,000 distinct items in a random order, with a typical client's headers.
local ITEM_COUNT = 10000
local requests = {}

function init()
  wrk.headers["User-Agent"] = "wrk"
  wrk.headers["Accept"] = "application/json"
  for item = 1, ITEM_COUNT do
    requests[item] = wrk.format("GET", "/shop/get_item?item=" .. item)
  end
end

function request()
  return requests[math.random(ITEM_COUNT)]
end
