package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import com.google.protobuf.Empty;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Finds the catalog's leader. The copy's list of members may be out of date or missing, so seeds
 * and other nodes are asked for hearsay as well.
 */
final class LeaderFinder {
  static final Method<Empty, CatalogLeader> WHO_LEADS =
      new Method<>("catalog.leader", Empty.parser(), CatalogLeader.parser());

  private static final long TRUST_NANOS = 1_000_000_000;
  private static final long HELD_UP_NANOS = 2_000_000_000;
  private static final long PROBE_MILLIS = 2000;
  private static final long LONGEST_PAUSE_MILLIS = 250;

  private final Rpc rpc;
  private final Lane lane;
  private final StoredCatalog copy;
  private final List<String> seeds;
  private final Batcher<Integer, Done> probes;
  private Promise<Done> found = Promise.of(DONE);
  private @Nullable String leader;
  private @Nullable String hearsay;
  private long heardNanos;

  /** When a member that knew no leader last said that it awaits a voter. */
  private volatile @Nullable Long heldUpNanos;

  LeaderFinder(Rpc rpc, StoredCatalog copy, List<String> seeds) {
    this.rpc = rpc;
    this.copy = copy;
    this.seeds = seeds;
    lane = rpc.lane();
    probes = new Batcher<>(lane, tries -> probe(Collections.min(tries), Collections.max(tries)));
  }

  /** A node that said it led a moment ago. */
  String find(Deadline deadline) {
    for (int tries = 0; leader == null || lane.nanos() - heardNanos > TRUST_NANOS; tries++) {
      if (deadline.millisLeft() < pause(tries)) {
        throw unreachable();
      }
      probes.submit(tries).await();
    }
    return leader;
  }

  /** Whether a member has just said so, and no leader was heard since. Any thread may ask. */
  boolean isElectionHeldUp(long nanos) {
    return heldUpNanos instanceof Long said && nanos - said < HELD_UP_NANOS;
  }

  @Nullable String hearsay() {
    return hearsay;
  }

  /** Another node's word on who leads, or on whom to ask. */
  void hear(String node) {
    hearsay = node;
  }

  void note(String node, boolean leads) {
    if (leads) {
      leader = node;
      hearsay = node;
      heardNanos = lane.nanos();
      heldUpNanos = null;
      found.complete(DONE);
    } else if (node.equals(leader)) {
      leader = null;
    }
  }

  private static long pause(int tries) {
    return Math.min(LONGEST_PAUSE_MILLIS, 20L * (tries + 1));
  }

  private Done probe(int fewestTries, int mostTries) {
    Promise<Done> round = new Promise<>();
    found = round;
    for (String node : candidates(mostTries > 0)) {
      rpc.relays()
          .call(
              node,
              Exchange.CONTROL_SLOT,
              WHO_LEADS,
              Empty.getDefaultInstance(),
              lane.deadline(PROBE_MILLIS))
          .onDone(reply -> heard(node, reply, mostTries > 0));
    }
    lane.schedule(pause(fewestTries), () -> round.complete(DONE));
    return round.await();
  }

  private void heard(String node, Promise<CatalogLeader> reply, boolean searchIsLong) {
    if (reply.failure() == null) {
      CatalogLeader said = reply.await();
      if (said.getTerm() > 0) {
        note(node, true);
      } else if (!said.getNode().isEmpty()) {
        hear(said.getNode());
        if (!found.isDone() && searchIsLong) {
          rpc.relays().consider(said.getNode(), node);
        }
      } else if (said.getAwaitsVoter()) {
        heldUpNanos = lane.nanos();
      }
    }
  }

  private Set<String> candidates(boolean widely) {
    Set<String> nodes = new LinkedHashSet<>();
    Shard group = copy.current().get(CatalogTable.CATALOG_GROUP, "0");
    if (group != null) {
      group.getMembersList().forEach(member -> nodes.add(member.getNode()));
    }
    if (hearsay != null) {
      nodes.add(hearsay);
    }
    if (widely || nodes.isEmpty()) {
      nodes.add(seeds.get(lane.random().nextInt(seeds.size())));
      Collection<String> all = copy.current().rows(CatalogTable.NODES, "").keySet();
      if (!all.isEmpty()) {
        nodes.add(Iterables.get(all, lane.random().nextInt(all.size())));
      }
    }
    return nodes;
  }

  static Failure unreachable() {
    return UNAVAILABLE.because(
        "no majority of the catalog can be reached; see `branchgraph status`");
  }
}
