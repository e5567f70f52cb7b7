package org.branchgraph.bench;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Workers;

/** Syncs a cluster's branches to a partner, and compares the two. */
public final class Mirrors {
  private static final int CALLS_AT_ONCE = 16;
  private static final int DIGEST_CALLS_MAX = 128;

  private final Database source;
  private final Database partner;
  private final String origin;

  /** The mirror of a branch is named {@code origin/branch}. */
  public Mirrors(Database source, Database partner, String origin) {
    this.source = source;
    this.partner = partner;
    this.origin = origin;
  }

  public String mirrorOf(String branch) {
    return origin + "/" + branch;
  }

  /**
   * @param branches names or globs
   * @param chunkSize 0 for the default
   */
  public Pump.Result sync(List<String> branches, int chunkSize, Consumer<Moved> progress) {
    return new Pump(source::call, Workers.threads(CALLS_AT_ONCE))
        .onNodes(obstacle -> System.err.println("Chunks pass through this process: " + obstacle))
        .sync(
            new Partner(partner::call, origin, partner.config().asPartner()),
            branches,
            chunkSize,
            progress);
  }

  /** Reports each branch whose mirror has another digest, and returns the source's digests. */
  public Map<String, Inspector.Digest> compare(List<String> branches, Findings findings) {
    var mirrored =
        CompletableFuture.supplyAsync(
            () -> digests(partner, branches.stream().map(this::mirrorOf).toList()),
            Thread::startVirtualThread);
    Map<String, Inspector.Digest> originals = digests(source, branches);
    originals.forEach(
        (branch, original) -> {
          Inspector.Digest mirror = mirrored.join().get(mirrorOf(branch));
          if (mirror == null || !mirror.digest().equals(original.digest())) {
            findings.add("%s has %s, but its mirror has %s".formatted(branch, original, mirror));
          }
        });
    return originals;
  }

  /** The branches whose mirrors lack the digest that they had at that sync. */
  List<String> differing(Pump.Result sent) {
    int calls =
        Math.clamp(Patience.status(source).getNodesCount(), CALLS_AT_ONCE, DIGEST_CALLS_MAX);
    return new Mirroring(source::call, Workers.threads(calls))
        .differing(sent.branches(), new Partner(partner::call, origin));
  }

  public static Inspector inspector(Database database) {
    return new Inspector(database::call, Workers.threads(CALLS_AT_ONCE));
  }

  private static Map<String, Inspector.Digest> digests(Database database, List<String> branches) {
    return inspector(database).digests(branches, 0);
  }
}
