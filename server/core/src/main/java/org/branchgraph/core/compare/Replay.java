package org.branchgraph.core.compare;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Revision;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Replays the newest versions of one entity below a stamp, from the oldest ancestor to the branch
 * itself. It reads only so many of each record, since a busy entity may have millions.
 */
final class Replay {
  static final int REVISIONS_BYTES = 16 << 20;
  private static final int VERSIONS_BYTES_MAX = 96 << 20;

  private final Gateway gateway;
  private final Retained retained;
  private final String id;
  private final long before;
  private final int versionsMax;
  private final SortedMap<ByteString, Version> live = new TreeMap<>(Spans.ORDER);
  private final Deque<Revision> newestFirst = new ArrayDeque<>();
  private @Nullable EntityState state;
  private long reached;
  private long versionsBytes;
  private long revisionsBytes;
  private boolean cut;

  /** One layer's versions by stamp. Below the floor, some may have been left unread. */
  private record Versions(NavigableMap<Long, List<Version>> byStamp, long floor) {}

  Replay(Gateway gateway, String id, long before, int versionsMax) {
    this.gateway = gateway;
    retained = new Retained(gateway.catalog().view());
    this.id = id;
    this.before = before;
    this.versionsMax = versionsMax;
  }

  /** Returns the newest revisions first, and at most as many as it reads of one record. */
  List<Revision> run(View view, Deadline deadline) {
    for (Layer layer : view.layers().reversed()) {
      replay(layer, read(layer, deadline));
    }
    return List.copyOf(newestFirst);
  }

  /** The stamp below which another replay has to go on; 0 if this one went back to the start. */
  long reached() {
    return reached;
  }

  /** Whether it has left out older revisions than those it returned, for lack of room. */
  boolean isCut() {
    return cut;
  }

  private Versions read(Layer layer, Deadline deadline) {
    NavigableMap<Long, List<Version>> byStamp = new TreeMap<>();
    Multiset<ByteString> counts = HashMultiset.create();
    long floor = 0;
    Branch branch = Snapshots.branch(gateway.catalog().view(), layer.id());
    for (Span span = Entities.body(id); span != null; ) {
      ScanSpec.Builder spec = layer.spec(versionsMax, false);
      spec.setStamp(Math.min(layer.stamp(), before - 1));
      Page page = Delta.history(gateway, spec, span, deadline);
      versionsBytes += page.getRecords().size();
      if (versionsBytes > VERSIONS_BYTES_MAX) {
        throw INVALID_ARGUMENT.because(
            "the history of '%s' is too large: the limit is 96 MiB of versions".formatted(id));
      }
      for (Version version : Pages.versions(page)) {
        long stamp = firstReadable(branch, version.getStamp());
        // The page has a record's newest version first, and that must be replayed last.
        if (stamp < before) {
          byStamp.computeIfAbsent(stamp, unused -> new ArrayList<>()).addFirst(version);
        }
        if (counts.add(version.getKey(), 1) + 1 == versionsMax) {
          floor = Math.max(floor, stamp);
        }
      }
      span = Spans.after(span, page);
    }
    return new Versions(byStamp, floor);
  }

  /** A copy has its source's stamps, but is whole only at those that a sync or backup brought. */
  private long firstReadable(Branch branch, long stamp) {
    if (!branch.getMirror() && stamp >= branch.getRestoredAt()) {
      return stamp;
    }
    LongStream whole =
        branch.getMirror()
            ? branch.getPublishedList().stream().mapToLong(Published::getStamp)
            : LongStream.concat(
                LongStream.of(branch.getRestoredAt()),
                retained.pinned(branch).stream().mapToLong(each -> each));
    return whole.filter(each -> each >= stamp).min().orElse(stamp);
  }

  private void replay(Layer layer, Versions versions) {
    CatalogView catalog = gateway.catalog().view();
    Branch branch = Snapshots.branch(catalog, layer.id());
    long afterLast = before <= layer.stamp() ? before : Long.MAX_VALUE;
    for (Map.Entry<Long, List<Version>> commit : versions.byStamp().entrySet()) {
      for (Version version : commit.getValue()) {
        live.compute(version.getKey(), (key, old) -> version.hasValue() ? version : null);
      }
      long stamp = commit.getKey();
      long next = requireNonNullElse(versions.byStamp().higherKey(stamp), afterLast);
      if (stamp >= versions.floor() && wasSpared(catalog, branch, stamp, next)) {
        note(branch, stamp);
      }
      if (stamp == versions.floor()) {
        newestFirst.clear();
        revisionsBytes = 0;
        cut = false;
        reached = next;
      }
    }
  }

  /** Where pruning may have been, what is left need not be a state that ever was. */
  private static boolean wasSpared(CatalogView catalog, Branch branch, long stamp, long next) {
    if (next == Long.MAX_VALUE || !branch.getMirror()) {
      return next > catalog.horizon();
    }
    return branch.getPublishedList().stream()
        .anyMatch(each -> stamp <= each.getStamp() && each.getStamp() < next);
  }

  private void note(Branch branch, long stamp) {
    EntityState former = state;
    state = Entities.state(List.copyOf(live.values()));
    EntityChange change = Entities.change(id, former, state);
    if (change != null) {
      long micros =
          branch.getMirror()
              ? Stamps.firstUnixMicrosWith(stamp)
              : new WallTimes(gateway.catalog().view()).firstUnixMicrosWith(stamp);
      newestFirst.addFirst(
          Revision.newBuilder()
              .setStamp(stamp)
              .setUnixMillis(Math.ceilDiv(micros, 1000))
              .setUnixMicros(micros)
              .setBranch(branch.getName())
              .setChange(change)
              .build());
      revisionsBytes += newestFirst.getFirst().getSerializedSize();
      while (newestFirst.size() > (revisionsBytes > REVISIONS_BYTES ? 1 : versionsMax)) {
        revisionsBytes -= newestFirst.removeLast().getSerializedSize();
        cut = true;
      }
    }
  }
}
