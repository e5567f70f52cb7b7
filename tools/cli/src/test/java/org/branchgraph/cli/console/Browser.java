package org.branchgraph.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium on the console. Where none is installed, making one skips the test. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final ChromeDriver driver;
  private String console = "";

  Browser(String... flags) {
    ChromeOptions options = new ChromeOptions().setBinary(installed("chromium"));
    options.addArguments(
        "--headless",
        "--window-size=1400,1100",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync");
    options.addArguments(flags);
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox"); // Chromium refuses to run as root without it.
    }
    var service =
        new ChromeDriverService.Builder().usingDriverExecutable(installed("chromedriver"));
    driver = new ChromeDriver(service.usingPort(Ports.freeFor(1)).build(), options);
    driver.manage().timeouts().implicitlyWait(PATIENCE);
  }

  private static File installed(String program) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(program + " is not on PATH; install chromium and chromium-driver"));
  }

  void signIn(String url, String token) {
    console = url;
    driver.get(url);
    driver.findElement(By.id("token")).sendKeys(token, Keys.ENTER);
  }

  void visit(String page) {
    driver.get(console + "#" + page);
  }

  void type(String selector, String text) {
    driver.findElement(By.cssSelector(selector)).sendKeys(text);
  }

  void click(String selector) {
    assertThat(Poll.until(PATIENCE, () -> tryClick(selector))).isTrue();
  }

  private boolean tryClick(String selector) {
    try {
      driver.findElement(By.cssSelector(selector)).click();
      return true;
    } catch (StaleElementReferenceException redrawn) {
      return false;
    }
  }

  void awaitText(String... wanted) {
    if (!Poll.until(PATIENCE, () -> Stream.of(wanted).allMatch(text()::contains))) {
      assertThat(text()).as("the page, with the errors %s", errors()).contains(wanted);
    }
  }

  /** Clicks there, and returns the text of the file that the browser saves. */
  String download(String selector, Path folder) throws IOException {
    driver.executeCdpCommand(
        "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", "" + folder));
    click(selector);
    // The file gets this name once it is whole.
    Path file = folder.resolve("rows.csv");
    assertThat(Poll.until(PATIENCE, () -> file.toFile().length() > 0)).isTrue();
    return Files.readString(file);
  }

  String text() {
    return String.valueOf(driver.executeScript("return document.body.innerText"));
  }

  void back() {
    driver.navigate().back();
  }

  String evaluate(String expression) {
    return String.valueOf(driver.executeScript("return " + expression));
  }

  long count(String selector) {
    String script = "return document.querySelectorAll(arguments[0]).length";
    return (Long) Objects.requireNonNull(driver.executeScript(script, selector));
  }

  /** Script errors, failed requests and breaches of the security policy since the last call. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  void screenshot(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
