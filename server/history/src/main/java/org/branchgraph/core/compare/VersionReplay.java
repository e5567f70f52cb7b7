package org.branchgraph.core.compare;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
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
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * Replays the newest versions of one entity below a stamp, from the oldest ancestor to the branch
 * itself. It reads only so many of each record, since a busy entity may have millions.
 */
final class VersionReplay {
  private static final int REVISIONS_BYTES = 16 << 20;
  private static final String DOING = "reading the history";
  private static final int RECORD_BYTES = 4 << 20;

  /** Each commit costs a decoding of the whole entity. This bounds their sum in one layer. */
  private static final int STATES_BYTES = 32 << 20;

  private final Catalog catalog;
  private final Router router;
  private final ViewReader reader;
  private final Retained retained;
  private final String id;
  private final long before;
  private final int versionsMax;
  private final SortedMap<ByteString, Version> live = new TreeMap<>(Spans.ORDER);
  private final Deque<Revision> newestFirst = new ArrayDeque<>();
  private @Nullable EntityState state;
  private long reached;
  private long liveBytes;
  private long revisionsBytes;
  private long statesWeight;
  private boolean cut;

  VersionReplay(
      Catalog catalog, Router router, ViewReader reader, String id, long before, int versionsMax) {
    this.catalog = catalog;
    this.router = router;
    this.reader = reader;
    retained = new Retained(catalog.view());
    this.id = id;
    this.before = before;
    this.versionsMax = versionsMax;
  }

  /** Returns the newest revisions first, and at most as many as it reads of one record. */
  List<Revision> run(View view, Deadline deadline) {
    for (Layer layer : view.layers().reversed()) {
      replay(layer, read(layer, deadline), deadline);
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

  private NewestCommits read(Layer layer, Deadline deadline) {
    NewestCommits commits = new NewestCommits(versionsMax);
    Branch branch = Snapshots.branch(catalog.view(), layer.id());
    for (Span span = Entities.body(id); span != null; ) {
      Page page = page(layer, Math.min(layer.stamp(), before - 1), span, deadline);
      for (Collection<Version> record :
          Multimaps.index(Pages.versions(page), Version::getKey).asMap().values()) {
        take(layer, branch, List.copyOf(record), commits, deadline);
      }
      span = Spans.after(span, page);
      deadline.account().cover(weight(commits) + page.bytes(), deadline);
    }
    commits.keepAtMost(Math.max(2, STATES_BYTES / (1 + liveBytes + commits.bytes())));
    return commits;
  }

  private Page page(Layer layer, long stamp, Span span, Deadline deadline) {
    deadline.giveWay(DOING);
    ScanSpec.Builder spec = layer.spec(versionsMax, false).setHistoryBytes(RECORD_BYTES);
    return ViewDiff.history(router, reader, spec.setStamp(stamp), span, deadline);
  }

  /**
   * Takes one record's versions, newest first. If the shard may have left older ones out, the last
   * is the floor. On a copy many can count as one commit, so it reads on until it has two.
   */
  private void take(
      Layer layer, Branch branch, List<Version> first, NewestCommits commits, Deadline deadline) {
    long newest = 0;
    for (List<Version> versions = first; ; ) {
      long stamp = 0;
      for (Version version : versions) {
        stamp = firstReadable(branch, Math.max(version.getStamp(), branch.getRebasedAt()));
        if (stamp < before) {
          newest = Math.max(newest, stamp);
          commits.add(stamp, copyOf(version));
        }
      }
      if (!ViewDiff.mayBeCut(versions, versionsMax, RECORD_BYTES)) {
        return;
      } else if (stamp < newest) {
        commits.foldUpTo(stamp);
        return;
      }
      Version last = versions.getLast();
      versions =
          Pages.versions(page(layer, last.getStamp() - 1, Spans.of(last.getKey()), deadline));
    }
  }

  /** A slice would keep its whole page alive. */
  private static Version copyOf(Version version) {
    return Protos.parse(Version.parser(), version.toByteString());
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

  private void replay(Layer layer, NewestCommits commits, Deadline deadline) {
    CatalogView catalogView = catalog.view();
    Branch branch = Snapshots.branch(catalogView, layer.id());
    long afterLast = before <= layer.stamp() ? before : Long.MAX_VALUE;
    NavigableMap<Long, Collection<Version>> byStamp = commits.byStamp();
    for (Map.Entry<Long, Collection<Version>> commit : byStamp.entrySet()) {
      commit.getValue().forEach(this::apply);
      long stamp = commit.getKey();
      long next = requireNonNullElse(byStamp.higherKey(stamp), afterLast);
      if (wasSpared(catalogView, branch, stamp, next)) {
        deadline.giveWay(DOING);
        long nextState = Pages.TEXT_GROWTH * Math.min(liveBytes, Limits.PROPS_BYTES_MAX);
        deadline.account().cover(weight(commits) + nextState, deadline);
        note(branch, stamp);
      }
      if (stamp == commits.floor()) {
        newestFirst.clear();
        revisionsBytes = 0;
        statesWeight = state == null ? 0 : Entities.weight(state);
        cut = false;
        reached = next;
      }
    }
  }

  /** How much of the heap the replay holds. Neighbouring revisions share a state. */
  private long weight(NewestCommits commits) {
    return liveBytes + commits.bytes() + statesWeight;
  }

  private void apply(Version version) {
    Version old =
        version.hasValue() ? live.put(version.getKey(), version) : live.remove(version.getKey());
    liveBytes += version.hasValue() ? NewestCommits.weight(version) : 0;
    liveBytes -= old == null ? 0 : NewestCommits.weight(old);
  }

  /** Where pruning may have been, what is left need not be a state that ever was. */
  private static boolean wasSpared(CatalogView catalog, Branch branch, long stamp, long next) {
    if (next == Long.MAX_VALUE || !branch.getMirror()) {
      return next > Retention.horizon(catalog, branch.getId());
    }
    return branch.getPublishedList().stream()
        .anyMatch(each -> stamp <= each.getStamp() && each.getStamp() < next);
  }

  static Revision revision(CatalogView catalog, Branch branch, long stamp, EntityChange change) {
    long micros =
        branch.getMirror()
            ? Stamps.firstUnixMicrosWith(stamp)
            : new WallTimes(catalog).firstUnixMicrosWith(stamp);
    return Revision.newBuilder()
        .setStamp(stamp)
        .setUnixMillis(Math.ceilDiv(micros, 1000))
        .setUnixMicros(micros)
        .setBranch(branch.getName())
        .setChange(Slots.withRealContent(change))
        .build();
  }

  private void note(Branch branch, long stamp) {
    EntityState former = state;
    state = Entities.state(List.copyOf(live.values()));
    EntityChange change = Entities.change(id, former, state);
    if (change != null) {
      newestFirst.addFirst(revision(catalog.view(), branch, stamp, change));
      revisionsBytes += newestFirst.getFirst().getSerializedSize();
      statesWeight += Entities.weight(change.getAfter());
      while (newestFirst.size() > (revisionsBytes > REVISIONS_BYTES ? 1 : versionsMax)) {
        Revision oldest = newestFirst.removeLast();
        revisionsBytes -= oldest.getSerializedSize();
        statesWeight -= Entities.weight(oldest.getChange().getBefore());
        cut = true;
      }
    }
  }
}
