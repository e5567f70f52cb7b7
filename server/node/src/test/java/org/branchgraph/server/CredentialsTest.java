package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.server.Authorities.Step;
import org.branchgraph.transport.Certificates;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final String SUBJECT_KEY_ID = "2.5.29.14";
  private static final String AUTHORITY_KEY_ID = "2.5.29.35";
  private static final int DIGITAL_SIGNATURE = 0;
  private static final int KEY_CERT_SIGN = 5;

  /** What a host was given at one time. */
  private record Identity(X509Certificate own, List<X509Certificate> trusted) {
    boolean trusts(Identity other) {
      return trusted.stream()
          .anyMatch(
              each -> each.getSubjectX500Principal().equals(other.own.getIssuerX500Principal()));
    }
  }

  @TempDir Path dir;
  private Path host;

  @BeforeEach
  void issue() throws IOException {
    host = Credentials.issue(dir, List.of(Address.parse("192.0.2.1"))).getFirst();
  }

  @Test
  void noHostHoldsTheAdminsToken() throws IOException {
    String token = adminToken();

    assertThat(Credentials.adminTokenHash(host)).isEqualTo(Tokens.hash(token));
    assertThat(host.toFile().listFiles())
        .allSatisfy(file -> assertThat(file).content().doesNotContain(token));
  }

  @Test
  void theTokenThatAnEarlierReleaseGaveAHostIsReplacedByItsHash() throws IOException {
    String hash = Credentials.adminTokenHash(host);
    Files.delete(host.resolve("admin.sha256"));
    Path secret = Files.writeString(host.resolve("admin.token"), adminToken() + "\n");
    assertThat(Credentials.adminTokenHash(host)).isEqualTo(hash);

    Credentials.issue(dir, List.of(Address.parse("192.0.2.1")));

    assertThat(secret).doesNotExist();
    assertThat(Credentials.adminTokenHash(host)).isEqualTo(hash);
  }

  @Test
  void aNodeReplacesThatTokenWhenItStarts() throws IOException {
    Files.delete(host.resolve("admin.sha256"));
    Path secret = Files.writeString(host.resolve("admin.token"), adminToken() + "\n");

    new LiveCredentials(host);

    assertThat(secret).doesNotExist();
    assertThat(Credentials.adminTokenHash(host)).isEqualTo(Tokens.hash(adminToken()));
  }

  @Test
  void aNodeThatCannotReplaceItDoesNotStart() throws IOException {
    Files.delete(host.resolve("admin.sha256"));
    Path secret = Files.writeString(host.resolve("admin.token"), adminToken() + "\n");
    // Permissions would not stop a test that runs as root.
    Files.createDirectories(
        host.resolve("admin.sha256.new-" + ProcessHandle.current().pid() + "/full"));

    assertThatThrownBy(() -> new LiveCredentials(host)).hasMessageContaining("Delete it");

    Files.delete(secret);
    assertThat(new LiveCredentials(host).forPeers.number()).isNotZero();
  }

  @Test
  void aByteOrderMarkMakesNoDifference() throws Exception {
    for (String name : List.of("admin.sha256", "ca.pem", "node.pem", "node-key.pem")) {
      Files.writeString(
          host.resolve(name), Character.toString(0xFEFF) + Files.readString(host.resolve(name)));
    }

    assertThat(Credentials.adminTokenHash(host)).isEqualTo(Tokens.hash(adminToken()));
    assertThat(Certificates.isIssuedBy(dir.resolve("authority"), host)).isTrue();
    assertThat(new LiveCredentials(host).forPeers.number()).isNotZero();
    Certificates.requireConsistent(host);
  }

  private String adminToken() throws IOException {
    String client = Files.readString(dir.resolve("client.json"));
    return JsonParser.parseString(client).getAsJsonObject().get("token").getAsString();
  }

  @Test
  void certificatesHaveWhatStrictVerifiersDemand() throws Exception {
    X509Certificate node = identity(host).own();
    X509Certificate authority = identity(host).trusted().getFirst();
    node.verify(authority.getPublicKey());
    assertThat(authority.getKeyUsage()[KEY_CERT_SIGN]).isTrue();
    assertThat(node.getKeyUsage()[DIGITAL_SIGNATURE]).isTrue();
    assertThat(node.getExtensionValue(SUBJECT_KEY_ID)).isNotEmpty();
    byte[] id = authority.getExtensionValue(SUBJECT_KEY_ID);
    assertThat(node.getExtensionValue(AUTHORITY_KEY_ID))
        .endsWith(Arrays.copyOfRange(id, id.length - 20, id.length));
  }

  @Test
  void nodesOneStepApartTrustEachOtherAndInTheEndNoOldKey() throws Exception {
    Identity retired = identity(host);
    Identity before = retired;
    for (Step step : Step.values()) {
      Credentials.replaceAuthority(dir, step);
      Identity after = identity(host);
      Path added =
          Credentials.issue(dir, List.of(Address.parse("192.0.2." + (10 + step.name().length()))))
              .getFirst();
      for (Identity other : List.of(before, identity(added))) {
        assertThat(after.trusts(other) && other.trusts(after)).as(step.name()).isTrue();
      }
      var client = JsonParser.parseString(Files.readString(dir.resolve("client.json")));
      assertThat(parse(client.getAsJsonObject().get("ca").getAsString()))
          .isEqualTo(after.trusted());

      Credentials.replaceAuthority(dir, step);
      assertThat(identity(host)).as("after the same step again").isEqualTo(after);
      before = after;
    }
    assertThat(before.trusts(retired)).isFalse();
    assertThat(before.own().getPublicKey()).isNotEqualTo(retired.own().getPublicKey());
  }

  @Test
  void aStepOutOfTurnIsRefused() throws IOException {
    assertThatThrownBy(() -> Credentials.replaceAuthority(dir, Step.SWITCH))
        .hasMessageContaining("`add`");
    Credentials.replaceAuthority(dir, Step.ADD);
    assertThatThrownBy(() -> Credentials.replaceAuthority(dir, Step.DROP))
        .hasMessageContaining("`switch`");
    Credentials.replaceAuthority(dir, Step.SWITCH);
    assertThatThrownBy(() -> Credentials.replaceAuthority(dir, Step.ADD))
        .hasMessageContaining("`drop`");
  }

  private static Identity identity(Path host) throws IOException, GeneralSecurityException {
    Certificates.load(host);
    return new Identity(
        parse(Files.readString(host.resolve(Certificates.NODE))).getFirst(),
        parse(Files.readString(host.resolve(Certificates.AUTHORITY))));
  }

  private static List<X509Certificate> parse(String pem) throws GeneralSecurityException {
    var bytes = new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII));
    return CertificateFactory.getInstance("X.509").generateCertificates(bytes).stream()
        .map(X509Certificate.class::cast)
        .toList();
  }
}
