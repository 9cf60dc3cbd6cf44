package dev.pulsecache.cli;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.postgres.Attachment;
import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "postgres", description = "Tracks PostgreSQL tables, and changes them safely.")
final class PostgresCommand {
  private static final String ROLE_NOTE =
      """

      Most roles, such as the owner of a table, get no hits yet, because a change of roles could take
      their access away unseen. To cache for them too:
      """;

  static final class DatabaseOption {
    @Option(
        names = "--url",
        paramLabel = "URL",
        defaultValue = "${env:PULSE_POSTGRES_URL:-}",
        description =
            "jdbc:postgresql://HOST:PORT/DATABASE?user=NAME (default: PULSE_POSTGRES_URL). The"
                + " password may be in ~/.pgpass.")
    String url = "";

    PGSimpleDataSource createDataSource() {
      var dataSource = new PGSimpleDataSource();
      try {
        dataSource.setUrl(url);
      } catch (IllegalArgumentException e) {
        // The driver's message repeats the URL, which may hold a password.
        throw new InvalidInputException(
            "--url or PULSE_POSTGRES_URL: expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
      }
      return dataSource;
    }

    /**
     * Runs {@code task}, and then prints the declaration that most applications need, if it is
     * missing.
     */
    private void useSchema(SqlTask<Connection> task) throws IOException {
      PGSimpleDataSource dataSource = createDataSource();
      // An installation can pin the server's time zone only if its session has that zone.
      var _ = TimeZoneSocketFactory.tryConfigureDataSource(dataSource);
      try (Connection connection = dataSource.getConnection()) {
        task.run(connection);
        PostgresSchema.findMissingDeclaration(connection)
            .ifPresent(remedy -> System.out.println(ROLE_NOTE + "  " + remedy));
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }

  @FunctionalInterface
  private interface SqlTask<T> {
    void run(T resource) throws SQLException, IOException;
  }

  static final class ClusterOption {
    @Mixin StateDirectoryOption stateDirectory;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "The cluster file, instead of --state-dir.")
    @Nullable Path configFile;

    /** Joins the cluster as a client while {@code task} runs. */
    private void useNode(SqlTask<ServiceNode> task) throws IOException {
      ClusterConfig config = readConfig();
      NodeOptions options =
          NodeOptions.DEFAULT.withChannelFactory(
              ChannelFactory.create(config, ChannelCustomizer.NONE));
      try (var loop = new EpollLoop("pulse-main");
          var node = ServiceNode.startClient(loop, config, "postgres-exec", options)) {
        task.run(node);
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    private ClusterConfig readConfig() throws IOException {
      ClusterConfig config;
      if (configFile != null) {
        config = ClusterFile.read(configFile).getConfig();
      } else {
        try (LocalCluster cluster = LocalCluster.open(stateDirectory.path)) {
          config = cluster.getConfig();
        }
      }
      if (config.store().shards().isEmpty()) {
        throw new InvalidInputException(
            "store.shards lists no replica; for a cluster that pulse up started, use --state-dir");
      }
      return config;
    }
  }

  @Command(
      name = "install",
      description =
          "Creates or upgrades the schema pulse, and makes the settings on which results depend defaults of the database. It tracks no table.")
  void installSchema(@Mixin DatabaseOption database) throws IOException {
    database.useSchema(
        connection -> {
          PostgresSchema.installSchema(connection);
          System.out.println(
              "Installed the schema pulse, and pinned the settings for new connections.");
        });
  }

  @Command(
      name = "track",
      description =
          "Installs the triggers of a table. From then on, the database refuses every change to it"
              + " that skips the write barrier.")
  void trackTable(
      @Mixin DatabaseOption database,
      @Parameters(index = "0", paramLabel = "TABLE", description = "The table, as SQL spells it.")
          String table,
      @Parameters(
              index = "1..*",
              arity = "0..*",
              paramLabel = "COLUMN",
              description = "Columns by which reads select rows, besides the indexed ones.")
          @Nullable List<String> columns)
      throws IOException {
    database.useSchema(
        connection -> {
          PostgresSchema.trackTable(connection, table, columns == null ? List.of() : columns);
          System.out.println("Tracking " + table + ".");
        });
  }

  @Command(
      name = "track-schema",
      description = "Tracks every ordinary and partitioned table of a schema.")
  void trackSchema(
      @Mixin DatabaseOption database,
      @Parameters(paramLabel = "SCHEMA", description = "The schema, as SQL spells it.")
          String schema)
      throws IOException {
    database.useSchema(
        connection -> {
          for (String table : PostgresSchema.trackSchema(connection, schema)) {
            System.out.println("Tracking " + table + ".");
          }
        });
  }

  @Command(
      name = "status",
      description = "Shows whether the database is attached, and its tracked tables.")
  void printStatus(@Mixin DatabaseOption database) throws IOException {
    database.useSchema(
        connection -> PostgresSchema.describeTracking(connection).forEach(System.out::println));
  }

  @Command(
      name = "detach",
      description =
          "Stops caching the database, and then lets commits skip the write barrier. Safe whether the cluster is up, down or unreachable.")
  void detachDatabase(@Mixin DatabaseOption database) throws IOException, InterruptedException {
    try (Connection connection = database.createDataSource().getConnection()) {
      Attachment.detachDatabase(
          connection,
          wait ->
              System.out.println(
                  "Waiting " + wait.toSeconds() + " s for cached results to expire."));
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
    System.out.println("Detached. Reads are uncached, and commits need no barrier.");
  }

  @Command(
      name = "attach",
      description = "Attaches a detached database to a cluster, which caches it again.")
  void attachDatabase(@Mixin DatabaseOption database, @Mixin ClusterOption cluster)
      throws IOException {
    DataSource dataSource = database.createDataSource();
    try {
      cluster.useNode(
          node -> {
            try (Connection connection = dataSource.getConnection()) {
              Attachment.attachDatabase(connection, node);
            }
          });
    } catch (ServiceException e) {
      throw new IOException("Not attached, because the store failed: " + e.getMessage(), e);
    }
    System.out.println("Attached. Commits must pass the write barrier.");
  }

  @Command(
      name = "exec",
      description = "Runs SQL as one transaction that passes the write barrier before it commits.")
  void executeSql(
      @Mixin DatabaseOption database,
      @Mixin ClusterOption cluster,
      @Option(names = "--file", paramLabel = "FILE", description = "Reads the SQL from a file.")
          @Nullable Path sqlFile,
      @Parameters(
              arity = "0..1",
              paramLabel = "SQL",
              description = "The statements. A single COPY ... FROM STDIN reads standard input.")
          @Nullable String sqlText)
      throws IOException {
    var script = new SqlScript(readSql(sqlFile, sqlText));
    PGSimpleDataSource dataSource = database.createDataSource();
    TimeZoneSocketFactory.configureDataSource(dataSource);
    cluster.useNode(
        node -> {
          try (var tracker = new PostgresTracker(dataSource);
              Connection connection =
                  tracker.wrapConnection(dataSource.getConnection(), node, () -> null)) {
            System.out.println("Committed. Changed rows: " + script.commitChanges(connection));
          }
        });
  }

  private static String readSql(@Nullable Path sqlFile, @Nullable String sqlText)
      throws IOException {
    if (sqlFile != null && sqlText == null) {
      return Files.readString(sqlFile).replaceFirst("^\\uFEFF", "");
    }
    if (sqlFile == null && sqlText != null) {
      if (sqlText.indexOf('\uFFFD') >= 0) {
        throw new InvalidInputException(
            "SQL has bytes that the locale cannot decode; set LC_ALL=C.UTF-8, or use --file");
      }
      return sqlText;
    }
    throw new InvalidInputException("expected either SQL or --file");
  }
}
