package dev.pulsecache.protocol.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.origin.HotKey;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatisticsTest {
  private static final byte[] PRICE_KEY = "price".getBytes(UTF_8);

  private final TestChain chain = new TestChain(TestChain.LARGE);

  /** Ten carts are few enough to be probed, and 2,000 get guards. */
  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "100, true", "2000, false"})
  void countsRunsAndInvalidatedResultsAtAllLevels(int cartCount, boolean isProbed) {
    chain.service.setRerunExecutor(rerun -> rerun.complete(Status.OK, new byte[] {2}));
    for (int index = 0; index < cartCount; index++) {
      // The page reads its cart twice, which would run the cart's handler twice.
      Outcome cart = chain.call("cart" + index, List.of("price"), new byte[] {1});
      ReadSet readSet = chain.gateway.newReadSet();
      readSet.add(cart);
      readSet.add(cart);
      var page =
          (CachedResponse)
              chain.gateway.save(
                  TestChain.createKey("page" + index), Status.OK, new byte[1], readSet);
      assertThat(page.getRunCount()).isEqualTo(3);
    }

    chain.origin.recordWrite(PRICE_KEY);
    chain.origin.beginWrite(
        List.of(PRICE_KEY), _ -> isProbed ? () -> new byte[] {2} : null, () -> {});
    chain.runUntilIdle();

    assertThat(chain.origin.listHotKeys(1)).map(HotKey::fanOut).containsExactly(2.0 * cartCount);
  }
}
