package dev.pulsecache.bench.service;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.api.Application;
import dev.pulsecache.api.Registry;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Like {@link WorkloadApplication}, with the tables in PostgreSQL. */
public final class PostgresApplication implements Application {
  /** The most pooled connections of one instance. */
  public static final int MAX_POOL_SIZE = 16;

  private static final int MIN_IDLE_CONNECTION_COUNT = 2;

  /**
   * docs/guides/postgresql.md requires it, so that stalled commits roll back before a borrower
   * fails.
   */
  private static final long MIN_POOL_TIMEOUT_MS = 2000;

  /**
   * The {@code application.settings} of the cluster file.
   *
   * @param tracked false for a database without the schema {@code pulse}, which needs {@code
   *     caching: false}
   */
  public record Settings(
      String workloadFile, double scale, WorkloadCodec codec, String url, boolean tracked) {
    /** Returns the {@code application} section of a cluster file. */
    public Map<String, Object> toConfigSection() {
      return Map.of(
          "class",
          PostgresApplication.class.getName(),
          "settings",
          Map.of(
              "workload_file", workloadFile,
              "scale", Double.toString(scale),
              "codec", codec.name(),
              "url", url,
              "tracked", Boolean.toString(tracked)));
    }
  }

  @Override
  public void register(Registry registry) {
    Settings settings = registry.getSettings(Settings.class);
    Workload workload =
        WorkloadFile.read(
                List.of(Path.of(settings.workloadFile())), Overrides.ofScale(settings.scale()))
            .workload();
    // The pool connects on first use, so only the instances that run SQL have connections.
    var pool = new HikariDataSource();
    pool.setJdbcUrl(settings.url());
    pool.setMaximumPoolSize(MAX_POOL_SIZE);
    pool.setMinimumIdle(MIN_IDLE_CONNECTION_COUNT);
    pool.setConnectionTimeout(
        Math.max(MIN_POOL_TIMEOUT_MS, workload.client().timeout().toMillis()));
    var schema = new WorkloadSchema(workload, settings.codec());
    var rows =
        new PostgresRowStore(
            PostgresTable.listTables(schema),
            settings.tracked()
                ? new PostgresRowStore.TrackedRunner(new PostgresTracker(pool))
                : new PostgresRowStore.PlainRunner(pool));
    WorkloadApplication.registerEndpoints(registry, schema, rows, HandlerEnvironment.SYSTEM);
  }
}
