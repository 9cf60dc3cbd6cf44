package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import dev.pulsecache.runtime.Meters;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Drives the page in headless Chromium. */
class DashboardPageTest {
  @AutoClose("quit")
  private static ChromeDriver browser;

  @AutoClose private final StubCluster cluster = new StubCluster();

  DashboardPageTest() throws IOException {}

  @BeforeAll
  static void startBrowser() {
    var options = new ChromeOptions().setBinary(findProgram("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--window-size=1500,1100");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium's sandbox does not start as root.
    }
    var service =
        new ChromeDriverService.Builder().usingDriverExecutable(findProgram("chromedriver"));
    browser = new ChromeDriver(service.build(), options);
  }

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

    waitUntil(() -> browser.findElement(By.cssSelector("[data-name=s2]")).click());
    waitUntil(() -> assertThat(browser.findElements(By.className("highlighted"))).hasSize(3));
    waitUntil(
        () ->
            assertThat(getText("edges"))
                .contains("s1 → s2", "s2 → s5", "100%")
                .doesNotContain("s3"));

    new Actions(browser).sendKeys(Keys.ESCAPE).perform();
    assertThat(browser.findElements(By.className("highlighted"))).isEmpty();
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
    prices.addGauge("downstream.links", () -> 5);
    prices.addGauge("late.links", () -> 2);
    prices.addGauge("result.bytes", () -> 16 << 20);
    prices.addGauge("result.budget.bytes", () -> 64 << 20);
    addCalls(cluster.addService("gateway"), "prices.get_price");
    browser.get(cluster.getUrl());

    waitUntil(() -> assertThat(getText("totals")).contains("2 of 5", "16 MiB", "of 64 MiB"));
    waitUntil(() -> assertThat(getText("services")).contains("25%"));
    waitUntil(() -> assertThat(getText("edges")).contains("gateway → prices"));

    cluster.stopProcess("gateway-0");

    waitUntil(
        () ->
            assertThat(getText("alerts"))
                .contains("Unreachable: gateway-0", "prices.get_price", "overdue: prices"));
    assertThat(getText("edges")).contains("gateway → prices");
  }

  private static void addCalls(Meters meters, String endpoint) {
    LongSupplier hitCount = System::currentTimeMillis;
    meters.addCounter("call.hits", hitCount, "endpoint", endpoint);
  }

  private static String getText(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  private static void waitUntil(Runnable assertion) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(StaleElementReferenceException.class)
        .untilAsserted(assertion::run);
  }

  /** Skips the tests if the program is not in {@code PATH}, except in CI. */
  private static File findProgram(String name) {
    Optional<File> program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    String message = "Browser tests need " + name + " in PATH (apt-get install chromium-driver)";
    if (program.isEmpty()) {
      System.err.println(message);
      assumeTrue("true".equals(System.getenv("CI")), message);
    }
    return program.orElseThrow(() -> new AssertionError(message));
  }
}
