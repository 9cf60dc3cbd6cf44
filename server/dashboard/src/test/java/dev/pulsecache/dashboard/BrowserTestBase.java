package dev.pulsecache.dashboard;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the page in headless Chromium. */
abstract class BrowserTestBase {
  @AutoClose("quit")
  static ChromeDriver browser;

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

  static String getText(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  static void waitUntil(Runnable assertion) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(assertion::run);
  }

  /** Returns the cells of the row whose first cell contains {@code label}, read in one step. */
  static List<String> getCells(String tableId, String label) {
    WebElement table = browser.findElement(By.id(tableId));
    var cells =
        (List<?>)
            browser.executeScript(
                """
                const row = [...arguments[0].rows].find(row => row.cells[0].textContent.includes(arguments[1]));
                return [...row.cells].map(cell => cell.textContent);
                """,
                table,
                label);
    return cells.stream().map(String::valueOf).toList();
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
