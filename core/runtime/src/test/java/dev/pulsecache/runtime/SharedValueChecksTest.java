package dev.pulsecache.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Hits share a decoded value only if its constructor and accessors pass the code checks. */
class SharedValueChecksTest {
  private static final String TEXT = "x".repeat(1000);

  @SuppressWarnings("NonFinalStaticField") // It is the untracked input.
  private static volatile boolean isOnSale;

  record Promotion(int percent) {
    Promotion {
      percent = percent < 0 && isOnSale ? 50 : percent;
    }
  }

  record Offer(int percent, String text) {
    @Override
    public int percent() {
      return percent > 0 && !isOnSale ? 0 : percent;
    }
  }

  record StoredOffer(int percent, String text) {}

  record StoredPromotion(int percent) {}

  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void runsConstructorThatReadsUntrackedInputForEveryHit() {
    var getPromotion = ReadEndpoint.of("leaf.get_promotion", Integer.class, Promotion.class);
    var getPercent = ReadEndpoint.of("front.get_percent", Integer.class, Integer.class);
    var checkOut = WriteEndpoint.of("front.check_out", Integer.class, Integer.class);
    cluster.checkHandlers();
    cluster.addRead(
        ReadEndpoint.of("leaf.get_promotion", Integer.class, StoredPromotion.class),
        (_, _) -> new StoredPromotion(-1));
    cluster.addRead(getPercent, (context, _) -> context.call(getPromotion, 0).percent());
    cluster.addWrite(checkOut, (context, _) -> context.call(getPromotion, 0).percent());
    cluster.start("front-0", "leaf-0");
    isOnSale = true;
    for (int index = 0; index < 3; index++) {
      assertThat(List.of(cluster.call(checkOut, 0), cluster.call(getPercent, 0))).containsOnly(50);
    }

    isOnSale = false;

    assertThat(List.of(cluster.call(getPercent, 0), cluster.call(checkOut, 0))).containsOnly(-1);
  }

  @Test
  void runsAccessorThatReadsUntrackedInputForEveryForwardedValue() {
    var getOffer = ReadEndpoint.of("leaf.get_offer", Integer.class, Offer.class);
    var forwardOffer = ReadEndpoint.of("front.get_offer", Integer.class, Offer.class);
    cluster.checkHandlers();
    cluster.addRead(
        ReadEndpoint.of("leaf.get_offer", Integer.class, StoredOffer.class),
        (_, _) -> new StoredOffer(50, TEXT));
    cluster.addRead(forwardOffer, (context, _) -> context.call(getOffer, 0));
    cluster.start("front-0", "leaf-0");
    isOnSale = true;
    assertThat(IntStream.range(0, 5).mapToObj(_ -> cluster.call(forwardOffer, 0).percent))
        .containsOnly(50);

    isOnSale = false;

    assertThat(cluster.call(forwardOffer, 0).percent).isZero();
  }

  @Test
  void sharesPlainValueBetweenWriteHandlers() {
    var getPromotion = ReadEndpoint.of("leaf.get_promotion", Integer.class, StoredPromotion.class);
    var checkOut = WriteEndpoint.of("front.check_out", Integer.class, Boolean.class);
    List<StoredPromotion> promotions = new CopyOnWriteArrayList<>();
    cluster.checkHandlers();
    cluster.addRead(getPromotion, (_, _) -> new StoredPromotion(1));
    cluster.addWrite(checkOut, (context, _) -> promotions.add(context.call(getPromotion, 0)));
    cluster.start("front-0", "leaf-0");

    TestCluster.waitUntil(
        () -> {
          cluster.call(checkOut, 0);
          cluster.call(checkOut, 0);
          return isSame(promotions.getLast(), promotions.get(promotions.size() - 2));
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(Object first, Object second) {
    return first == second;
  }
}
