package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import dev.pulsecache.runtime.Meters;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.interactions.PointerInput;

/** Checks the page's layout and input handling, over meters that the tests define. */
class DashboardPageTest extends BrowserTestBase {
  @AutoClose private final StubCluster cluster = new StubCluster();

  DashboardPageTest() throws IOException {}

  @Test
  void drawsLayersWithoutOverlapAndHighlightsSelection() throws IOException {
    // Service i calls services 2i and 2i + 1; the last one closes a cycle.
    for (int index = 1; index <= 45; index++) {
      Meters meters = cluster.addService("s" + index);
      addCalls(meters, "s" + (index == 45 ? 22 : 2 * index) + ".get");
      addCalls(meters, "s" + (2 * index + 1) + ".get");
    }
    browser.get(cluster.getUrl());

    waitUntil(() -> assertThat(browser.findElements(By.className("edge"))).hasSize(45));
    assertThat(
            browser.executeScript(
                """
                const boxes = [...document.querySelectorAll('.node rect')].map(node => node.getBoundingClientRect());
                const overlaps = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
                return boxes.filter(a => boxes.filter(b => overlaps(a, b)).length === 1).length;
                """))
        .isEqualTo(45L);

    waitUntil(() -> browser.findElement(By.cssSelector(".node[data-name=s2]")).click());
    waitUntil(() -> assertThat(browser.findElements(By.className("highlighted"))).hasSize(3));
    waitUntil(
        () ->
            assertThat(getText("edges"))
                .contains("s1 → s2", "s2 → s5", "100%")
                .doesNotContain("s3"));

    new Actions(browser).sendKeys(Keys.ESCAPE).perform();
    assertThat(browser.findElements(By.className("highlighted"))).isEmpty();

    browser.executeScript("document.querySelector('.node[data-name=s3]').focus()");
    Object scrollOffset = browser.executeScript("return scrollY");
    new Actions(browser).sendKeys(Keys.SPACE).perform();
    assertThat(browser.findElements(By.cssSelector("[data-name=s3][aria-pressed=true]")))
        .hasSize(1);
    assertThat(browser.executeScript("return scrollY")).isEqualTo(scrollOffset);

    setViewportWidth(390);
    assertThat(
            browser.executeScript(
                """
                return [document.documentElement, ...document.querySelectorAll('.scroll')]
                  .every(element => element.scrollWidth <= element.clientWidth);
                """))
        .isEqualTo(true);
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  @Test
  void countsTheServerErrorsOfAnHttpApplication() throws IOException {
    Meters shop = cluster.addService("shop");
    shop.addGauge("endpoint.mode", () -> 1, "endpoint", "shop.http_read", "mode", "on");
    shop.addCounter(
        "request.application.errors", System::currentTimeMillis, "endpoint", "shop.http_read");
    browser.get(cluster.getUrl());

    waitUntil(() -> assertThat(getText("endpoints")).contains("5xx application"));
    waitUntil(() -> assertThat(getText("alerts")).contains("shop.http_read"));
  }

  @Test
  void showsALostZoneAndTheRequestsThatStallInAnother() throws IOException {
    cluster.addGateway("east").addGauge("stalled.handlers", () -> 17);
    cluster.addGateway("west");
    cluster.stopProcess("gateway-west");
    browser.get(cluster.getUrl());

    waitUntil(() -> assertThat(getText("totals").lines()).containsSequence("Stalled", "≥ 17"));
    waitUntil(() -> assertThat(getText("alerts")).containsPattern("Zone unreachable since .*west"));
    waitUntil(
        () -> assertThat(getCells("zones", "east")).startsWith("east", "1", "0").contains("17"));
    waitUntil(() -> assertThat(getCells("zones", "west")).startsWith("west", "1", "1"));
  }

  @Test
  void showsNoStallOrErrorCountOfZeroWhileAZoneIsLost() throws IOException {
    cluster
        .addGateway("east")
        .addCounter("request.hits", System::currentTimeMillis, "endpoint", "gateway.get");
    cluster.addGateway("west");
    cluster.stopProcess("gateway-west");
    browser.get(cluster.getUrl());

    waitUntil(
        () -> {
          assertThat(getText("totals")).contains("Stalled\nUnknown", "Errors\nUnknown");
          assertThat(getText("charts")).contains("all ≥ ", "errors –");
          assertThat(getCells("zones", "west")).endsWith("–", "–", "–", "–", "–");
        });
    assertThat(
            browser.executeScript(
                """
                const countPoints = color => document.querySelector(`.line.${color}`).getAttribute('d').split('h0').length;
                return countPoints('error') < countPoints('medium');
                """))
        .as("the line of errors has a gap where that of requests has a lower bound")
        .isEqualTo(true);
  }

  @Test
  void showsADrainAndAWarmUpAsNoFaultsAtEveryWidth() throws IOException {
    Map<String, String> gaugesByZone = Map.of("east", "drained", "west", "gateway.warming.up");
    for (var entry : gaugesByZone.entrySet()) {
      cluster.addGateway(entry.getKey(), /* isReady= */ false).addGauge(entry.getValue(), () -> 1);
    }
    browser.get(cluster.getUrl());

    waitUntil(
        () -> {
          assertThat(getText("alerts"))
              .containsPattern("Draining or drained since \\S+ gateway-east")
              .containsPattern("Warming up since \\S+ gateway-west")
              .doesNotContain("Not ready");
          assertThat(getCells("zones", "east")).startsWith("east", "1", "0", "0", "1");
        });
    try {
      for (int widthPx : new int[] {390, 700, 901}) {
        setViewportWidth(widthPx);
        assertThat(
                browser.executeScript(
                    """
                    const range = document.createRange();
                    range.selectNodeContents(document.querySelector('#zones td'));
                    return range.getClientRects().length;
                    """))
            .as("lines of a zone's name at %d px", widthPx)
            .isEqualTo(1L);
      }
    } finally {
      browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void warnsBeforeTheTimeoutOfARequestThatTheDashboardDoesNotAnswer() throws Exception {
    cluster.addService("gateway");
    browser.get(cluster.getUrl());
    waitUntil(() -> assertThat(getText("summary")).contains("shop"));
    // Without the request's timeout, only the earlier warning can appear.
    browser.executeScript("AbortSignal.timeout = () => new AbortController().signal");

    assertThat(cluster.pollLock.tryLock(1, TimeUnit.MINUTES)).isTrue();
    try {
      waitUntil(() -> assertThat(getText("alerts")).contains("this page is stale"));
    } finally {
      cluster.pollLock.unlock();
    }
    waitUntil(() -> assertThat(getText("alerts")).doesNotContain("this page is stale"));
  }

  @Test
  void keepsAClickAndATextSelectionAcrossUpdates() throws IOException {
    Meters gateway = cluster.addService("gateway");
    addCalls(gateway, "prices.get_price");
    // A rate that differs in every poll.
    var scrapeCount = new AtomicLong();
    gateway.addCounter(
        "call.misses",
        () -> 100L << scrapeCount.incrementAndGet(),
        "endpoint",
        "prices.get_price",
        "status",
        "ok");
    cluster.addService("prices");
    browser.get(cluster.getUrl());
    waitUntil(() -> assertThat(getText("edges")).contains("gateway → prices"));

    browser.executeScript(
        "getSelection().selectAllChildren(document.querySelector('#edges tbody'))");
    Object selectedText = browser.executeScript("return getSelection().toString()");
    String endpoints = getText("endpoints");
    waitUntil(() -> assertThat(getText("endpoints")).isNotEqualTo(endpoints));
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo(selectedText);

    WebElement node = browser.findElement(By.cssSelector(".node[data-name=prices]"));
    new Actions(browser).clickAndHold(node).pause(Duration.ofMillis(2500)).release().perform();
    assertThat(node.getDomAttribute("aria-pressed")).isEqualTo("true");
  }

  @Test
  void showsAnUnreachableGatewayWhileTextIsSelected() throws IOException {
    Meters gateway = cluster.addService("gateway");
    addCalls(gateway, "prices.get_price");
    gateway.addGauge("endpoint.mode", () -> 1, "endpoint", "gateway.get", "mode", "on");
    cluster.addService("prices");
    browser.get(cluster.getUrl());
    waitUntil(() -> assertThat(getText("totals")).contains("Errors\n0/s"));
    browser.executeScript("getSelection().selectAllChildren(document.body)");

    cluster.stopProcess("gateway-0");

    waitUntil(() -> assertThat(getText("alerts")).contains("Unreachable", "Updates are paused"));
    browser.executeScript("getSelection().removeAllRanges()");
    waitUntil(() -> assertThat(getText("totals")).contains("Requests\nUnknown", "Errors\nUnknown"));
    assertThat(getText("charts")).contains("errors –");
    assertThat(getText("alerts")).doesNotContain("Updates are paused");
    assertThat(getText("endpoints")).doesNotContainPattern("gateway.get.* 0");
  }

  @Test
  void keepsTheFocusAndTheFilterAndFollowsTouchAndArrowKeys() throws IOException {
    Meters gateway = cluster.addService("gateway");
    addCalls(gateway, "cart.get");
    var isFailing = new AtomicBoolean();
    gateway.addCounter(
        "call.misses",
        () -> isFailing.get() ? System.currentTimeMillis() : 0,
        "endpoint",
        "prices.get",
        "status",
        "failed");
    cluster.addService("cart");
    cluster.addService("prices");
    browser.get(cluster.getUrl());
    waitUntil(() -> browser.executeScript("document.querySelector('#endpoints button').focus()"));

    isFailing.set(true);
    waitUntil(() -> assertThat(getText("endpoints")).containsSubsequence("prices.get", "cart.get"));
    assertThat(browser.switchTo().activeElement().getText()).isEqualTo("cart.get");
    new Actions(browser).sendKeys(Keys.ENTER).perform();
    assertThat(getText("endpoints")).doesNotContain("prices.get");
    assertThat(browser.switchTo().activeElement().getText()).isEqualTo("cart.get");

    browser.navigate().refresh();
    waitUntil(
        () -> assertThat(getText("endpoints")).contains("cart.get").doesNotContain("prices.get"));

    new Actions(browser)
        .setActivePointer(PointerInput.Kind.TOUCH, "finger")
        .click(browser.findElement(By.cssSelector(".plot svg")))
        .perform();
    assertThat(getText("charts")).containsPattern("at \\d");
    browser.executeScript(
        "document.querySelector('#charts').focus(); document.activeElement.blur()");
    assertThat(getText("charts")).doesNotContainPattern("at \\d");
    browser.findElement(By.id("charts")).sendKeys(Keys.ARROW_LEFT);
    assertThat(getText("charts")).containsPattern("at \\d");
  }

  @Test
  void showsKeyAsText() throws IOException {
    String key = "carts[</script><img src=x onerror=alert(1)> &amp; é]";
    cluster.addReplica(new HotKeyReport(key, 12, 3));
    browser.get(cluster.getUrl());

    waitUntil(() -> assertThat(getText("hot-keys")).contains(key + " 12 3"));
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
  }

  @Test
  void showsMemoryAndFailures() throws IOException {
    Meters prices = cluster.addService("prices");
    prices.addGauge("audit.failed", () -> 1, "endpoint", "prices.get_price");
    prices.addGauge("result.bytes", () -> 16 << 20);
    prices.addGauge("result.budget.bytes", () -> 64 << 20);
    addCalls(cluster.addService("gateway"), "prices.get_price");
    cluster.addService("cart").addGauge("late.links", () -> 2);
    browser.get(cluster.getUrl());

    waitUntil(() -> assertThat(getText("totals")).contains("16 MiB"));
    waitUntil(() -> assertThat(getText("services")).contains("25%"));
    waitUntil(() -> assertThat(getText("edges")).contains("gateway → prices"));

    cluster.stopProcess("gateway-0");

    waitUntil(
        () ->
            assertThat(getText("alerts"))
                .containsPattern("Unreachable since \\S+ gateway-0")
                .contains("prices.get_price", "cart"));
    // A late lease is the fault of a callee.
    assertThat(browser.findElements(By.className("failed")))
        .map(node -> node.getDomAttribute("data-name"))
        .containsExactly("gateway", "prices");
    assertThat(getText("edges")).contains("gateway → prices");
  }

  private static void setViewportWidth(int widthPx) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", widthPx, "height", 800, "deviceScaleFactor", 1, "mobile", false));
  }

  private static void addCalls(Meters meters, String endpoint) {
    LongSupplier hitCount = System::currentTimeMillis;
    meters.addCounter("call.hits", hitCount, "endpoint", endpoint);
  }
}
