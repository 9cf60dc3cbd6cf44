package com.acme.shop;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.grpc.ProtobufCodec;
import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresServer;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.transport.DevelopmentCertificates;
import io.grpc.Channel;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.grpc.client.autoconfigure.GrpcClientProperties;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.env.Environment;
import org.springframework.grpc.client.ChannelBuilderOptions;
import org.springframework.grpc.client.GrpcChannelFactory;
import org.springframework.grpc.server.GlobalServerInterceptor;
import org.springframework.grpc.server.ServerBuilderCustomizer;
import org.springframework.grpc.server.lifecycle.GrpcServerLifecycle;

/** "front" has a web server and calls "catalog", which has none. Both have Boot's observations. */
@Timeout(180)
class SpringGrpcTest {
  private static final Metadata.Key<String> USER_HEADER =
      Metadata.Key.of("user", Metadata.ASCII_STRING_MARSHALLER);
  private static final Context.Key<String> USER = Context.key("user");
  private static final Table<Product> PRODUCTS =
      Table.of("products", byte[].class, ProtobufCodec.of(Product.parser()));

  @AutoClose static StoreCluster cluster;
  @AutoClose static ConfigurableApplicationContext catalog;
  @AutoClose static ConfigurableApplicationContext front;
  static Path clusterFile;

  static final class CatalogService extends CatalogGrpc.CatalogImplBase {
    final AtomicInteger runCount = new AtomicInteger();
    private final PulseGrpc pulse;

    CatalogService(PulseGrpc pulse) {
      this.pulse = pulse;
    }

    @Override
    public void getProduct(ProductRequest request, StreamObserver<Product> observer) {
      runCount.incrementAndGet();
      Product.Builder product =
          pulse
              .getReadContext()
              .getStore()
              .get(PRODUCTS.getKey(request.getId()))
              .orElse(Product.getDefaultInstance())
              .toBuilder();
      observer.onNext(product.addTags("" + USER.get()).build());
      observer.onCompleted();
    }

    @Override
    public void putProduct(Product product, StreamObserver<Product> observer) {
      pulse.createWriteContext().getStore().put(PRODUCTS.getKey(product.getId()), product);
      observer.onNext(product);
      observer.onCompleted();
    }
  }

  static final class FrontService extends CatalogGrpc.CatalogImplBase {
    final AtomicInteger runCount = new AtomicInteger();
    private final CatalogGrpc.CatalogBlockingStub callee;

    FrontService(Channel channel) {
      this.callee = CatalogGrpc.newBlockingStub(channel);
    }

    @Override
    public void getProduct(ProductRequest request, StreamObserver<Product> observer) {
      runCount.incrementAndGet();
      observer.onNext(callee.getProduct(request));
      observer.onCompleted();
    }
  }

  static final class UserInterceptor implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String user = headers.get(USER_HEADER);
      if ("blocked".equals(user)) {
        call.close(Status.PERMISSION_DENIED, new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return Contexts.interceptCall(Context.current().withValue(USER, user), call, headers, next);
    }
  }

  @EnableAutoConfiguration
  static class CatalogApplication {
    @Bean
    CatalogService catalogService(PulseGrpc pulse) {
      return new CatalogService(pulse);
    }

    @Bean
    @GlobalServerInterceptor
    ServerInterceptor userInterceptor() {
      return new UserInterceptor();
    }
  }

  @EnableAutoConfiguration
  static class FrontApplication {
    @Bean
    FrontService frontService(GrpcChannelFactory channels) {
      return new FrontService(channels.createChannel("catalog"));
    }
  }

  @EnableAutoConfiguration
  static class CustomizedApplication {
    @Bean
    CatalogService catalogService(PulseGrpc pulse) {
      return new CatalogService(pulse);
    }

    @Bean
    <T extends ServerBuilder<T>> ServerBuilderCustomizer<T> userCustomizer() {
      return builder -> builder.intercept(new UserInterceptor());
    }
  }

  static final class SqlService extends CatalogGrpc.CatalogImplBase {
    final AtomicInteger runCount = new AtomicInteger();
    private final DataSource dataSource;

    SqlService(DataSource dataSource) {
      this.dataSource = dataSource;
    }

    @Override
    public void getProduct(ProductRequest request, StreamObserver<Product> observer) {
      runCount.incrementAndGet();
      try (Connection connection = dataSource.getConnection();
          Statement statement = connection.createStatement();
          ResultSet row = statement.executeQuery("SELECT cents FROM prices WHERE id = 1")) {
        observer.onNext(Product.newBuilder().setCents(row.next() ? row.getLong(1) : 0).build());
        observer.onCompleted();
      } catch (SQLException e) {
        observer.onError(e);
      }
    }
  }

  @EnableAutoConfiguration
  static class SqlApplication {
    @Bean
    DataSource dataSource(Environment environment) {
      var dataSource = new PGSimpleDataSource();
      dataSource.setUrl(environment.getRequiredProperty("database-url"));
      return dataSource;
    }

    @Bean
    SqlService sqlService(DataSource dataSource) {
      return new SqlService(dataSource);
    }
  }

  @BeforeAll
  static void startServices(@TempDir Path directory) throws Exception {
    Map<String, Integer> instanceCounts =
        Map.of("front", 1, "catalog", 1, "customized", 1, "sql", 1, "secured", 1);
    cluster = new StoreCluster(directory, 1, instanceCounts, Map.of("lease", Map.of()), _ -> {});
    instanceCounts.keySet().forEach(service -> cluster.stopProcess(service + "-0"));
    clusterFile = directory.resolve("cluster.yaml");
    ClusterFile.parse(
            """
            services: {front: {}, catalog: {}, customized: {}, sql: {}, secured: {}}
            request_timeout: 60s
            audit_sample_rate: 0
            """)
        .withProcesses(cluster.getConfig().getProcesses())
        .write(clusterFile);
    catalog = startService(CatalogApplication.class, "catalog", "none");
    front =
        startService(
            FrontApplication.class,
            "front",
            "servlet",
            "--spring.grpc.client.channel.catalog.target=" + getTarget(catalog),
            "--spring.grpc.client.channel.catalog.default.deadline=1m",
            "--spring.grpc.client.channel.catalog.inbound.message.max-size=1KB");
  }

  private static ConfigurableApplicationContext startService(
      Class<?> type, String service, String webType, String... settings) {
    String[] commonSettings = {
      "--spring.main.web-application-type=" + webType,
      "--spring.main.banner-mode=off",
      "--server.port=0",
      "--server.address=127.0.0.1",
      "--spring.grpc.server.port=0",
      "--spring.grpc.server.address=127.0.0.1",
      "--pulse.cluster-file=" + clusterFile,
      "--pulse.instance-id=" + service + "-0"
    };
    return SpringApplication.run(
        type, Stream.of(commonSettings, settings).flatMap(Stream::of).toArray(String[]::new));
  }

  private static String getTarget(ConfigurableApplicationContext service) {
    return "static://127.0.0.1:" + service.getBean(GrpcServerLifecycle.class).getPort();
  }

  @Test
  void cachesChainUntilWrite() {
    var client = connect(getTarget(front), ChannelBuilderOptions.defaults());
    var writer = connect("catalog", ChannelBuilderOptions.defaults());
    for (long cents = 1; cents <= 3; cents++) {
      writer.putProduct(Product.newBuilder().setId("chain").setCents(cents).build());
      assertThat(client.getProduct(createRequest("chain")).getCents()).isEqualTo(cents);
      waitForHit(front.getBean(FrontService.class).runCount, client, "chain");
    }
  }

  @Test
  void separatesUsersAndRunsServerInterceptorOnLinks() {
    for (String user : List.of("ann", "bob")) {
      var stub = connectAsUser("catalog", user);
      waitForHit(catalog.getBean(CatalogService.class).runCount, stub, "user");
      assertThat(stub.getProduct(createRequest("user")).getTagsList()).containsExactly(user);
    }
    assertThatThrownBy(() -> connectAsUser("catalog", "blocked").getProduct(createRequest("user")))
        .hasMessage("PERMISSION_DENIED");
  }

  @Test
  void hitsInCaller() {
    Channel channel = connect("catalog", ChannelBuilderOptions.defaults()).getChannel();
    // Only a hit in this process completes a call before it returns.
    var stub = CatalogGrpc.newFutureStub(channel).withExecutor(Runnable::run);
    waitUntil(() -> stub.getProduct(createRequest("local")).isDone());
  }

  @Test
  void hitsInServer() {
    assertSomeCallHits(
        catalog.getBean(CatalogService.class).runCount,
        connect(getTarget(catalog), ChannelBuilderOptions.defaults()));
  }

  @Test
  void keepsSizeLimitOfChannel() {
    var stub = connect("catalog", ChannelBuilderOptions.defaults());
    ByteString image = ByteString.copyFrom(new byte[2000]);
    connect(getTarget(catalog), ChannelBuilderOptions.defaults())
        .putProduct(Product.newBuilder().setId("large").setImage(image).build());
    assertThatThrownBy(() -> stub.getProduct(createRequest("large")))
        .hasMessageStartingWith("RESOURCE_EXHAUSTED");
  }

  @Test
  void keepsInterceptorOfChannelCustomizer() {
    var stub =
        connect(
            "catalog",
            ChannelBuilderOptions.defaults()
                .withCustomizer((_, builder) -> builder.intercept(createInterceptor("eve"))));
    assertThat(stub.getProduct(createRequest("user")).getTagsList()).containsExactly("eve");
  }

  @Test
  void keepsInterceptorOfServerCustomizer() {
    try (var customized = startService(CustomizedApplication.class, "customized", "none")) {
      setTarget("customized", customized);
      var blocked = connectAsUser("customized", "blocked");
      assertThatThrownBy(() -> blocked.getProduct(createRequest("user")))
          .hasMessage("PERMISSION_DENIED");
      assertThat(connectAsUser("customized", "ann").getProduct(createRequest("user")).getTagsList())
          .containsExactly("ann");
    }
  }

  @Test
  void keepsCheckOfClientCertificate(@TempDir Path directory) throws Exception {
    TlsConfig files = DevelopmentCertificates.createFiles(directory, "shop", List.of("127.0.0.1"));
    try (var secured =
        startService(
            CatalogApplication.class,
            "secured",
            "none",
            "--spring.ssl.bundle.pem.shop.keystore.certificate=" + files.certificateFile(),
            "--spring.ssl.bundle.pem.shop.keystore.private-key=" + files.privateKeyFile(),
            "--spring.ssl.bundle.pem.shop.truststore.certificate="
                + files.trustedCertificatesFile(),
            "--spring.grpc.server.ssl.bundle=shop",
            "--spring.grpc.server.ssl.client-auth=require")) {
      setTarget("secured", secured);
      assertThatThrownBy(() -> connectAsUser("secured", "ann").getProduct(createRequest("user")))
          .hasMessageStartingWith("UNAVAILABLE");
      assertThat(secured.getBean(CatalogService.class).runCount).hasValue(0);
    }
  }

  private static void setTarget(String channelName, ConfigurableApplicationContext service) {
    front
        .getBean(GrpcClientProperties.class)
        .getChannel()
        .computeIfAbsent(channelName, _ -> new GrpcClientProperties.Channel())
        .setTarget(getTarget(service));
  }

  @Test
  @ExpectedToFail(
      value = "A server with a builder customizer caches nothing",
      withExceptions = AssertionError.class)
  void cachesServerWithCustomizer() {
    try (var customized = startService(CustomizedApplication.class, "customized", "none")) {
      assertSomeCallHits(
          customized.getBean(CatalogService.class).runCount,
          connect(getTarget(customized), ChannelBuilderOptions.defaults()));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A channel with a builder customizer caches nothing",
      withExceptions = AssertionError.class)
  void cachesChannelWithCustomizer() {
    var options =
        ChannelBuilderOptions.defaults().withCustomizer((_, builder) -> builder.userAgent("shop"));
    Channel cachingChannel = connect("catalog", ChannelBuilderOptions.defaults()).getChannel();

    assertThat(connect("catalog", options).getChannel()).hasSameClassAs(cachingChannel);
  }

  @Test
  @ExpectedToFail(
      value = "A gRPC method that uses a DataSource is not cached",
      withExceptions = AssertionError.class)
  void cachesMethodThatQueriesTrackedTable() throws Exception {
    try (var database = PostgresServer.start();
        Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE prices (id int PRIMARY KEY, cents int)");
      PostgresSchema.trackTable(connection, "prices", List.of("id"));
      try (var service =
          startService(
              SqlApplication.class, "sql", "none", "--database-url=" + database.getUrl())) {
        assertSomeCallHits(
            service.getBean(SqlService.class).runCount,
            connect(getTarget(service), ChannelBuilderOptions.defaults()));
      }
    }
  }

  private static void assertSomeCallHits(
      AtomicInteger runCount, CatalogGrpc.CatalogBlockingStub stub) {
    int callCount = 200;
    for (int index = 0; index < callCount; index++) {
      stub.getProduct(createRequest("repeated"));
    }
    assertThat(runCount).hasValueLessThan(callCount);
  }

  private static void waitForHit(
      AtomicInteger runCount, CatalogGrpc.CatalogBlockingStub stub, String id) {
    waitUntil(
        () -> {
          int previousCount = runCount.get();
          stub.getProduct(createRequest(id));
          return runCount.get() == previousCount;
        });
  }

  private static CatalogGrpc.CatalogBlockingStub connectAsUser(String name, String user) {
    return connect(
        name, ChannelBuilderOptions.defaults().withInterceptors(List.of(createInterceptor(user))));
  }

  private static ClientInterceptor createInterceptor(String user) {
    var headers = new Metadata();
    headers.put(USER_HEADER, user);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  private static CatalogGrpc.CatalogBlockingStub connect(
      String name, ChannelBuilderOptions options) {
    return CatalogGrpc.newBlockingStub(
        front.getBean(GrpcChannelFactory.class).createChannel(name, options));
  }

  private static ProductRequest createRequest(String id) {
    return ProductRequest.newBuilder().setId(id).build();
  }
}
