package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's copy up to date. The nodes form a tree in the order of their addresses: the first
 * few poll the leader, and every other one polls the copy of a node before it.
 */
final class CatalogPoller {
  static final Method<CatalogQuestion, CatalogAnswer> POLL_LEADER =
      new Method<>("catalog.poll", CatalogQuestion.parser(), CatalogAnswer.parser());

  private static final Method<CatalogQuestion, CatalogAnswer> POLL_COPY =
      new Method<>("catalog.relay", CatalogQuestion.parser(), CatalogAnswer.parser());
  private static final int FAN_OUT = 32;
  private static final int RELAYS_TRIED = 3;
  private static final long KEEP_PARENT_MILLIS = 30_000;
  private static final long PAUSE_MILLIS = 200;

  /** A stream of forks would otherwise wake every node of a large cluster for each of them. */
  private static final long RELAYED_POLL_MILLIS_MIN = 300;

  /** In a cluster with relays, which would otherwise each get an answer for each change. */
  private static final long LEADER_POLL_MILLIS_MIN = 50;

  private final Rpc rpc;
  private final Lane lane;
  private final StoredCatalog copy;
  private final CatalogService service;
  private final Bulletin bulletin;
  private volatile Deadline freshUntil;

  private volatile @Nullable Long askedNanos;

  CatalogPoller(Rpc rpc, StoredCatalog copy, Bulletin bulletin, CatalogService service) {
    this.rpc = rpc;
    this.copy = copy;
    this.bulletin = bulletin;
    this.service = service;
    lane = rpc.lane();
    freshUntil = lane.deadline(0);
    rpc.serve(POLL_COPY, (slot, question) -> relay(question));
  }

  /** Any lane may ask, with its own reading of the time. */
  boolean isFresh(long nanos) {
    return nanos < freshUntil.nanos();
  }

  /** A relay answers only within a poll of its own last answer, which took up to a poll. */
  long ageMillis(long nanos) {
    Long asked = askedNanos;
    return asked == null ? Long.MAX_VALUE : (nanos - asked) / 1_000_000 + 2 * Bulletin.POLL_MILLIS;
  }

  /** A copy that is not fed itself sends its children elsewhere. */
  private CatalogAnswer relay(CatalogQuestion question) {
    if (!isFresh(lane.nanos())) {
      throw UNAVAILABLE.because("node " + rpc.self() + " does not hear from the catalog");
    }
    copy.requireSameCluster(question);
    return bulletin.poll(question);
  }

  void run() {
    int failures = 0;
    while (true) {
      try {
        follow(parent(failures));
        failures = 0;
      } catch (Failure failure) {
        failures = (failures + 1) % (RELAYS_TRIED + 1);
        lane.sleep(PAUSE_MILLIS);
      }
    }
  }

  private void follow(@Nullable String parent) {
    for (Deadline keep = lane.deadline(KEEP_PARENT_MILLIS); !keep.passed(); ) {
      if (parent != null && service.hasParted()) {
        // The relay may be the one that is wrong.
        return;
      }
      Deadline deadline = lane.deadline(Bulletin.POLL_MILLIS);
      Deadline nextPoll = lane.deadline(pollMillisMin(parent));
      long asked = lane.nanos();
      if (parent == null) {
        service.followLeader(POLL_LEADER, deadline);
      } else {
        service.ask(parent, POLL_COPY, null, deadline);
      }
      askedNanos = asked;
      freshUntil = lane.deadline(Bulletin.POLL_MILLIS);
      if (!nextPoll.passed()) {
        lane.sleep(nextPoll.millisLeft());
      }
    }
  }

  private long pollMillisMin(@Nullable String parent) {
    if (parent != null) {
      return RELAYED_POLL_MILLIS_MIN;
    }
    return copy.current().rows(CatalogTable.NODES, "").size() > FAN_OUT
        ? LEADER_POLL_MILLIS_MIN
        : 0;
  }

  /** Null for the leader. */
  private @Nullable String parent(int failures) {
    List<String> nodes =
        copy.current().rows(CatalogTable.NODES, "").values().stream()
            .filter(node -> !node.getAbsent())
            .map(NodeRow::getAddress)
            .toList();
    int place = nodes.indexOf(rpc.self());
    if (place < FAN_OUT || failures == RELAYS_TRIED || service.hasParted()) {
      return null;
    }
    return nodes.get(failures == 0 ? place / FAN_OUT - 1 : lane.random().nextInt(FAN_OUT));
  }
}
