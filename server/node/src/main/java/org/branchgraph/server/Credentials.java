package org.branchgraph.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.BaseEncoding;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.api.TextFiles;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.raft.wal.Disk;
import org.branchgraph.server.front.TlsIdentity;
import org.branchgraph.transport.Certificates;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's secrets, all readable by their owner only.
 *
 * <pre>
 * authority/    signs the hosts' certificates, and is needed by no node
 * authority-*   the next or the former one, while it is being replaced
 * hosts/NAME/   what the nodes of one host need; the first host's also has the first token's hash
 * client.json   what an admin's client needs
 * </pre>
 */
public final class Credentials {
  private static final String TOKEN_HASH = "admin.sha256";

  /** Releases up to 0.3.2 gave the first host the token itself. */
  private static final String SECRET_TOKEN = "admin.token";

  private static final int TOKEN_BYTES = 32;
  private static final Gson JSON =
      new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();

  private record ClientJson(List<String> nodes, String token, @Nullable String ca) {}

  private Credentials() {}

  /**
   * Makes the folder if need be, and a certificate for each host that has none.
   *
   * @param nodes the first is the cluster's first seed
   * @return the folders of the new hosts
   */
  public static List<Path> issue(Path dir, List<Address> nodes) throws IOException {
    Authorities authorities = new Authorities(dir);
    Path authority = authorities.signing();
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
      hashSecretToken(folder);
      if (!Files.exists(folder.resolve(Certificates.NODE))) {
        equip(folder, authorities);
        issued.add(folder);
      }
    }
    return issued;
  }

  /**
   * Takes one step in replacing the authority, and brings the hosts' folders and {@code
   * client.json} into line.
   *
   * @return the folders of all hosts
   */
  public static List<Path> replaceAuthority(Path dir, Authorities.Step step) throws IOException {
    Authorities authorities = new Authorities(dir);
    authorities.take(step);
    List<Path> hosts;
    try (Stream<Path> files = Files.list(dir.resolve("hosts"))) {
      hosts = files.filter(Files::isDirectory).sorted().toList();
    }
    for (Path host : hosts) {
      equip(host, authorities);
    }
    Path config = dir.resolve("client.json");
    if (Files.exists(config)) {
      JsonObject client = JsonParser.parseString(TextFiles.read(config)).getAsJsonObject();
      if (client.has("ca")) {
        client.addProperty("ca", authorities.trusted());
        replaceSecret(config, JSON.toJson(client));
      }
    }
    return hosts;
  }

  /** A host that has no certificate of the signing authority gets one, with a new key. */
  private static void equip(Path host, Authorities authorities) throws IOException {
    if (!Certificates.isIssuedBy(authorities.signing(), host)) {
      Files.deleteIfExists(host.resolve(Certificates.NODE));
      Files.deleteIfExists(host.resolve(Certificates.NODE_KEY));
      Certificates.issue(authorities.signing(), host, host.getFileName().toString());
    }
    replaceSecret(host.resolve(Certificates.AUTHORITY), authorities.trusted().strip());
  }

  static String adminTokenHash(Path hostFolder) throws IOException {
    Path hash = hostFolder.resolve(TOKEN_HASH);
    Path secret = hostFolder.resolve(SECRET_TOKEN);
    if (Files.exists(hash)) {
      return TextFiles.read(hash).strip();
    } else if (Files.exists(secret)) {
      return Tokens.hash(TextFiles.read(secret).strip());
    }
    throw new IOException(
        "the first seed founds the cluster, and needs %s, which `certs` gave to the first host"
            .formatted(hash));
  }

  private static void hashSecretToken(Path hostFolder) throws IOException {
    if (Files.exists(hostFolder.resolve(SECRET_TOKEN))) {
      replaceSecret(hostFolder.resolve(TOKEN_HASH), adminTokenHash(hostFolder));
      Disk.syncFolder(hostFolder);
      Files.delete(hostFolder.resolve(SECRET_TOKEN));
    }
  }

  /** Nodes that share the folder may do this at once, and it may be read-only. */
  static void requireNoSecretToken(Path hostFolder) throws IOException {
    try {
      hashSecretToken(hostFolder);
    } catch (IOException failure) {
      Path secret = hostFolder.resolve(SECRET_TOKEN);
      if (Files.exists(secret)) {
        throw new IOException(
            "%s holds an admin's token in the clear, and cannot be replaced by its hash (%s). Delete it, and start the node without --founders"
                .formatted(secret, failure),
            failure);
      }
    }
  }

  /**
   * What shows a node that the caller can read its key. The label keeps it apart from the file's
   * checksum, which tools record freely.
   */
  public static String nodeToken(Path keyFile) throws IOException {
    return Tokens.NODE_PREFIX + Tokens.hash("node-token\n" + Files.readString(keyFile));
  }

  static TlsIdentity identity(Path hostFolder) throws IOException {
    TlsIdentity identity = new TlsIdentity();
    load(hostFolder, identity);
    return identity;
  }

  static void load(Path hostFolder, TlsIdentity into) throws IOException {
    try {
      into.use(Certificates.certificate(hostFolder), Certificates.key(hostFolder));
    } catch (GeneralSecurityException e) {
      throw new IOException("unusable certificates in " + hostFolder + ": " + e.getMessage(), e);
    }
  }

  private static Path folderOf(Path dir, Address node) {
    return dir.resolve("hosts").resolve(node.host());
  }

  private static void writeFirstToken(Path dir, Path authority, List<Address> nodes)
      throws IOException {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    String token = BaseEncoding.base16().lowerCase().encode(secret);
    writeSecret(
        Files.createDirectories(folderOf(dir, nodes.getFirst())).resolve(TOKEN_HASH),
        Tokens.hash(token));

    String ca =
        nodes.getFirst().isLoopback()
            ? ""
            : TextFiles.read(authority.resolve(Certificates.AUTHORITY));
    List<String> addresses = nodes.stream().map(Address::forClients).toList();
    writeClientJson(dir.resolve("client.json"), addresses, token, ca);
  }

  /** Creates the file, for its owner only. The authority is empty for a cluster without TLS. */
  public static void writeClientJson(Path file, List<String> nodes, String token, String ca)
      throws IOException {
    var client = new ClientJson(nodes, token, ca.isEmpty() ? null : ca);
    writeSecret(file, JSON.toJson(client));
  }

  private static void replaceSecret(Path file, String text) throws IOException {
    Path partial =
        file.resolveSibling(file.getFileName() + ".new-" + ProcessHandle.current().pid());
    Files.deleteIfExists(partial);
    writeSecret(partial, text);
    Files.move(partial, file, ATOMIC_MOVE);
  }

  private static void writeSecret(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text + "\n", WRITE, SYNC);
  }
}
