package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import tools.jackson.databind.JsonNode;

/**
 * A local cluster of LedgerApplication under checked load. Each account has one writer, so a read
 * must return at least every count that was acknowledged or read before it started, and at most the
 * number of writes sent. Like a load balancer, the client sends a gateway no request from just
 * before its stop until it is ready again. It never retries.
 */
final class LedgerCluster implements AutoCloseable {
  private static final int ACCOUNT_COUNT = 8;
  private static final int READER_COUNT = 4;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Duration READ_INTERVAL = Duration.ofMillis(10);

  private record Gateway(String id, String url, ReadWriteLock rotation) {}

  private final PulseCli cli;
  private final List<JsonNode> processes = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private final List<Thread> clients = new ArrayList<>();
  private final AtomicLongArray sentCounts = new AtomicLongArray(ACCOUNT_COUNT);
  private final AtomicLongArray observedCounts = new AtomicLongArray(ACCOUNT_COUNT);
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder hitCount = new LongAdder();
  private volatile boolean isLoadStopped;

  LedgerCluster(PulseCli cli) {
    this.cli = cli;
  }

  /** Compiles the application against the release of the CLI, and starts the cluster and load. */
  void start(int shardCount) throws Exception {
    start(
        """
        services: {gateway: {entry: true, instances: 2}, ledger: {instances: 2}}
        store: {shards: %d}
        """
            .formatted(shardCount));
  }

  /** {@code topology} has the services and the store of the cluster file. */
  void start(String topology) throws Exception {
    Path directory = cli.workingDirectory();
    buildApplication(directory);
    Files.writeString(
        directory.resolve("cluster.yaml"),
        """
        name: ledger
        application: {class: LedgerApplication, classpath: [ledger.jar]}
        jvm_options: [-Xmx256m, '-XX:TieredStopAtLevel=1']
        """
            + topology);
    cli.getOutput("up", "--config", "cluster.yaml");
    processes.addAll(cli.getProcesses());
    for (JsonNode process : processes) {
      if (process.has("http_url")) {
        gateways.add(
            new Gateway(
                process.get("id").asString(),
                process.get("http_url").asString(),
                new ReentrantReadWriteLock()));
      }
    }
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      int account = index;
      startClient(WRITE_INTERVAL, () -> addEntry(account));
    }
    for (int index = 0; index < READER_COUNT; index++) {
      startClient(
          READ_INTERVAL, () -> checkCount(ThreadLocalRandom.current().nextInt(ACCOUNT_COUNT)));
    }
  }

  private void buildApplication(Path directory) throws Exception {
    String libraries = PulseCli.runScript(cli.checkout().resolve("bin/build-cli"));
    String apiJar;
    try (var jars = Files.newDirectoryStream(Path.of(libraries), "pulse-api-*.jar")) {
      apiJar = jars.iterator().next().toString();
    }
    String classes = directory.resolve("classes").toString();
    String source = "src/test/resources/LedgerApplication.java";
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-cp", apiJar, "-d", classes, source))
        .isZero();
    String jar = directory.resolve("ledger.jar").toString();
    assertThat(
            java.util.spi.ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "cf", jar, "-C", classes, "."))
        .isZero();
  }

  List<String> listIds() {
    return processes.stream().map(process -> process.get("id").asString()).toList();
  }

  /** Restarts the processes one at a time with {@code release}. No request may fail. */
  void restartProcesses(PulseCli release, List<String> ids) throws Exception {
    for (String id : ids) {
      List<Gateway> affected = gateways.stream().filter(gateway -> gateway.id.equals(id)).toList();
      affected.forEach(gateway -> gateway.rotation.writeLock().lock());
      try {
        release.getOutput("stop", id);
        release.getOutput("start", id);
      } finally {
        affected.forEach(gateway -> gateway.rotation.writeLock().unlock());
      }
      assertThat(failures).as("failures until the restart of %s by %s", id, release).isEmpty();
    }
  }

  /** Returns the lock whose holder keeps the clients away from a gateway. */
  Lock getRotationLock(String gatewayId) {
    return gateways.stream()
        .filter(gateway -> gateway.id.equals(gatewayId))
        .findAny()
        .orElseThrow()
        .rotation
        .writeLock();
  }

  /** Stops the load, and checks its responses and every row. */
  void verifyHistory() throws Exception {
    stopLoad();
    assertThat(failures).isEmpty();
    assertThat(hitCount.sum()).isPositive();
    long entryCount = 0;
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      checkCount(account);
      assertThat(
              sendRequest("GET", "list_entries", account, 0)
                  .get("entries")
                  .valueStream()
                  .map(entry -> entry.get("number").asLong()))
          .isNotEmpty()
          .isEqualTo(LongStream.rangeClosed(1, sentCounts.get(account)).boxed().toList());
      entryCount += sentCounts.get(account);
    }
    System.out.printf(
        "%d requests, %d hits, %d writes%n", requestCount.sum(), hitCount.sum(), entryCount);
  }

  private interface Request {
    void send() throws Exception;
  }

  private void startClient(Duration interval, Request request) {
    clients.add(
        Thread.startVirtualThread(
            () -> {
              try {
                while (!isLoadStopped) {
                  request.send();
                  Thread.sleep(interval);
                }
              } catch (Exception | AssertionError e) {
                failures.add(e.toString());
              }
            }));
  }

  private void addEntry(int account) throws Exception {
    long number = sentCounts.incrementAndGet(account);
    sendRequest("POST", "add_entry", account, number);
    observedCounts.accumulateAndGet(account, number, Math::max);
  }

  private void checkCount(int account) throws Exception {
    long minCount = observedCounts.get(account);
    long count = sendRequest("GET", "get_count", account, 0).asLong();
    assertThat(count)
        .as("count of account %d", account)
        .isBetween(minCount, sentCounts.get(account));
    observedCounts.accumulateAndGet(account, count, Math::max);
  }

  private JsonNode sendRequest(String method, String endpoint, int account, long number)
      throws Exception {
    Gateway gateway;
    do {
      gateway = gateways.get(ThreadLocalRandom.current().nextInt(gateways.size()));
    } while (!gateway.rotation.readLock().tryLock());
    try {
      String url =
          "%s/gateway/%s?account=%d&number=%d".formatted(gateway.url, endpoint, account, number);
      HttpResponse<String> response = PulseCli.sendRequest(method, url);
      assertThat(response.statusCode())
          .as("%s %s: %s", method, url, response.body())
          .isEqualTo(200);
      requestCount.increment();
      if (response.headers().firstValue("Cache-Status").orElse("").contains("hit")) {
        hitCount.increment();
      }
      return PulseCli.parseJson(response.body());
    } finally {
      gateway.rotation.readLock().unlock();
    }
  }

  private void stopLoad() throws InterruptedException {
    isLoadStopped = true;
    for (Thread client : clients) {
      client.join();
    }
  }

  @Override
  public void close() throws Exception {
    stopLoad();
    cli.runCommand("down");
  }
}
