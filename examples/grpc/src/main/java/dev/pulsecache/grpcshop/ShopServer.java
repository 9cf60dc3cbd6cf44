package dev.pulsecache.grpcshop;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.postgres.PostgresTracker;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Locale;

/**
 * Runs the service that its argument names. {@code SERVICE_PORT} in the environment is the port of
 * each service on 127.0.0.1, and {@code PLAIN_GRPC} leaves servers and channels without the cache.
 */
public final class ShopServer {
  private static final boolean IS_PLAIN = System.getenv("PLAIN_GRPC") != null;

  private ShopServer() {}

  public static void main(String[] arguments) throws IOException {
    String name = arguments[0];
    PulseGrpc pulse = PulseGrpc.start(ShopServer.class, Path.of("cluster.yaml"), name + "-0");
    BindableService service =
        switch (name) {
          case "offers" ->
              new OffersService(connect(pulse, "pricing"), connect(pulse, "promotions"));
          case "promotions" ->
              new PromotionsService(pulse, connectToDatabase(), connect(pulse, "catalog"));
          default -> new CatalogService(pulse);
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), getPort(name));
    ServerBuilder<?> builder =
        IS_PLAIN
            ? NettyServerBuilder.forAddress(address)
            : pulse.newServerBuilder(address, InsecureServerCredentials.create());
    Server server = builder.addService(service).build().start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  server.shutdown();
                  pulse.close();
                }));
    System.out.println("Started " + name);
    pulse.getTermination().whenComplete((_, _) -> Runtime.getRuntime().halt(1)).join();
  }

  private static Channel connect(PulseGrpc pulse, String service) {
    String target = "127.0.0.1:" + getPort(service);
    var credentials = InsecureChannelCredentials.create();
    ManagedChannelBuilder<?> builder =
        IS_PLAIN
            ? Grpc.newChannelBuilder(target, credentials)
            : pulse.newChannelBuilder(service, target, credentials);
    return builder.build();
  }

  private static int getPort(String service) {
    return Integer.parseInt(
        requireNonNull(System.getenv(service.toUpperCase(Locale.ROOT) + "_PORT")));
  }

  private static PostgresTracker connectToDatabase() {
    var dataSource = new HikariDataSource();
    dataSource.setJdbcUrl(System.getenv("DATABASE_URL"));
    return new PostgresTracker(dataSource);
  }
}
