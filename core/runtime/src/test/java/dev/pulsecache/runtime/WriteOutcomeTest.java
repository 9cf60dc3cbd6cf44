package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ForbiddenException;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.PulseConstant;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteOutcomeTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger writtenSum = new AtomicInteger();

  /** The service {@code middle} is listed but down. The leaf rejects negative values. */
  private void startCluster(Handler<WriteContext, Integer, Integer> front) {
    cluster.addWrite(FRONT_WRITE, front);
    cluster.addWrite(
        LEAF_WRITE,
        (_, value) -> {
          if (value < 0) {
            throw new RejectedException("negative value");
          }
          return writtenSum.addAndGet(value);
        });
    cluster.addInstances("middle-0");
    cluster.start("front-0", "leaf-0");
  }

  @Test
  void failureBeforeAnyWriteHasNoEffect() {
    startCluster((context, value) -> context.call(MIDDLE, value) + context.call(LEAF_WRITE, value));

    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.UNAVAILABLE);
    assertThat(writtenSum).hasValue(0);
  }

  @Test
  void failureAfterWriteIsPartial() {
    startCluster((context, value) -> context.call(LEAF_WRITE, value) + context.call(MIDDLE, value));

    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void failureAfterUseOfOutsideSystemIsPartial() {
    startCluster(
        (context, value) -> {
          context.markUncacheable();
          return context.call(MIDDLE, value);
        });

    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void failureAfterUndeclaredUseOfOutsideSystemIsPartial(@TempDir Path directory) {
    String file = directory.resolve("payments").toString();
    cluster.checkHandlers();
    startCluster(
        (context, value) -> {
          long timeMs = Instant.now().toEpochMilli() + System.currentTimeMillis();
          String payment = UUID.randomUUID() + " " + timeMs + ThreadLocalRandom.current().nextInt();
          payment +=
              new Random().nextInt(2)
                  + " "
                  + new SecureRandom().nextInt(2)
                  + Clock.systemUTC().millis();
          if (value > 0) {
            Files.writeString(Path.of(file), payment);
          }
          return context.call(MIDDLE, value);
        });

    for (int count = 0; count < 3; count++) {
      assertThat(cluster.getStatus(FRONT_WRITE, 0)).isEqualTo(Status.UNAVAILABLE);
      assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.OUTCOME_UNKNOWN);
    }
  }

  @PulseConstant private static final StringBuilder PAYMENTS = new StringBuilder();

  @Test
  void failureAfterUseOfDeclaredObjectIsPartial() {
    cluster.checkHandlers();
    startCluster(
        (context, value) -> {
          PAYMENTS.append(value.intValue());
          return context.call(MIDDLE, value);
        });

    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"false, OUTCOME_UNKNOWN", "true, UNAVAILABLE"})
  void onlyEffectFreeDeclarationCoversCallOfWrite(
      boolean isEffectFree, Status expectedStatus, @TempDir Path directory) {
    String file = directory.resolve("payments").toString();
    cluster.checkHandlers("java.nio.file.**");
    if (isEffectFree) {
      cluster.addApplication(registry -> registry.addEffectFreeCalls("java.nio.file.**"));
    }
    startCluster(
        (context, value) -> {
          Files.writeString(Path.of(file), "payment");
          return context.call(MIDDLE, value);
        });

    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(expectedStatus);
  }

  private static final class Order {
    static final Order SHARED = new Order();
    static int lastAmount;
    static final AtomicInteger STOCK = new AtomicInteger();
    @PulseConstant static final int[] LIMITS = {0};
    int amount;

    Order() {
      amount = 1;
    }

    Order(Order previous) {
      previous.amount = 0;
    }
  }

  public static final class Payment {
    public int cents;
  }

  @Test
  void fieldsOfTheRequestAreNotShared() {
    var pay = WriteEndpoint.of("front.pay", Payment.class, Integer.class);
    cluster.checkHandlers();
    cluster.addWrite(pay, (context, payment) -> context.call(MIDDLE, payment.cents++));
    startCluster((_, value) -> value);

    assertThat(cluster.getStatus(pay, new Payment())).isEqualTo(Status.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "0, UNAVAILABLE",
    "1, OUTCOME_UNKNOWN",
    "2, OUTCOME_UNKNOWN",
    "3, OUTCOME_UNKNOWN",
    "4, OUTCOME_UNKNOWN",
    "5, OUTCOME_UNKNOWN"
  })
  void failureAfterAssignmentToSharedFieldIsPartial(int target, Status expectedStatus) {
    cluster.checkHandlers();
    startCluster(
        (context, value) -> {
          switch (value) {
            case 0 -> new Order().amount = value;
            case 1 -> Order.SHARED.amount = value;
            case 2 -> new Order(Order.SHARED).amount = value;
            case 3 -> Order.STOCK.decrementAndGet();
            case 4 -> Order.LIMITS[0] = value;
            default -> Order.lastAmount = value;
          }
          return context.call(MIDDLE, value);
        });

    assertThat(cluster.getStatus(FRONT_WRITE, target)).isEqualTo(expectedStatus);
  }

  @Test
  void responseWaitsForUnjoinedWriteAndReportsItsFailure() {
    startCluster(
        (context, value) -> {
          var _ = context.callAsync(LEAF_WRITE, value);
          return 0;
        });

    assertThat(cluster.getStatus(FRONT_WRITE, 3)).isEqualTo(Status.OK);
    assertThat(writtenSum).hasValue(3);
    assertThat(cluster.getStatus(FRONT_WRITE, -1)).isEqualTo(Status.REJECTED);
  }

  @Test
  void resendsWriteThatNeverLeft() {
    cluster.addInstances("leaf-1", "leaf-2");
    startCluster(
        (context, count) ->
            context.callAll(LEAF_WRITE, IntStream.rangeClosed(1, count).boxed().toList()).size());

    assertThat(cluster.call(FRONT_WRITE, 20)).isEqualTo(20);
    assertThat(writtenSum).hasValue(210);
  }

  @Test
  void doesNotResendWriteThatMayHaveRun() {
    startCluster((context, value) -> context.call(LEAF_WRITE, value));
    cluster.start("leaf-1");
    cluster.call(FRONT_WRITE, 1);
    Runnable resume =
        cluster.pause(cluster.getRunCount("leaf-0", LEAF_WRITE) == 1 ? "leaf-0" : "leaf-1");

    Outcome outcome = cluster.invoke(FRONT_WRITE, 1, Duration.ofSeconds(1)).join();

    assertThat(outcome.status()).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(writtenSum).hasValue(1);
    resume.run();
  }

  @Test
  void readHandlerCannotWrite() {
    var indirectWrite = ReadEndpoint.of(LEAF_WRITE.getName(), Integer.class, Integer.class);
    cluster.addRead(
        FRONT,
        (context, value) ->
            value == 1
                ? ((WriteContext) context).call(LEAF_WRITE, value)
                : context.call(indirectWrite, value));
    startCluster((_, value) -> value);

    assertThat(cluster.getStatus(FRONT, 1)).isEqualTo(Status.FAILED);
    assertThat(cluster.getStatus(FRONT, 2)).isEqualTo(Status.FAILED);
    assertThat(writtenSum).hasValue(0);
  }

  @Test
  void refusalDoesNotHideFaultOfUnjoinedWrite() {
    startCluster(
        (context, value) -> {
          var _ = context.callAsync(value == 0 ? TestEndpoints.MIDDLE_WRITE : LEAF_WRITE, value);
          throw new ForbiddenException("wrong pin");
        });

    assertThat(cluster.getStatus(FRONT_WRITE, 0)).isEqualTo(Status.UNAVAILABLE);
    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.FORBIDDEN);
    assertThat(cluster.getStatus(FRONT_WRITE, -1)).isEqualTo(Status.FORBIDDEN);
  }

  @Test
  void joinAllPrefersFaultToEarlierRefusal() {
    startCluster(
        (context, value) ->
            context
                .joinAll(
                    List.of(
                        context.callAsync(LEAF_WRITE, -1),
                        context.callAsync(TestEndpoints.MIDDLE_WRITE, value)))
                .size());

    assertThat(cluster.getStatus(FRONT_WRITE, 1)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void refusalOfDeferredWriteDoesNotHideFaultOfAnother() {
    startCluster(
        (context, value) -> {
          for (var endpoint : List.of(LEAF_WRITE, TestEndpoints.MIDDLE_WRITE)) {
            ((HandlerContext) context)
                .getScope()
                .getEffects()
                .addDeferredCall(() -> context.call(endpoint, value));
          }
          return 0;
        });

    assertThat(cluster.getStatus(FRONT_WRITE, -1)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }
}
