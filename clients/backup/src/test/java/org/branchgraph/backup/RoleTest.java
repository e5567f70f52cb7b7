package org.branchgraph.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** It sets the properties that stand for AWS's variables. */
@Isolated
class RoleTest {
  private static final String ROLE =
      """
      <AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>of-the-role</AccessKeyId>
      <SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>
      <Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>
      """;
  private static final String PROFILES =
      """
      [profile base]
      aws_access_key_id=of-the-user
      aws_secret_access_key=secret
      [profile lab]
      role_arn=arn:aws:iam::000000000000:role/backup
      source_profile=base
      """;

  @Test
  void aProfileAssumesItsRole(@TempDir Path dir) throws IOException {
    HttpServer sts = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    sts.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, ROLE.length());
            exchange.getResponseBody().write(ROLE.getBytes(UTF_8));
          }
        });
    sts.start();
    String endpoint = "http://127.0.0.1:" + sts.getAddress().getPort();
    Map<String, String> settings =
        Map.of(
            "aws.configFile",
            Files.writeString(dir.resolve("config"), PROFILES).toString(),
            "aws.sharedCredentialsFile",
            dir.resolve("none").toString(),
            "aws.profile",
            "lab",
            "aws.region",
            "us-east-1",
            "aws.endpointUrlSts",
            endpoint,
            "aws.disableEc2Metadata",
            "true");
    settings.forEach(System::setProperty);
    try (ObjectStore store = ObjectStore.at("s3://lab", URI.create(endpoint))) {
      assertThat(store.access().getAccessKey()).isEqualTo("of-the-role");
    } finally {
      settings.keySet().forEach(System::clearProperty);
      sts.stop(0);
    }
  }
}
