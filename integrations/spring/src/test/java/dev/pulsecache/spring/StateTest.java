package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static dev.pulsecache.spring.TestServices.front;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.spring.node.EmbeddedNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.cloud.context.environment.EnvironmentManager;
import org.springframework.cloud.context.refresh.ContextRefresher;

@ExtendWith(TestServices.Extension.class)
class StateTest {
  @ParameterizedTest
  @ValueSource(strings = {"attribute", "bean", "argument", "thread-local", "buffer", "mdc"})
  void keepsStateThatAdviceReads(String kind) {
    for (int index = 0; index < 20; index++) {
      assertThat(sendGet(back, "/total/" + kind).getHeaders().get("Total")).containsExactly("5");
    }
    assertThat(readUncached("side_effect", back, "/total/" + kind)).isEqualTo("rows");
  }

  @Test
  void cachesMethodThatSetsMdcOnlyForLoggers() {
    assertThat(waitForHit(back, "/logged-rows")).isEqualTo("rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/rows/cacheable", "/rows/unlimited"})
  void consumesThreadLocalOnEveryRequest(String target) {
    assertThat(waitForHit(back, target)).isEqualTo("5");
    for (int index = 0; index < 20; index++) {
      sendGet(back, target, "Limit", "2");
    }
    for (int index = 0; index < 20; index++) {
      assertThat(getBody(back, "/rows")).isEqualTo("5");
    }
    assertThat(readUncached("side_effect", back, target, "Limit", "2")).isNotEmpty();
  }

  @Test
  void dropsResultsWhenConfigurationIsRefreshed() {
    String callTarget = "/call?url=http://back/discount/scope";
    assertThat(waitForHit(back, "/discount/scope")).isEqualTo("0");
    assertThat(waitForHit(back, "/discount/properties")).isEqualTo("0");
    back.getBean(EnvironmentManager.class).setProperty("test.discount", "10");
    assertThat(getBody(back, "/discount/properties")).isEqualTo("10");

    assertThat(waitForHit(back, "/discount/scope")).isEqualTo("0");
    assertThat(waitForHit(front, callTarget)).isEqualTo("0");
    back.getBean(ContextRefresher.class).refresh();
    assertThat(getBody(back, "/discount/scope")).isEqualTo("10");
    waitUntil(() -> getBody(front, callTarget).equals("10"));
  }

  @Test
  void returnsFromRefreshOnlyAfterCallersHaveDroppedResults() throws Exception {
    String target = "/call?url=http://back/discount/properties";
    String oldDiscount = waitForHit(front, target);
    var isStalled = new CountDownLatch(1);
    var resumption = new Semaphore(0);
    // The filter runs on the caller's event loop, and so delays the invalidation.
    var _ =
        front
            .getBean(EmbeddedNode.class)
            .serviceNode
            .clearCache(
                _ -> {
                  if (isStalled.getCount() > 0) {
                    isStalled.countDown();
                    resumption.acquireUninterruptibly();
                  }
                  return false;
                });
    isStalled.await();
    CompletableFuture.delayedExecutor(1500, TimeUnit.MILLISECONDS).execute(resumption::release);
    try {
      back.getBean(EnvironmentManager.class).setProperty("test.discount", "77");
      assertThat(getBody(front, target)).isEqualTo("77");
    } finally {
      back.getBean(EnvironmentManager.class).setProperty("test.discount", oldDiscount);
    }
  }
}
