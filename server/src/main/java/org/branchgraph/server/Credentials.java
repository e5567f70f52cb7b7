package org.branchgraph.server;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.BaseEncoding;
import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.server.front.TlsIdentity;
import org.branchgraph.transport.Certificates;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's secrets, all readable by their owner only.
 *
 * <pre>
 * authority/    signs the hosts' certificates, and is needed by no node
 * hosts/NAME/   what the nodes of one host need; the first host's also has the first token
 * client.json   what an admin's client needs
 * </pre>
 */
public final class Credentials {
  private static final String TOKEN = "admin.token";
  private static final int TOKEN_BYTES = 32;

  private record ClientJson(List<String> nodes, String token, @Nullable String ca) {}

  private Credentials() {}

  /**
   * Makes the folder if need be, and a certificate for each host that has none.
   *
   * @param nodes the first is the cluster's first seed
   * @return the folders of the new hosts
   */
  public static List<Path> issue(Path dir, List<Address> nodes) throws IOException {
    Path authority = dir.resolve("authority");
    if (!Files.exists(authority)) {
      if (Files.exists(dir.resolve("client.json"))) {
        throw new IOException(dir + " has a client.json but no authority; use another folder");
      }
      Certificates.createAuthority(authority);
      writeFirstToken(dir, authority, nodes);
    }
    List<Path> issued = new ArrayList<>();
    for (Address node : nodes) {
      Path folder = folderOf(dir, node);
      if (!Files.exists(folder.resolve(Certificates.NODE))) {
        Certificates.issue(authority, folder, node.host());
        issued.add(folder);
      }
    }
    return issued;
  }

  static String adminToken(Path hostFolder) throws IOException {
    Path file = hostFolder.resolve(TOKEN);
    if (!Files.exists(file)) {
      throw new IOException(
          "the first seed founds the cluster, and needs %s, which `certs` gave to the first host"
              .formatted(file));
    }
    return Files.readString(file).strip();
  }

  static TlsIdentity identity(Path hostFolder) {
    return new TlsIdentity(
        hostFolder.resolve(Certificates.NODE), hostFolder.resolve(Certificates.NODE_KEY));
  }

  private static Path folderOf(Path dir, Address node) {
    return dir.resolve("hosts").resolve(node.host());
  }

  private static void writeFirstToken(Path dir, Path authority, List<Address> nodes)
      throws IOException {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    String token = BaseEncoding.base16().lowerCase().encode(secret);
    writeSecret(Files.createDirectories(folderOf(dir, nodes.getFirst())).resolve(TOKEN), token);

    String ca =
        nodes.getFirst().isLoopback()
            ? ""
            : Files.readString(authority.resolve(Certificates.AUTHORITY));
    List<String> addresses = nodes.stream().map(Address::forClients).toList();
    writeClientJson(dir.resolve("client.json"), addresses, token, ca);
  }

  /** Creates the file, for its owner only. The authority is empty for a cluster without TLS. */
  public static void writeClientJson(Path file, List<String> nodes, String token, String ca)
      throws IOException {
    var client = new ClientJson(nodes, token, ca.isEmpty() ? null : ca);
    writeSecret(
        file, new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create().toJson(client));
  }

  private static void writeSecret(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text + "\n", WRITE, SYNC);
  }
}
