package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.CheckPage;
import org.branchgraph.api.Range;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.LayerPagesMessage;
import org.branchgraph.core.shard.ScanLayerRequest;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.LayerReader;

/** Reads one page of a layer, with its older versions and content, from every replica. */
final class ReplicaCheck {
  private static final long PATIENCE_MILLIS = 3000;
  private static final int BYTES_PER_MILLI = 4096;
  private static final int PAGE_BYTES = 2 << 20;

  /** Of a page, and so of one record, whose older versions are left to the next page. */
  private static final int VERSIONS_MAX = 10_000;

  /**
   * The end of a page: the versions of this key from this stamp up are still in it. With {@link
   * Long#MAX_VALUE}, none is.
   */
  private record End(ByteString key, long stamp) {
    static final Comparator<End> ORDER =
        Comparator.comparing(End::key, Spans.ORDER)
            .thenComparing(End::stamp, Comparator.reverseOrder());

    static End before(ByteString key) {
      return new End(key, Long.MAX_VALUE);
    }

    boolean leavesOut(Version version) {
      return ORDER.compare(new End(version.getKey(), version.getStamp()), this) > 0;
    }
  }

  /** What each node that answered holds, up to where all of them got. */
  private record Copies(Map<String, Set<Version>> byNode, End end) {
    Set<Version> disputed() {
      Set<Version> disputed = new LinkedHashSet<>();
      for (Set<Version> one : byNode.values()) {
        byNode.values().forEach(other -> disputed.addAll(Sets.difference(one, other)));
      }
      return disputed;
    }
  }

  private final Rpc rpc;
  private final Router router;
  private final Snapshots snapshots;
  private final Layer layer;
  private final Branch branch;
  private final CheckPage.Builder result = CheckPage.newBuilder();
  private int versionsMax = VERSIONS_MAX;

  ReplicaCheck(Rpc rpc, Router router, Snapshots snapshots, Layer layer, Branch branch) {
    this.rpc = rpc;
    this.router = router;
    this.snapshots = snapshots;
    this.layer = layer;
    this.branch = branch;
  }

  /** A rest that begins inside a record carries the oldest stamp that has been compared. */
  CheckPage page(Range range, Deadline deadline) {
    Span span = ApiRanges.span(range);
    long compared = range.getCarry().isEmpty() ? 0 : Sum.parse(range.getCarry()).low();
    if (compared > 0 && Keys.isRecord(span.getFrom())) {
      Span record = Spans.of(span.getFrom());
      End end = compare(record, Math.min(compared - 1, layer.stamp()), deadline);
      if (end.key().equals(span.getFrom())) {
        return restFrom(end, range);
      } else if (Spans.ORDER.compare(record.getTo(), span.getTo()) >= 0) {
        return result.build();
      }
      span = Spans.between(record.getTo(), span.getTo());
    }
    End end = compare(span, layer.stamp(), deadline);
    return end.key().equals(span.getTo()) ? result.build() : restFrom(end, range);
  }

  private CheckPage restFrom(End end, Range range) {
    boolean inside = end.stamp() != Long.MAX_VALUE;
    ByteString carry = inside ? new Sum(0, end.stamp()).toBytes() : ByteString.EMPTY;
    return result.setRest(range.toBuilder().setFrom(end.key()).setCarry(carry)).build();
  }

  /** Compares one page of the versions up to the stamp. */
  private End compare(Span span, long stamp, Deadline deadline) {
    Copies copies = readFitting(span, stamp, deadline);
    Set<Version> disputed = copies.disputed();
    if (!disputed.isEmpty()) {
      // Pruning reaches the replicas at different times. After a barrier, all have caught up.
      Copies again = read(span, stamp, snapshots.settle(List.of(branch), deadline), deadline);
      disputed.retainAll(again.disputed());
      copies = End.ORDER.compare(again.end(), copies.end()) < 0 ? again : copies;
    }
    for (Version version : disputed) {
      List<String> holders =
          List.copyOf(Maps.filterValues(copies.byNode(), held -> held.contains(version)).keySet());
      report(version, "differs between replicas; " + holders + " hold one version");
    }
    for (Version version : copies.byNode().values().iterator().next()) {
      result.setRecords(result.getRecords() + 1);
      if (version.hasValue()
          && Keys.part(version.getKey()) == Part.CONTENT
          && !Records.contentRef(version.getContent()).toByteString().equals(version.getValue())) {
        report(version, "does not match its hash");
      }
    }
    return copies.end();
  }

  /** Takes one version at a time if there is no room for two. */
  private Copies readFitting(Span span, long stamp, Deadline deadline) {
    while (true) {
      try {
        return read(span, stamp, layer.settledAt(), deadline);
      } catch (Failure failure) {
        if (failure.kind() != INVALID_ARGUMENT || versionsMax == 1) {
          throw failure;
        }
        versionsMax = 1;
      }
    }
  }

  private Copies read(Span span, long stamp, long settledAt, Deadline deadline) {
    ScanSpec.Builder spec =
        layer
            .spec(versionsMax, true)
            .setStamp(stamp)
            .setSettledAt(settledAt)
            .setHistory(true)
            .setHistoryBytes(PAGE_BYTES);
    Map<String, Page> pages =
        router.routed(
            deadline,
            map ->
                askWithRoom(
                    map.shardAt(Keys.position(layer.id(), span.getFrom())), spec, span, deadline));
    End end =
        pages.values().stream()
            .map(page -> endOf(span, page))
            .min(End.ORDER)
            .orElseThrow(() -> UNAVAILABLE.because("no replica answers; see `branchgraph status`"));
    Map<String, Set<Version>> byNode = new LinkedHashMap<>();
    pages.forEach(
        (node, page) -> {
          Set<Version> versions = new LinkedHashSet<>(Pages.versions(page));
          versions.removeIf(end::leavesOut);
          byNode.put(node, versions);
        });
    return new Copies(byNode, end);
  }

  /** It is inside the first record whose older versions the replica may have left out. */
  private End endOf(Span span, Page page) {
    for (Collection<Version> record :
        Multimaps.index(Pages.versions(page), Version::getKey).asMap().values()) {
      if (ViewDiff.mayBeCut(record, versionsMax, PAGE_BYTES)) {
        Version oldest = Iterables.getLast(record);
        return new End(oldest.getKey(), oldest.getStamp());
      }
    }
    return End.before(Spans.covered(span, page).getTo());
  }

  /** Draws the memory for all the replicas' pages first, and again if one names a large record. */
  private Map<String, Page> askWithRoom(
      Shard shard, ScanSpec.Builder spec, Span span, Deadline deadline) {
    for (int room = PAGE_BYTES; ; ) {
      // Each arrives in a frame, and this node's own is also read here.
      deadline.account().cover(2L * (shard.getMembersCount() + 1) * room, deadline);
      Map<String, LayerPages> replies =
          ask(shard, LayerReader.request(spec.setRoom(room).build(), List.of(span)));
      int needed = replies.values().stream().mapToInt(LayerPages::roomNeeded).max().orElse(0);
      if (needed == 0) {
        return Maps.transformValues(replies, reply -> reply.pages().getFirst());
      }
      room = needed;
    }
  }

  private Map<String, LayerPages> ask(Shard shard, ScanLayerRequest request) {
    Map<String, Promise<LayerPages>> asked = new TreeMap<>();
    for (Member member : shard.getMembersList()) {
      String node = member.getNode();
      asked.put(node, rpc.lane().spawn(() -> ask(node, shard.getId(), request)));
    }
    Map<String, LayerPages> replies = new LinkedHashMap<>();
    asked.forEach(
        (node, reply) -> {
          Failure failure = reply.settle();
          if (failure != null && failure.isTransient() && failure.kind() != WRONG_SHARD) {
            result.addUnreachable(node);
          } else {
            replies.put(node, reply.await());
          }
        });
    return replies;
  }

  /** Waits for a replica that lags, but not for one that is silent. */
  private LayerPages ask(String node, int shard, ScanLayerRequest request) {
    long sendingMillis = request.getSpec().getRoom() / BYTES_PER_MILLI;
    Deadline patience = rpc.lane().deadline(PATIENCE_MILLIS + sendingMillis);
    for (int tries = 0; ; tries++) {
      Promise<LayerPagesMessage> reply = rpc.call(node, shard, ShardCalls.SCAN, request, patience);
      Failure failure = reply.settle();
      // A connection whose queue is full loses calls, although its node is there.
      if (failure == null
          || !(failure.kind() == WRONG_REPLICA
              || (failure.kind() == NO_REPLY && rpc.reaches(node)))) {
        return LayerPages.of(reply.await());
      }
      patience.backOff(tries, failure);
    }
  }

  private void report(Version version, String problem) {
    result.addProblems(
        "%s: the %s %s"
            .formatted(
                Snapshots.describe(branch, version.getStamp()),
                GraphCheck.describe(version.getKey()),
                problem));
  }
}
