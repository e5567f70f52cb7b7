package org.branchgraph.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.branchgraph.cli.Main;
import org.branchgraph.client.Config;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.branchgraph.server.Credentials;
import org.branchgraph.transport.Certificates;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console of a node whose name leads to loopback but is not spelled so, and so uses TLS. */
class HttpsTest {
  private static final String HOST = "db0.test";

  @TempDir Path dir;

  @Test
  void servesTheConsoleWithTheNodesCertificate() throws Exception {
    Address address = new Address(HOST, Ports.freeFor(1));
    Path credentials = Credentials.issue(dir.resolve("secrets"), List.of(address)).getFirst();
    try (Browser browser =
        new Browser(
            "--no-proxy-server",
            "--host-resolver-rules=MAP " + HOST + " 127.0.0.1",
            "--ignore-certificate-errors-spki-list=" + keyHash(credentials))) {
      Process node = start(address, credentials);
      try {
        Path log = dir.resolve("log");
        assertThat(Poll.until(Duration.ofMinutes(2), () -> read(log).contains("Serving")))
            .as("%s", read(log))
            .isTrue();
        browser.signIn(
            address.forBrowsers(), Config.load(dir.resolve("secrets/client.json")).token());
        browser.awaitText("Healthy", "1 branch");
        assertThat(browser.evaluate("location.protocol")).isEqualTo("https:");
        assertThat(browser.errors()).isEmpty();
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private Process start(Address address, Path credentials) throws IOException {
    Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.1 " + HOST + "\n");
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-opens=java.base/jdk.internal.vm=ALL-UNNAMED",
            "-Xmx512m",
            "-Djdk.net.hosts.file=" + hosts,
            "--class-path=" + System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "--dir=" + dir.resolve("data"),
            "--credentials=" + credentials,
            "--listen=" + address.forClients(),
            "--seeds=" + address.forClients(),
            "--founders=1",
            "--replicas=1")
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("log").toFile())
        .start();
  }

  /** The browser is told to trust this one key, as it has no flag for another authority. */
  private static String keyHash(Path credentials) throws Exception {
    try (InputStream pem = Files.newInputStream(credentials.resolve(Certificates.NODE))) {
      byte[] key =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(pem)
              .getPublicKey()
              .getEncoded();
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(key));
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
