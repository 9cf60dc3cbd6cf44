package dev.pulsecache.bench.database;

import dev.pulsecache.bench.service.PostgresApplication;
import dev.pulsecache.bench.service.PostgresTable;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.postgres.local.LocalPostgres;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The PostgreSQL servers of a workload: a primary and, for failovers, a synchronous standby.
 * Closing deletes them. Thread-safe.
 */
public final class WorkloadDatabase implements AutoCloseable {
  /** Connections of an instance outside its pool, and those of an instance that replaces it. */
  private static final int EXTRA_CONNECTION_COUNT = 8;

  private static final Duration STANDBY_TIMEOUT = Duration.ofMinutes(1);

  /** The CPU time of all processes of one running server. */
  public record ServerTime(String serverId, long pid, long cpuTimeNs) {}

  private final Workload workload;
  private final List<PostgresTable> tables;
  private final List<LocalPostgres> servers;
  private final AtomicBoolean hasFault = new AtomicBoolean();
  private volatile int primaryIndex;

  /** Starts nothing. The servers will run on the cores of {@code cpuList}. */
  public WorkloadDatabase(WorkloadSchema schema, String cpuList, boolean hasStandby)
      throws IOException {
    if (!LocalPostgres.isInstalled()) {
      throw new InvalidInputException(
          "--store postgres: initdb was not found; install PostgreSQL, or set POSTGRES_BIN");
    }
    workload = schema.getWorkload();
    tables = PostgresTable.listTables(schema);
    List<String> prefix = List.of("taskset", "--cpu-list", cpuList);
    servers =
        hasStandby
            ? List.of(LocalPostgres.allocateServer(prefix), LocalPostgres.allocateServer(prefix))
            : List.of(LocalPostgres.allocateServer(prefix));
  }

  /** Starts the servers with the tables and their rows, and with triggers if {@code isTracked}. */
  public void startServers(boolean isTracked) throws IOException, InterruptedException {
    int instanceCount =
        workload.services().stream().mapToInt(Workload.Service::instanceCount).sum();
    LocalPostgres primary = getPrimary();
    primary.initializeData();
    primary.appendSettings(
        "max_connections = "
            + (tables.size()
                + instanceCount * (PostgresApplication.MAX_POOL_SIZE + EXTRA_CONNECTION_COUNT)),
        "shared_buffers = 1GB",
        "max_wal_size = 8GB");
    primary.startProcess();
    getRows().createTables();
    if (isTracked) {
      getRows().trackTables();
    }
    if (hasStandby()) {
      rebuildStandby();
    }
  }

  /** See {@link LocalPostgres#stopAfterJvmExit}. */
  public void stopAfterJvmExit() throws IOException {
    for (LocalPostgres server : servers) {
      server.stopAfterJvmExit();
    }
  }

  /** Returns the services' JDBC URL, with which the driver finds the current primary. */
  public String getUrl() {
    return "jdbc:postgresql://%s/postgres?user=%s%s"
        .formatted(
            servers.stream().map(LocalPostgres::formatAddress).collect(Collectors.joining(",")),
            DatabaseRows.ROLE,
            hasStandby() ? "&targetServerType=primary&hostRecheckSeconds=0" : "");
  }

  public LocalPostgres getPrimary() {
    return servers.get(primaryIndex);
  }

  public String getPrimaryId() {
    return formatServerId(primaryIndex);
  }

  /** See {@link DatabaseRows#readChangedRows}. {@code consumer} is called concurrently. */
  public List<String> readChangedRows(Consumer<Event.FinalRow> consumer)
      throws IOException, InterruptedException {
    return getRows().readChangedRows(consumer);
  }

  public List<ServerTime> readCpuTimes() {
    List<ServerTime> times = new ArrayList<>();
    for (int index = 0; index < servers.size(); index++) {
      String id = formatServerId(index);
      try {
        servers
            .get(index)
            .findProcess()
            .map(
                process ->
                    new ServerTime(id, process.pid(), ProcessTreeTime.readCpuTimeNs(process)))
            .ifPresent(times::add);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return times;
  }

  /**
   * Stops the primary without a checkpoint.
   *
   * @throws InvalidInputException if an earlier crash or failover has not been undone
   */
  public void crashPrimary() throws IOException {
    if (hasFault.getAndSet(true)) {
      throw new InvalidInputException("an earlier fault of the database has not ended");
    }
    getPrimary().stopProcess();
  }

  /** Undoes {@link #crashPrimary}. */
  public void restartPrimary() throws IOException, InterruptedException {
    getPrimary().startProcess();
    if (hasStandby()) {
      waitForStandby();
    }
    hasFault.set(false);
  }

  /** Follows {@link #crashPrimary}. The new primary commits alone until it has a standby. */
  public void promoteStandby() throws IOException {
    primaryIndex = getStandbyIndex();
    getPrimary().promoteStandby();
  }

  /** Makes the stopped server a synchronous standby, which undoes a failover. */
  public void rebuildStandby() throws IOException, InterruptedException {
    LocalPostgres standby = servers.get(getStandbyIndex());
    standby.copyData(getPrimary());
    standby.startProcess();
    // The copy precedes this setting, so the standby will commit alone after its promotion.
    getPrimary().runPsql("ALTER SYSTEM SET synchronous_standby_names = '*'");
    getPrimary().runPsql("SELECT pg_reload_conf()");
    waitForStandby();
    hasFault.set(false);
  }

  /** Waits until the standby is synchronous, and has every commit from before it was. */
  private void waitForStandby() throws IOException, InterruptedException {
    waitForReplication("sync_state = 'sync'");
    String position = getPrimary().runPsql("SELECT pg_current_wal_flush_lsn()");
    waitForReplication("flush_lsn >= '" + position + "'");
  }

  private void waitForReplication(String condition) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (getPrimary().runPsql("SELECT 1 FROM pg_stat_replication WHERE " + condition).isEmpty()) {
      if (System.nanoTime() - startNs > STANDBY_TIMEOUT.toNanos()) {
        throw new IOException(
            "the standby did not reach " + condition + " within " + STANDBY_TIMEOUT);
      }
      Thread.sleep(100);
    }
  }

  private int getStandbyIndex() {
    return 1 - primaryIndex;
  }

  private boolean hasStandby() {
    return servers.size() > 1;
  }

  private DatabaseRows getRows() {
    return new DatabaseRows(tables, getPrimary().getUrl());
  }

  /** No service instance can have this id. */
  private static String formatServerId(int index) {
    return "postgres " + index;
  }

  @Override
  public synchronized void close() {
    try {
      for (LocalPostgres server : servers) {
        server.deleteServer();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
