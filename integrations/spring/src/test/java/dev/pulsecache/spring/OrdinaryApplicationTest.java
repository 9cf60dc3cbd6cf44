package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.getCacheStatus;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresServer;
import dev.pulsecache.rental.RentalApplication;
import dev.pulsecache.spring.shared.BoundCollections;
import dev.pulsecache.spring.shared.RunChecker;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.simple.JdbcClient;

/** Every read of an ordinary JPA application hits, with three declarations, and sees each write. */
class OrdinaryApplicationTest {
  private static final String DECLARATION =
      "--pulse.trusted-calls=dev.pulsecache.rental.Rental.new,"
          + BoundCollections.DECLARATION
          + ","
          + RunChecker.CONFIGURATION_DECLARATION;

  private static PostgresServer server;
  private static StoreCluster cluster;
  private static ConfigurableApplicationContext service;

  @BeforeAll
  static void startService(@TempDir Path directory) throws Exception {
    server = PostgresServer.start();
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE ROLE application LOGIN; CREATE ROLE migrator LOGIN;"
              + " GRANT CREATE ON SCHEMA public TO migrator");
      PostgresSchema.installSchema(connection);
    }
    cluster = new StoreCluster(directory, 1, Map.of("rental", 1), Map.of(), _ -> {});
    cluster.stopProcess("rental-0");
    Path clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.parse("services: {rental: {}}")
        .withField("audit_sample_rate", 0)
        .withProcesses(cluster.getConfig().getProcesses())
        .write(clusterFile);
    service =
        SpringApplication.run(
            RentalApplication.class,
            DECLARATION,
            "--pulse.cluster-file=" + clusterFile,
            "--pulse.instance-id=rental-0",
            "--pulse.data-source=dataSource",
            "--server.address=127.0.0.1",
            "--server.port=0",
            "--spring.main.banner-mode=off",
            "--spring.datasource.url=" + server.getUrl().replaceFirst("\\?.*", ""),
            "--spring.datasource.username=application",
            "--spring.flyway.user=migrator",
            "--spring.flyway.locations=classpath:db/rental",
            "--tariff.currency=EUR",
            "--tariff.perks=helmet,lock",
            "--display.titles.city=city bike",
            "--display.hidden-labels=gray");
  }

  @AfterAll
  static void stopService() throws Exception {
    for (AutoCloseable resource : new AutoCloseable[] {service, cluster, server}) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          /stations                               | .*Blue.*red.*Bo.*Ada.*        | station | name  | 2
          /stations/1                             | .*Blue.*2026-05-03.*red.*     | rental  | rider | 3
          /bikes?ids=1,3                          | .*January 2026.*Red.* city bike.*2.5 EUR.*lock.* | bike | label | 1
          /bikes/search?maxRate=5&size=1&sort=id  | .*Harbor.*totalElements":2.*  | bike    | label | 1
          /bikes/labels?kind=CITY                 | .*red.*green.*                | bike    | label | 3
          /rentals?bikeIds=1,2                    | .*Ada.*Bo.*Cy.*               | rental  | rider | 1
          """)
  void hitsUntilRowChanges(String target, String bodyPattern, String table, String column, int id) {
    String body = waitForHit(service, target);
    assertThat(body).matches(bodyPattern);
    for (int index = 0; index < 20; index++) {
      assertThat(getCacheStatus(sendGet(service, target))).isEqualTo("pulse; hit");
    }

    service
        .getBean(JdbcClient.class)
        .sql("UPDATE %s SET %s = %s || '+' WHERE id = %d".formatted(table, column, column, id))
        .update();
    String changedBody = getBody(service, target);
    assertThat(changedBody).isNotEqualTo(body).matches(bodyPattern);
    assertThat(waitForHit(service, target)).isEqualTo(changedBody);
  }
}
