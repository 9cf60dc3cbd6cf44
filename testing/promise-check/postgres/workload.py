"""The requests of the PostgreSQL check. An endpoint that ends in _remote calls the service counters."""

from client import Stream

# Only update_account writes ROW_KEYS, so one row holds their value. Only faults write IDLE_KEYS and
# VIEW_KEY, so a missed invalidation is not masked by the next write.
ROW_KEYS, HOT_KEYS, WARM_KEYS, IDLE_KEYS, VIEW_KEY = range(0, 6), range(6, 8), range(8, 32), range(32, 40), 40
ALL_KEYS = range(VIEW_KEY + 1)

JOIN_READS = ["get_total", "get_view", "get_total_remote", "get_view_remote"]
WRITES = ["update_account", "update_wallet", "replace_wallet", "insert_entry"]
STREAMS = [
    Stream("GET", ["get_row", "get_row_remote"], ROW_KEYS, 1, 200),
    Stream("GET", ["get_level", "get_level_remote"], ROW_KEYS, 1, 100),
    Stream("GET", JOIN_READS, HOT_KEYS, 1, 60),
    Stream("GET", JOIN_READS, WARM_KEYS, 1, 600),
    Stream("GET", JOIN_READS, IDLE_KEYS, 1, 200),
    Stream("GET", ["get_range"], WARM_KEYS[:2], 1, 40),
    Stream("GET", ["get_view", "get_view_remote"], [VIEW_KEY], 1, 20),
    Stream("POST", ["update_account"], ROW_KEYS, 0, 6),
    Stream("POST", WRITES, HOT_KEYS, 0, 16),
    Stream("POST", WRITES, WARM_KEYS, 0, 8),
]
FREQUENT_COMMITS = Stream("POST", ["update_account", "update_wallet"], WARM_KEYS[8:], 0, 260)
