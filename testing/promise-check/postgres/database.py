"""A PostgreSQL server with schema.sql, in a directory of its own."""

import os
import pathlib
import shutil
import time

from cluster import ROOT_DIRECTORY, find_free_ports, run_command, wait_until

TRACKED_TABLES = ("accounts", "wallets", "entries", "levels")


def find_program(name):
    installed = sorted(pathlib.Path("/usr/lib/postgresql").glob(f"*/bin/{name}"), key=lambda path: float(path.parts[-3]))
    return shutil.which(name) or installed[-1]


class Database:
    def __init__(self, directory, key_count):
        self.data_directory, self.key_count, self.port = directory / "postgres", key_count, find_free_ports(1)
        self.url = self.get_url("application")

    def create_data_directory(self):
        self.data_directory.mkdir(0o700)
        if os.geteuid() == 0:
            self.data_directory.parent.chmod(0o711)
            shutil.chown(self.data_directory, "postgres")

    def __enter__(self):
        self.create_data_directory()
        self.run_server_program("initdb", "--auth=trust", "--username=postgres", "--no-sync")
        self.start_server()
        return self

    def __exit__(self, *_):
        self.stop_server("immediate")

    def create_schema(self):
        self.run_sql("CREATE ROLE application LOGIN; GRANT CREATE ON SCHEMA public TO application")
        self.run_psql("application", f"--set=key_count={self.key_count}",
                      "--file", pathlib.Path(__file__).with_name("schema.sql"))
        self.run_pulse("install")
        self.run_sql("ALTER DATABASE postgres SET pulse.trust_role_changes = on")
        for table in TRACKED_TABLES:
            self.run_pulse("track", table)

    def get_url(self, user):
        return f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user={user}"

    def run_server_program(self, name, *arguments):
        prefix = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []  # PostgreSQL refuses root.
        run_command(*prefix, find_program(name), "--pgdata", self.data_directory, *arguments, cwd="/")

    def start_server(self):
        self.run_server_program("pg_ctl", "start", "--log", self.data_directory / "server.log",
                                f"--options=-h 127.0.0.1 -p {self.port} -k '' -N 300")

    def stop_server(self, mode):
        self.run_server_program("pg_ctl", "stop", "--mode", mode)

    def restart_server(self, mode):
        self.stop_server(mode)
        self.start_server()

    def list_server_processes(self):
        pid = int((self.data_directory / "postmaster.pid").read_text().split()[0])
        return [{"pid": pid}, *({"pid": int(child)} for child in run_command("ps", "-o", "pid=", "--ppid", pid).split())]

    def promote_standby(self):
        """Crashes the primary while it has a synchronous standby, which then takes over its port."""
        standby = Database(self.data_directory.parent, self.key_count)
        standby.data_directory = self.data_directory.with_name(self.data_directory.name + "-standby")
        standby.create_data_directory()
        standby.run_server_program("pg_basebackup", "--host=127.0.0.1", f"--port={self.port}", "--checkpoint=fast",
                                   "--write-recovery-conf", "--no-sync")
        standby.start_server()
        try:
            self.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
            self.run_server_program("pg_ctl", "reload")
            wait_until(lambda: self.run_sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"),
                       "the standby is synchronous")
            time.sleep(3)
            self.stop_server("immediate")
        finally:
            standby.stop_server("fast")
        self.data_directory = standby.data_directory
        self.start_server()
        time.sleep(2)  # The pools connect to a server in recovery.
        self.run_server_program("pg_ctl", "promote")

    def run_psql(self, user, *arguments, **options):
        return run_command(find_program("psql"), "--no-psqlrc", "--quiet", "--tuples-only", "--no-align",
                           "--set=ON_ERROR_STOP=1", f"postgresql://{user}@127.0.0.1:{self.port}/postgres",
                           *arguments, **options)

    def run_sql(self, sql, **options):
        """Runs sql as the superuser, and returns its rows as tuples of integers."""
        output = self.run_psql("postgres", "--command", sql, **options)
        return [tuple(map(int, line.split("|"))) for line in output.splitlines()]

    def run_pulse(self, *arguments):
        run_command(ROOT_DIRECTORY / "bin/pulse", "postgres", *arguments,
                    env=os.environ | {"PULSE_POSTGRES_URL": self.get_url("postgres")})

    def count_delayed_commits(self):
        return self.run_sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")[0][0]

    def bypass_tracking(self, sql):
        """Runs sql with the triggers disabled by an edit of the catalog, which fires no event trigger.

        It spares the commit check, whose change the poll would notice.
        """
        self.run_sql(f"""CREATE TEMPORARY TABLE saved AS SELECT oid, tgenabled FROM pg_trigger
                WHERE NOT tgisinternal AND tgrelid <> 'pulse.commit_guard'::regclass;
            UPDATE pg_trigger SET tgenabled = 'D' FROM saved WHERE saved.oid = pg_trigger.oid;
            {sql};
            UPDATE pg_trigger SET tgenabled = saved.tgenabled FROM saved WHERE saved.oid = pg_trigger.oid""")
