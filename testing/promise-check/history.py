"""Checks a history of counters that start at 0 and are only incremented.

Each response bounds a counter's value during its request. The value is at least the number of
writes acknowledged before the request, and at least any value returned before it. It is at most
the number of writes that started before the response and were not reported to have no effect.
All timestamps come from one machine's clocks.
"""

import bisect
import collections
import itertools

Operation = collections.namedtuple(
    "Operation", "gateway is_write endpoint key id start_s end_s start_epoch_s status values is_hit detail")
Phase = collections.namedtuple("Phase", "name start_s end_s allows_errors")

NOT_SENT, LOST = "not_sent", "lost"  # The statuses of requests without an HTTP response.
CLOSE_DETECTION_S = 1  # A client may send on a connection whose close it has not read yet.
BUCKET_WIDTH = 8
NON_COUNTER_ENDPOINTS = ("get_expiry", "get_nonce", "get_apply_count", "create_row")


def may_have_applied(write):
    return write.endpoint != "reject_batch" and write.status in (200, 504, LOST)


def is_failure(operation):
    expected_status = {"reject_batch": 409, "throw_after_batch": 504}.get(operation.endpoint, 200)
    # The application itself answers so, which tests that a 503 has no effect.
    is_conflict = (operation.endpoint, operation.status) == ("expect_batch", 503) and "failed expectation" in operation.detail
    return operation.status != expected_status and not is_conflict


def get_ranges(operation):
    """Returns the inclusive range of the counter that each value implies, in program order."""
    return [(value * BUCKET_WIDTH, (value + 1) * BUCKET_WIDTH - 1)
            if operation.endpoint.endswith("_bucket") or (operation.endpoint, index) == ("get_diamond", 1)
            else (value, value)
            for index, value in enumerate(operation.values)]


class CounterBounds:
    """The least and greatest possible value of one counter over time."""

    def __init__(self, writes, observations):
        self.write_starts_s = sorted(write.start_s for write in writes if may_have_applied(write))
        acknowledgements_s = sorted(write.end_s for write in writes if write.status == 200)
        minimums = sorted([*zip(acknowledgements_s, itertools.count(1))]
                          + [(operation.end_s, max((low for low, _ in get_ranges(operation)), default=0))
                             for operation in observations if operation.endpoint != "get_sum_bucket"])
        self.times_s = [time_s for time_s, _ in minimums]
        self.minimums = list(itertools.accumulate((value for _, value in minimums), max, initial=0))

    def get_minimum(self, time_s):
        return self.minimums[bisect.bisect_left(self.times_s, time_s)]

    def get_maximum(self, time_s):
        return bisect.bisect_right(self.write_starts_s, time_s)


def check_freshness(operations):
    writes, observations = collections.defaultdict(list), collections.defaultdict(list)
    for operation in operations:
        if operation.is_write:
            writes[operation.key].append(operation)
        if operation.status == 200 and operation.endpoint not in NON_COUNTER_ENDPOINTS:
            observations[operation.key].append(operation)
    keys = {key ^ bit for key in observations for bit in (0, 1)}
    bounds = {key: CounterBounds(writes[key], observations[key]) for key in keys}
    for operation in itertools.chain.from_iterable(observations.values()):
        summed_keys = [operation.key, operation.key ^ 1] if operation.endpoint == "get_sum_bucket" else [operation.key]
        minimum = sum(bounds[key].get_minimum(operation.start_s) for key in summed_keys) + operation.is_write
        maximum = sum(bounds[key].get_maximum(operation.end_s) for key in summed_keys)
        previous_low = 0
        for low, high in get_ranges(operation):
            if high < minimum:
                yield "stale_read", f"expected at least {minimum}: {operation}"
            elif high < previous_low:
                yield "step_order", f"a later call returned an older value: {operation}"
            elif low > maximum:
                yield "uncommitted_read", f"expected at most {maximum}: {operation}"
            previous_low = max(previous_low, low)


def check_apply_counts(operations, apply_counts):
    """apply_counts maps a write's id to the number of times that it applied."""
    for write in operations:
        if write.is_write and write.id in apply_counts:
            apply_count = apply_counts[write.id]
            if apply_count > 1:
                yield "duplicate_write", f"applied {apply_count} times: {write}"
            elif apply_count == 0 and write.status == 200:
                yield "lost_write", str(write)
            elif apply_count == 1 and not may_have_applied(write):
                yield "refused_write_applied", str(write)


def check_writes(operations, final_reads):
    for read in final_reads:
        if read.status != 200:
            yield "final_read_failed", str(read)
    apply_counts = {read.id: read.values[0] for read in final_reads
                    if read.endpoint == "get_apply_count" and read.status == 200}
    yield from check_apply_counts(operations, apply_counts)
    for read in final_reads:
        if read.endpoint == "get_row" and read.key % 2 == 1 and read.status == 200:
            total = sum(apply_counts.get(other.id, 0) for other in final_reads
                        if other.endpoint == "get_apply_count" and other.key == read.key)
            if total != read.values[0]:
                yield "partial_batch", f"apply counts total {total}: {read}"


def check_responses(operations):
    """Checks expiries, new rows, and that no two increments or nonces return the same value."""
    violation_by_endpoint = {"increment": "lost_write", "get_nonce": "uncacheable_result_shared"}
    first_by_value = {}
    for operation in operations:
        if operation.status != 200:
            continue
        if operation.endpoint == "get_expiry" and operation.values[0] <= operation.start_epoch_s * 1000:
            yield "expired_result", str(operation)
        if operation.endpoint == "create_row" and operation.values[0] == 0:
            yield "stale_read", f"the initial value was read after the write: {operation}"
        if operation.endpoint in violation_by_endpoint:
            first = first_by_value.setdefault((operation.endpoint, operation.key, operation.values[0]), operation)
            if first is not operation:
                yield violation_by_endpoint[operation.endpoint], f"{first} and {operation}"


def select_operations(operations, phase):
    """Returns those of operations, which are sorted by start_s, that started during phase."""
    start_index, end_index = (bisect.bisect_left(operations, time_s, key=lambda operation: operation.start_s)
                              for time_s in (phase.start_s, phase.end_s))
    return operations[start_index:end_index]


def check_availability(operations, phases):
    for phase in phases:
        if not phase.allows_errors:
            selected = select_operations(operations, phase)
            for operation in selected:
                # A load balancer sends a request elsewhere if a stopped gateway refuses the connection.
                if is_failure(operation) and (operation.status, phase.name) != (NOT_SENT, "drain " + operation.gateway):
                    yield "failed_request", f"during '{phase.name}': {operation}"
            if {operation.is_write for operation in selected if operation.status == 200} != {False, True}:
                yield "no_progress", f"'{phase.name}' lacks a successful read or write"


def check_answers(operations, crashes):
    """Every request that was sent gets a response, in every phase, unless its own gateway is killed."""
    for operation in operations:
        if operation.status == LOST and not any(
                process_id == operation.gateway and start_s <= operation.end_s
                and operation.start_s <= end_s + CLOSE_DETECTION_S for process_id, start_s, end_s in crashes):
            yield "no_response", str(operation)


def group_violations(*sources):
    """Returns the descriptions by kind. Each source yields (kind, description)."""
    violations = collections.defaultdict(list)
    for kind, description in itertools.chain(*sources):
        violations[kind].append(description)
    return violations


def check_history(operations, final_reads, phases):
    """Yields (kind, description) for each violation. operations must be sorted by start_s."""
    return itertools.chain(check_freshness(operations + final_reads), check_writes(operations, final_reads),
                           check_responses(operations), check_availability(operations, phases))
