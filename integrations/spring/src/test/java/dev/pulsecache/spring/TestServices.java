package dev.pulsecache.spring;

import static dev.pulsecache.store.StoreCluster.waitUntil;

import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresServer;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.shared.BoundCollections;
import dev.pulsecache.spring.shared.RunChecker;
import dev.pulsecache.spring.shared.SharedSettings;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.util.FileSystemUtils;

/**
 * Two Spring Boot services, a store and PostgreSQL on real sockets, shared by all test classes.
 * Only {@code back} has a database.
 */
final class TestServices implements AutoCloseable {
  private static final List<String> TRUSTED_CALLS =
      List.of(
          "brave.**",
          "java.lang.Thread.sleep",
          "java.net.IDN.toASCII",
          "org.apache.catalina.Valve.invoke",
          "org.apache.catalina.valves.ValveBase.getNext",
          "org.apache.commons.lang3.builder.ToStringBuilder.reflectionToString",
          "org.jooq.**",
          "org.springframework.boot.json.**",
          RunChecker.CONFIGURATION_DECLARATION,
          BoundCollections.DECLARATION,
          SharedSettings.DECLARATION,
          CallController.class.getName() + ".callUrl",
          ContextController.class.getName() + ".findObservationContext",
          ContextController.class.getName() + ".getTenantByReflection",
          FrameworkHolderTest.CountingSources.class.getName() + ".*",
          NativeInputTest.NativeController.class.getName() + ".logDuration",
          ObservedRequestTest.CarrierController.class.getName() + ".*",
          RepeatedUseTest.RepeatedController.class.getName() + ".evaluateExpression",
          SpringKnownIssuesTest.IssueController.class.getName() + ".changeProperty",
          TaskTest.TaskController.class.getName() + ".readInCoroutine",
          TaskTest.class.getName() + ".PairingExecutor.*",
          UnlistedInputTest.ComponentController.class.getName() + ".createMapper");

  static PostgresServer server;
  static StoreCluster cluster;
  static ConfigurableApplicationContext front;
  static ConfigurableApplicationContext back;
  private static Path directory;

  static final class Extension implements BeforeAllCallback {
    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
      var store = context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL);
      if (store.get(TestServices.class) == null) {
        server = PostgresServer.start();
        store.put(TestServices.class, new TestServices());
        startServices();
      }
    }
  }

  private static void startServices() throws Exception {
    directory = Files.createTempDirectory("pulse-spring");
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE ROLE application LOGIN;
          CREATE ROLE migrator LOGIN;
          GRANT CREATE ON DATABASE postgres TO migrator;
          GRANT CREATE ON SCHEMA public TO migrator
          """);
      PostgresSchema.installSchema(connection);
    }
    cluster =
        new StoreCluster(
            directory, 1, Map.of("front", 1, "back", 1), Map.of("lease", Map.of()), _ -> {});
    cluster.stopProcess("front-0");
    cluster.stopProcess("back-0");
    writeClusterFile("audit_sample_rate", 0);
    startBack();
    startFront();
  }

  private static void writeClusterFile(String fieldName, Object value) throws IOException {
    ClusterFile.parse("{services: {front: {}, back: {}}}")
        .withField("audit_sample_rate", 0)
        .withField(fieldName, value)
        .withProcesses(cluster.getConfig().getProcesses())
        .write(directory.resolve("cluster.yaml"));
  }

  /** Closing the result disables the audit again. */
  static AutoCloseable enableAudit() throws IOException {
    setAuditSampleRate(1);
    return () -> setAuditSampleRate(0);
  }

  private static void setAuditSampleRate(int rate) throws IOException {
    writeClusterFile("audit_sample_rate", rate);
    for (ConfigurableApplicationContext service : List.of(front, back)) {
      var node = service.getBean(EmbeddedNode.class).serviceNode;
      waitUntil(() -> node.getConfig().auditSampleRate() == rate);
    }
  }

  static void startBack(String... extraSettings) {
    String url = server.getUrl().replaceFirst("\\?.*", "");
    back =
        startService(
            BackApplication.class,
            extraSettings,
            "--pulse.instance-id=back-0",
            "--pulse.cacheable-headers=Market",
            "--test.catalog.names=a,b",
            "--test.catalog.limits.books=1",
            "--test.catalog.shelves[0].label=first",
            "--test.regions.codes=eu,us",
            "--pulse.data-source=dataSource",
            "--spring.datasource.url=" + url,
            "--spring.datasource.username=application",
            "--spring.datasource.hikari.maximum-pool-size=4",
            "--spring.datasource.hikari.connection-timeout=2000",
            "--spring.flyway.user=migrator",
            "--spring.jpa.properties.hibernate.cache.region.factory_class="
                + MapRegionFactory.class.getName());
  }

  /** Closing the result restarts the service without {@code extraSettings}. */
  static AutoCloseable restartBack(String... extraSettings) {
    back.close();
    startBack(extraSettings);
    return () -> {
      back.close();
      startBack();
    };
  }

  /** Closing the result restarts the service with the default {@code trusted_result_lifetime}. */
  static AutoCloseable restartBackWithLifetime(String lifetime) throws IOException {
    writeClusterFile("trusted_result_lifetime", lifetime);
    AutoCloseable restart = restartBack();
    return () -> {
      writeClusterFile("audit_sample_rate", 0);
      restart.close();
    };
  }

  static void startFront() {
    front =
        startService(
            FrontApplication.class,
            new String[0],
            "--pulse.instance-id=front-0",
            "--management.tracing.baggage.remote-fields=sales-region",
            "--test.api-key=configured-key",
            "--pulse.cacheable-headers=Authorization",
            "--spring.threads.virtual.enabled=true",
            "--spring.http.serviceclient.back.base-url=http://back",
            "--spring.autoconfigure.exclude="
                + "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration");
  }

  private static ConfigurableApplicationContext startService(
      Class<?> type, String[] extraSettings, String... settings) {
    String[] commonSettings = {
      "--server.port=0",
      "--server.address=127.0.0.1",
      "--spring.main.banner-mode=off",
      "--management.endpoint.health.show-details=always",
      "--management.tracing.sampling.probability=1",
      "--pulse.cluster-file=" + directory.resolve("cluster.yaml")
    };
    var application = new SpringApplication(type);
    application.setDefaultProperties(
        Map.of("pulse.trusted-calls", String.join(",", TRUSTED_CALLS)));
    return application.run(
        Stream.of(commonSettings, settings, extraSettings)
            .flatMap(Stream::of)
            .toArray(String[]::new));
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : new AutoCloseable[] {front, back, cluster, server}) {
      if (resource != null) {
        resource.close();
      }
    }
    FileSystemUtils.deleteRecursively(directory);
  }
}
