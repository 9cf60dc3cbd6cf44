import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares the closed-loop throughput of two deployments, with and without the cache, in
 * alternating runs. Reads and writes choose among 10,000 products with a Zipf exponent of 0.99.
 *
 * <p>The arguments are the hosts without and with the cache. The environment may set {@code WORKLOADS} (a pattern of
 * names), {@code WARM_UP_S} and {@code DURATION_S}.
 */
final class Benchmark {
  private static final int PRODUCT_COUNT = 10_000;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final int CONNECTION_COUNT = 16;
  private static final int RUN_COUNT = 3;
  private static final int SLICE_S = 2;
  private static final int STOREFRONT_PORT = 8080;
  private static final int CATALOG_PORT = 8082;
  private static final int CATALOG_ADMIN_PORT = 9002;

  /**
   * A cold workload reads each product in turn, and empties the cache before each pass. The starter
   * then tracks few of the misses.
   */
  private record Workload(String name, String readPath, int readPercent, boolean isCold) {
    Workload(String name, String readPath, int readPercent) {
      this(name, readPath, readPercent, false);
    }

    boolean isChain() {
      return readPath.equals("/offers/");
    }
  }

  private static final List<Workload> WORKLOADS =
      List.of(
          new Workload("no annotation", "/uncached-products/", 100),
          new Workload("misses only", "/products/", 100, true),
          new Workload("writes only", "/products/", 0),
          new Workload("50% reads", "/products/", 50),
          new Workload("70% reads", "/products/", 70),
          new Workload("85% reads", "/products/", 85),
          new Workload("95% reads", "/products/", 95),
          new Workload("100% reads", "/products/", 100),
          new Workload("chain, 85%", "/offers/", 85));

  /** {@code cpuNs} is by role, as {@link CpuMeter} lists it. */
  private record Result(long elapsedNs, long requestCount, long readCount, long hitCount, List<Long> cpuNs) {
    Result addResult(Result other) {
      return new Result(
          elapsedNs + other.elapsedNs,
          requestCount + other.requestCount,
          readCount + other.readCount,
          hitCount + other.hitCount,
          IntStream.range(0, cpuNs.size()).mapToObj(index -> cpuNs.get(index) + other.cpuNs.get(index)).toList());
    }

    double getRate() {
      return requestCount * 1e9 / elapsedNs;
    }

    String formatCpuPerRequest() {
      return cpuNs.stream().map(ns -> "%,.0f".formatted(ns / 1e3 / requestCount)).collect(Collectors.joining(" + "));
    }
  }

  private final double[] cumulativeWeights =
      IntStream.rangeClosed(1, PRODUCT_COUNT).mapToDouble(id -> Math.pow(id, -ZIPF_EXPONENT)).toArray();
  private final AtomicInteger nextCents = new AtomicInteger(2000);
  private String baselineHost;

  void main(String[] hosts) throws Exception {
    baselineHost = hosts[0];
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    Pattern names = Pattern.compile(System.getenv().getOrDefault("WORKLOADS", ""));
    int warmUpS = Integer.parseInt(System.getenv().getOrDefault("WARM_UP_S", "15"));
    int durationS = Integer.parseInt(System.getenv().getOrDefault("DURATION_S", "10"));
    List<Workload> workloads =
        WORKLOADS.stream().filter(workload -> names.matcher(workload.name).find()).toList();
    for (Workload workload : workloads) {
      for (String host : hosts) { // No other workload warms up the chain's two further JVMs.
        runWorkload(workload, host, workload.isChain() ? 10 * warmUpS : warmUpS);
      }
    }
    System.out.println("CPU is in microseconds per request: services + PostgreSQL + store + this client.");
    System.out.println("| Workload | No cache, requests/s | Pulse Cache | Hits | Ratio of each run"
        + " | CPU without the cache | CPU with it |");
    System.out.println("|---|--:|--:|--:|--:|--:|--:|");
    for (Workload workload : workloads) {
      List<Result> baseline = new ArrayList<>();
      List<Result> cached = new ArrayList<>();
      runWorkload(workload, hosts[0], SLICE_S);
      runWorkload(workload, hosts[1], 2 * warmUpS); // Replaces the last workload's cache contents.
      for (int run = 0; run < RUN_COUNT; run++) {
        List<Result> baselineSlices = new ArrayList<>();
        List<Result> cachedSlices = new ArrayList<>();
        // The speed of a virtual machine varies within seconds, so each run alternates too.
        for (int elapsedS = 0; elapsedS < durationS; elapsedS += SLICE_S) {
          baselineSlices.add(runWorkload(workload, hosts[0], SLICE_S));
          cachedSlices.add(runWorkload(workload, hosts[1], SLICE_S));
        }
        baseline.add(baselineSlices.stream().reduce(Result::addResult).orElseThrow());
        cached.add(cachedSlices.stream().reduce(Result::addResult).orElseThrow());
      }
      printRow(workload, baseline, cached);
    }
  }

  private static void printRow(Workload workload, List<Result> baseline, List<Result> cached) {
    System.out.printf(
        "| %s | %,.0f | %,.0f | %.0f%% | %s | %s | %s |%n",
        workload.name,
        getMedian(baseline).getRate(),
        getMedian(cached).getRate(),
        100.0 * getMedian(cached).hitCount / Math.max(1, getMedian(cached).readCount),
        IntStream.range(0, RUN_COUNT)
            .mapToObj(run -> "%.2f".formatted(cached.get(run).getRate() / baseline.get(run).getRate()))
            .collect(Collectors.joining(", ")),
        getMedian(baseline).formatCpuPerRequest(),
        getMedian(cached).formatCpuPerRequest());
  }

  private static Result getMedian(List<Result> results) {
    return results.stream().sorted(Comparator.comparing(Result::getRate)).toList().get(RUN_COUNT / 2);
  }

  private Result runWorkload(Workload workload, String host, int durationS) throws Exception {
    var writeCount = new LongAdder();
    var hitCount = new LongAdder();
    var readCount = new AtomicInteger();
    var cpuMeter = new CpuMeter();
    long startNs = System.nanoTime();
    Callable<Void> sendRequests =
        () -> {
          try (var connection =
              new LoadConnection(host, workload.isChain() ? STOREFRONT_PORT : CATALOG_PORT)) {
            while (System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(durationS)) {
              if (ThreadLocalRandom.current().nextInt(100) >= workload.readPercent) {
                writePrice(connection, workload, chooseId());
                writeCount.increment();
                continue;
              }
              int index = readCount.getAndIncrement() % PRODUCT_COUNT;
              if (workload.isCold && index == 0) {
                setMode(host, "OFF"); // Drops the service's grants as well as its results.
                setMode(host, "ON");
              }
              hitCount.add(readProduct(connection, workload, workload.isCold ? index + 1 : chooseId()) ? 1 : 0);
            }
          }
          return null;
        };
    try (var executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      for (Future<Void> task : executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, sendRequests))) {
        task.get();
      }
    }
    return new Result(
        System.nanoTime() - startNs,
        readCount.get() + writeCount.sum(),
        readCount.get(),
        hitCount.sum(),
        cpuMeter.listUsedNs());
  }

  private int chooseId() {
    double weight = ThreadLocalRandom.current().nextDouble(cumulativeWeights[PRODUCT_COUNT - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? -index : index + 1;
  }

  private void writePrice(LoadConnection connection, Workload workload, int id) throws IOException {
    String path = workload.isChain() ? "/offers/" + id + "/price" : "/products/" + id;
    connection.sendRequest("PUT", path + "?cents=" + nextCents.incrementAndGet(), "");
  }

  /** Returns whether the response was a hit. */
  private static boolean readProduct(LoadConnection connection, Workload workload, int id)
      throws IOException {
    LoadConnection.Response response = connection.sendRequest("GET", workload.readPath + id, "");
    if (!response.body().contains("\"Product " + id + "\"")) {
      throw new IOException("expected product " + id + ", found " + response.body());
    }
    return response.isHit();
  }

  private void setMode(String host, String mode) throws IOException {
    if (!host.equals(baselineHost)) {
      try (var admin = new LoadConnection(host, CATALOG_ADMIN_PORT)) {
        admin.sendRequest("POST", "/cache/modes", "{\"target\": \"catalog\", \"mode\": \"" + mode + "\"}");
      }
    }
  }
}
