"""The faults and migrations of the PostgreSQL check. Each records the writes that it makes."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import subprocess
import time
from functools import partial

from client import Client
from cluster import LEASE_S, pause_processes, wait_until
from history import Operation
from postgres.integrations import INSTANCE_IDS, SidecarCluster, SpringCluster
from postgres.workload import ALL_KEYS, IDLE_KEYS, VIEW_KEY, WRITES

PAUSE_S = LEASE_S + 1.5
INCREMENT_ALL = "UPDATE accounts SET base = base + 1"
# Rewrites the table without firing a row trigger.
REWRITE_TABLE = """SELECT set_config('promise_check.totals', pg_get_viewdef('totals'), true); DROP VIEW totals;
    ALTER TABLE accounts ALTER base TYPE bigint USING base + 1;
    ALTER TABLE levels ALTER base TYPE bigint USING base + 1;
    DO $$ BEGIN EXECUTE 'CREATE VIEW totals AS ' || current_setting('promise_check.totals'); END $$;
    ALTER VIEW totals OWNER TO application"""


class Faults:
    def __init__(self, cluster, database):
        self.cluster, self.database, self.operations = cluster, database, []
        self.outages = []  # The start and end of each period in which the database was silent.
        self.delayed_write_ids, self.adjustments = itertools.count(-1, -1), itertools.count(1)

    def list_steps(self):
        """Returns (name, action) for each fault."""
        cluster, database = self.cluster, self.database
        crash_writer, pause_writer = (partial(fault, "gateway-1") for fault in (self.crash_application, self.pause_application))
        steps = [
            ("pause reader", partial(self.pause_application, "counters-0")),
            ("pause gateway", partial(self.pause_application, "gateway-0")),
            ("crash reader", partial(self.crash_application, "counters-0")),
            ("commit: pause writer", partial(self.interrupt_commit, partial(pause_writer, duration_s=12))),
            ("commit: crash writer", partial(self.interrupt_commit, crash_writer)),
            ("commit: two failovers", partial(self.interrupt_commit, cluster.fail_over_twice)),
            ("commit: crash store", partial(self.interrupt_commit, cluster.crash_store)),
            ("commit: crash both", partial(self.interrupt_commit, self.crash_writer_and_leader)),
            ("pause leader", partial(cluster.pause_process, PAUSE_S, leader=True)),
            ("crash leader", partial(cluster.crash_process, leader=True)),
            ("two failovers", cluster.fail_over_twice),
            ("failover during pause", lambda: cluster.fail_over_during_pause(
                [cluster.find_cache(name) for name in ("gateway-0", "counters-0")])),
            ("lose quorum", cluster.lose_quorum),
            ("restart PostgreSQL", partial(database.restart_server, "fast")),
            ("crash PostgreSQL", partial(database.restart_server, "immediate")),
            ("pause PostgreSQL", self.pause_database),
            ("promote standby", database.promote_standby),
            ("pollers: pause each", partial(self.interrupt_each_instance, partial(self.pause_cache, duration_s=2.5))),
            ("pollers: crash each", partial(self.interrupt_each_instance, self.crash_cache)),
            ("pollers: silent database", partial(self.interrupt_each_instance, self.pause_cache_and_database)),
            ("pollers: detach", self.detach_while_paused),
            ("migrate rows", partial(self.run_migration, INCREMENT_ALL, ALL_KEYS)),
            ("migrate table", partial(self.run_migration, REWRITE_TABLE, ALL_KEYS)),
            ("migrate view", self.replace_view),
            ("write with psql", self.write_without_barrier),
            ("detach and attach", self.write_while_detached),
        ]
        if isinstance(cluster, SidecarCluster):
            steps += [("pause sidecar", partial(cluster.pause_process, PAUSE_S, id="counters-0")),
                      ("commit: crash sidecar",
                       partial(self.interrupt_commit, partial(cluster.crash_process, id="gateway-1")))]
        if isinstance(cluster, SpringCluster):
            steps += [("migrate with Flyway",
                       partial(self.record_write, partial(cluster.run_flyway_migration, REWRITE_TABLE), ALL_KEYS))]
        return steps

    def record_operation(self, is_write, key, start_s, end_s, values):
        self.operations.append(Operation("database", is_write, "sql", key, None, start_s, end_s, 0, 200, values, False, ""))

    def record_write(self, action, keys):
        """Runs action, which adds 1 to the counters in keys."""
        start_s = time.monotonic()
        action()
        end_s = time.monotonic()
        for key in keys:
            self.record_operation(True, key, start_s, end_s, ())

    def record_totals(self):
        """Reads the database, so that a commit that was never acknowledged bounds later reads too."""
        start_s = time.monotonic()
        rows = self.database.run_sql("SELECT id, total FROM totals")
        end_s = time.monotonic()
        for key, total in rows:
            self.record_operation(False, key, start_s, end_s, (total,))

    def pause_application(self, instance_id, duration_s=PAUSE_S):
        with pause_processes([self.cluster.find_application(instance_id)]):
            time.sleep(duration_s)

    def crash_application(self, instance_id):
        self.cluster.kill_processes([self.cluster.find_application(instance_id)])
        self.cluster.start_stopped_processes()

    def interrupt_each_instance(self, fault):
        """The poller is not known, but keeps its role until it fails, so at least one fault hits it."""
        for instance_id in INSTANCE_IDS:
            fault(instance_id)
            self.run_migration(INCREMENT_ALL, ALL_KEYS)
            time.sleep(3)

    def pause_cache(self, instance_id, duration_s):
        with pause_processes([self.cluster.find_cache(instance_id)]):
            time.sleep(duration_s)

    def crash_cache(self, instance_id):
        self.cluster.kill_processes([self.cluster.find_cache(instance_id)])
        self.cluster.start_stopped_processes()

    def pause_database(self, during_outage=None):
        with pause_processes(self.database.list_server_processes()):
            start_s = time.monotonic()
            if during_outage:
                during_outage()
            time.sleep(max(0, start_s + 7 - time.monotonic()))
            self.outages.append((start_s, time.monotonic()))

    def pause_cache_and_database(self, instance_id):
        """A poller that resumes during the outage may publish a poll from before it."""
        with contextlib.ExitStack() as instance_pause:
            instance_pause.enter_context(pause_processes([self.cluster.find_cache(instance_id)]))
            self.pause_database(lambda: (time.sleep(1.5), instance_pause.close()))

    def detach_while_paused(self):
        """Three instances miss the detachment, and resume after the write that passed no barrier."""
        with pause_processes([self.cluster.find_cache(instance_id) for instance_id in INSTANCE_IDS[1:]]):
            self.database.run_pulse("detach")
            # A paused writer may hold locks on the other rows.
            sql = f"{INCREMENT_ALL} WHERE id BETWEEN {IDLE_KEYS[0]} AND {IDLE_KEYS[-1]}"
            self.record_write(partial(self.database.run_sql, sql), IDLE_KEYS)
        time.sleep(3)
        self.database.run_pulse("attach", "--state-dir", self.cluster.state_directory)

    def crash_writer_and_leader(self):
        """With --frequent-commits, this leaves an open group whose members no process knows (R22)."""
        self.cluster.kill_processes([self.cluster.find_cache("gateway-1"), self.cluster.find_process(leader=True)])
        self.cluster.start_stopped_processes()

    def interrupt_commit(self, fault):
        """Injects fault while one write of each kind, at gateway-1, is between barrier and commit."""
        client = Client(self.cluster.list_gateways()[1], None)

        async def send_writes():
            self.operations += await asyncio.gather(*(
                client.send_request("POST", endpoint, key, next(self.delayed_write_ids))
                for endpoint, key in zip(WRITES, IDLE_KEYS)))

        with concurrent.futures.ThreadPoolExecutor() as executor:
            writes = executor.submit(asyncio.run, send_writes())
            wait_until(lambda: self.database.count_delayed_commits() == len(WRITES), "the writes are in COMMIT", 10)
            injection = executor.submit(fault)
            wait_until(lambda: self.database.count_delayed_commits() == 0, "the delayed commits have ended")
            self.record_totals()
            writes.result()
            injection.result()

    def run_migration(self, sql, keys):
        self.record_write(partial(self.database.run_pulse, "exec", "--state-dir", self.cluster.state_directory, sql), keys)

    def replace_view(self):
        self.run_migration(f"CREATE OR REPLACE VIEW adjustments AS SELECT {VIEW_KEY} AS account_id, "
                           f"{next(self.adjustments)} AS amount", [VIEW_KEY])

    def write_without_barrier(self):
        try:
            self.database.run_sql(INCREMENT_ALL + f" WHERE id = {VIEW_KEY}", stderr=subprocess.PIPE)
        except subprocess.CalledProcessError as error:
            if "did not pass the write barrier" not in error.stderr:
                raise
        else:
            raise AssertionError("the database accepted a write that skipped the write barrier")

    def write_while_detached(self):
        self.database.run_pulse("detach")
        self.record_write(partial(self.database.run_sql, INCREMENT_ALL), ALL_KEYS)
        self.database.run_pulse("attach", "--state-dir", self.cluster.state_directory)
