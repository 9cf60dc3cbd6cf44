"""Deploys the services gateway and counters, two instances each, through each integration."""

import http.client
import pathlib
import re
import subprocess
from urllib.parse import urlsplit

from cluster import (ROOT_DIRECTORY, Cluster, compile_sources, find_free_ports, find_java_program,
                     find_library_classpath, run_command, wait_until)

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
SERVICES = ("gateway", "counters")
INSTANCE_IDS = [f"{service}-{index}" for service in SERVICES for index in (0, 1)]


def is_answering(url):
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=10)
    try:
        connection.request("GET", "/gateway/get_row?key=0&id=0")
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


class JavaCluster(Cluster):
    """An instance is one process that `pulse up` starts."""

    def __init__(self, directory, database):
        compile_sources(directory, find_library_classpath(),
                        SOURCE_DIRECTORY / "CounterSql.java", SOURCE_DIRECTORY / "TrackerApplication.java")
        super().__init__(directory, {
            "application": {"class": "TrackerApplication", "classpath": ["classes"], "settings": {"url": database.url}},
            "services": {name: {"instances": 2, "entry": name == "gateway"} for name in SERVICES}})

    def list_gateways(self):
        return [process for process in self.processes if process["id"].startswith("gateway")]

    def find_application(self, instance_id):
        """Returns the process that holds the instance's database connections."""
        return self.find_process(id=instance_id)

    find_cache = find_application

    def start_stopped_processes(self):
        self.run_pulse("up")


class ExternalCluster(Cluster):
    """A cluster whose applications are child processes of the check."""

    def __init__(self, directory, config, java_arguments):
        super().__init__(directory, config)
        self.java_arguments, self.applications = java_arguments, {}

    def __exit__(self, *_):
        for application in self.applications.values():
            application.kill()
            application.wait()
        super().__exit__()

    def find_application(self, instance_id):
        return {"id": instance_id, "pid": self.applications[instance_id].pid}

    def start_stopped_processes(self):
        for instance_id, arguments in self.java_arguments.items():
            if instance_id not in self.applications or self.applications[instance_id].poll() is not None:
                with open(self.state_directory / "logs" / f"{instance_id}-application.log", "a") as log:
                    self.applications[instance_id] = subprocess.Popen(
                        [find_java_program("java"), "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", *arguments],
                        stdout=log, stderr=log, cwd=self.directory)
        self.run_pulse("up")
        for instance_id in INSTANCE_IDS:
            wait_until(lambda: self.is_ready(instance_id), f"{instance_id} is ready", timeout_s=240)


class SidecarCluster(ExternalCluster):
    def __init__(self, directory, database):
        compile_sources(directory, find_library_classpath(),
                        SOURCE_DIRECTORY / "CounterSql.java", SOURCE_DIRECTORY / "SidecarApplication.java")
        first_port = find_free_ports(2 * len(INSTANCE_IDS))
        ports = {instance_id: (first_port + index, first_port + len(INSTANCE_IDS) + index)
                 for index, instance_id in enumerate(INSTANCE_IDS)}
        services = {name: {"instances": 2, "entry": name == "gateway", "sidecar": {
            "application_port": ports[f"{name}-0"][0], "proxy_port": ports[f"{name}-0"][1],
            "cacheable": [f"/{name}/*"], "postgres_url": database.url}} for name in SERVICES}
        super().__init__(directory, {"services": services}, {
            instance_id: ["-cp", f"classes:{find_library_classpath()}", "SidecarApplication", database.url,
                          *map(str, ports[instance_id])] for instance_id in INSTANCE_IDS})

    list_gateways, find_cache = JavaCluster.list_gateways, JavaCluster.find_cache

    def is_ready(self, instance_id):
        return self.list_processes(id=instance_id, ready=True)


class SpringCluster(ExternalCluster):
    """Takes its libraries from the Spring example. `pulse up --host` starts only the store."""

    def __init__(self, directory, database):
        run_command(ROOT_DIRECTORY / "bin/maven", "--quiet", "--projects", "examples/spring-postgres", "--also-make",
                    "-Dquick", "compile")
        classpath = ":".join(
            path for path in (ROOT_DIRECTORY / "examples/spring-postgres/target/classpath.txt").read_text().split(":")
            if not re.search("security|spring-cloud|feign", pathlib.Path(path).name))
        compile_sources(directory, classpath, SOURCE_DIRECTORY / "JpaApplication.java")
        self.migration_directory = directory / "migrations"
        self.migration_directory.mkdir()
        first_port = find_free_ports(21)
        ports = iter(range(first_port, first_port + 21))
        self.http_ports = {instance_id: next(ports) for instance_id in INSTANCE_IDS}

        def create_member(member_id, host, *address_names):
            return {"id": member_id} | {name: f"{host}:{next(ports)}" for name in address_names}

        config = {
            "services": {name: {"instances": [create_member(f"{name}-{index}", "127.0.0.1", "link", "admin")
                                              for index in (0, 1)]} for name in SERVICES},
            "store": {"shards": [{"replicas": [
                create_member(f"store-0-{index}", "127.0.0.2", "link", "raft", "admin")
                | {"data_directory": f"store-{index}"} for index in range(3)]}]}}
        super().__init__(directory, config, {instance_id: [
            "-XX:+EnableDynamicAgentLoading", "--enable-native-access=ALL-UNNAMED", "-cp", f"classes:{classpath}",
            "promisecheck.JpaApplication", "--server.address=127.0.0.1", f"--server.port={port}",
            # After a pause, Tomcat would close the connections that became 60 s idle in it, with their requests unread.
            "--server.tomcat.keep-alive-timeout=1h",
            "--spring.threads.virtual.enabled=true", f"--spring.datasource.url={database.url}",
            "--spring.datasource.hikari.maximum-pool-size=20", "--spring.datasource.hikari.connection-timeout=2000",
            "--spring.jpa.open-in-view=false", f"--spring.flyway.enabled={instance_id == 'counters-1'}",
            "--spring.flyway.locations=filesystem:migrations", "--spring.flyway.baseline-on-migrate=true",
            "--pulse.cluster-file=cluster.yaml", f"--pulse.instance-id={instance_id}", "--pulse.data-source=dataSource",
            "--pulse.trusted-calls=org.springframework.context.annotation.Configuration.*",
        ] for instance_id, port in self.http_ports.items()})
        self.start_arguments = ("--host", "127.0.0.2")

    def list_gateways(self):
        return [{"id": instance_id, "http_url": self.get_url(instance_id)} for instance_id in INSTANCE_IDS[:2]]

    find_cache = ExternalCluster.find_application

    def get_url(self, instance_id):
        return f"http://127.0.0.1:{self.http_ports[instance_id]}"

    def is_ready(self, instance_id):
        if self.applications[instance_id].poll() is not None:
            raise RuntimeError(f"{instance_id} exited; see its log in {self.state_directory}/logs")
        return is_answering(self.get_url(instance_id))

    def run_flyway_migration(self, sql):
        """Restarts counters-1, the instance that runs Flyway, with sql as a new migration."""
        version = len(list(self.migration_directory.iterdir())) + 2
        (self.migration_directory / f"V{version}__increment.sql").write_text(sql)
        self.applications["counters-1"].terminate()
        self.applications["counters-1"].wait()
        self.start_stopped_processes()


CLUSTER_CLASSES = {"java": JavaCluster, "spring": SpringCluster, "sidecar": SidecarCluster}
