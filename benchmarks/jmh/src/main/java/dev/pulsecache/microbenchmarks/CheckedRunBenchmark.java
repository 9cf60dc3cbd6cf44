package dev.pulsecache.microbenchmarks;

import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import dev.pulsecache.microbenchmarks.checked.BasketPricing;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Compares a handler's run with and without the hooks of the determinism checks. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "-XX:+EnableDynamicAgentLoading")
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls the set-up method.
public class CheckedRunBenchmark {
  @Param({"false", "true"})
  public boolean isInstrumented;

  @Param({"20", "500"})
  public int lineCount;

  private CodePolicy policy;
  private BasketPricing handler;

  @Setup
  public void createHandler() {
    if (isInstrumented) {
      ApplicationCode.addPackage(BasketPricing.class.getPackageName());
    }
    var trustedCalls =
        TrustedCalls.parse(Profile.JAVA_HANDLER, List.of(BasketPricing.TRUSTED_CALL));
    policy = new CodePolicy(Profile.JAVA_HANDLER, trustedCalls);
    handler = new BasketPricing();
  }

  @Benchmark
  public long runHandler() {
    var run =
        new CheckedRun(
            policy,
            violation -> {
              throw new IllegalStateException(violation.message());
            });
    try (var _ = run.enter()) {
      return handler.computeTotalCents(lineCount);
    }
  }
}
