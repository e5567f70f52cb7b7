package org.branchgraph.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Set;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.server.front.TlsIdentity;
import org.branchgraph.transport.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node's certificates and key, which follow the files in its host's folder. */
final class LiveCredentials {
  private static final Logger LOG = LoggerFactory.getLogger(LiveCredentials.class);
  private static final Duration PERIOD = Duration.ofSeconds(5);

  final Certificates forPeers;
  final TlsIdentity forClients;
  private final Path folder;
  private Texts inUse;
  private volatile String nodeTokenHash;

  private record Texts(Set<String> authorityLines, String certificate, String tokenHash) {}

  LiveCredentials(Path folder) throws IOException {
    this.folder = folder;
    Credentials.requireNoSecretToken(folder);
    forPeers = Certificates.load(folder);
    forClients = Credentials.identity(folder);
    inUse = read(folder);
    nodeTokenHash = inUse.tokenHash();
  }

  String nodeTokenHash() {
    return nodeTokenHash;
  }

  void follow(Runnable afterReload) {
    Thread.ofPlatform()
        .name("credentials")
        .daemon()
        .start(
            () -> {
              while (true) {
                Uninterruptibles.sleepUninterruptibly(PERIOD);
                try {
                  reloadIfChanged(afterReload);
                } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
                  LOG.warn(
                      "Keeping the earlier certificates, since {} is unusable: {}",
                      folder,
                      e.toString());
                }
              }
            });
  }

  private void reloadIfChanged(Runnable afterReload) throws IOException, GeneralSecurityException {
    Texts found = read(folder);
    if (found.equals(inUse)) {
      return;
    }
    Certificates.requireConsistent(folder);
    forPeers.replaceWith(Certificates.load(folder));
    Credentials.load(folder, forClients);
    nodeTokenHash = found.tokenHash();
    afterReload.run();
    if (!found.authorityLines().containsAll(inUse.authorityLines())) {
      forPeers.endEarlierConnections();
    }
    inUse = found;
    LOG.info("Reloaded the certificates in {}", folder);
  }

  private static Texts read(Path folder) throws IOException {
    return new Texts(
        Set.copyOf(Files.readAllLines(folder.resolve(Certificates.AUTHORITY))),
        Files.readString(folder.resolve(Certificates.NODE)),
        Tokens.hash(Credentials.nodeToken(folder.resolve(Certificates.NODE_KEY))));
  }
}
