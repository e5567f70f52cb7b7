package org.branchgraph.core.collector.sweep;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unmarked entities that some are linked with, as a {@link ComponentSearch} does, however
 * many links they have. It keeps only their ids and which of them link to which, as numbers.
 */
final class LargeSurvey {
  private static final int ENDS_AT_ONCE = 4096;
  private static final int BYTES_PER_MEMBER = 8;
  private static final int BYTES_PER_LINK = 8;

  /** The far end of a member's link. */
  private record End(int member, String id, boolean isSource) {}

  private final BranchAccess branch;
  private final Advice advice;
  private final long bytesMax;
  private final LongConsumer growth;
  private final IdTable ids = new IdTable();
  private final BitSet read = new BitSet();
  private final BitSet doomed = new BitSet();

  /** For each member, a chain of the members that it links to. Index 0 ends a chain. */
  private final IntArrayList firstLink = IntArrayList.of(0);

  private final IntArrayList nextLink = IntArrayList.of(0);
  private final IntArrayList linkTarget = IntArrayList.of(0);

  /** Sources are read first, since they have to go first. */
  private final IntArrayList upstream = new IntArrayList();

  private final List<End> ends = new ArrayList<>();
  private final BitSet kept = new BitSet();
  private long targetBytesMax;
  private int firstUnread = 1;
  private @Nullable String sourceLeftOut;
  private @Nullable String targetLeftOut;

  /**
   * @param growth is told how many bytes it takes, and may wait
   */
  LargeSurvey(BranchAccess branch, Advice advice, long bytesMax, LongConsumer growth) {
    this.growth = growth;
    this.branch = branch;
    this.advice = advice;
    this.bytesMax = bytesMax;
  }

  /** Dooms the members that exist, unless something that is not doomed links to them. */
  void explore(Collection<String> starts, boolean downstreamToo) {
    // The last quarter is for the sources of what has been taken in.
    targetBytesMax = bytesMax * 3 / 4;
    starts.forEach(id -> meet(new End(0, id, false)));
    targetBytesMax = downstreamToo ? targetBytesMax : 0;
    View view = branch.latest();
    for (IntList batch = unread(); !batch.isEmpty(); batch = unread()) {
      read(view, batch);
    }
    kept.stream().forEach(this::spare);
  }

  boolean has(String id) {
    return ids.find(id) != IdTable.MISSING;
  }

  boolean isDoomed(String id) {
    return doomed.get(ids.find(id));
  }

  BitSet doomed() {
    return doomed;
  }

  Stream<String> ids(BitSet members) {
    return members.stream().mapToObj(ids::id);
  }

  Stream<String> members() {
    return ids(read);
  }

  /** An unmarked source for which there was no room. */
  @Nullable String sourceLeftOut() {
    return sourceLeftOut;
  }

  @Nullable String targetLeftOut() {
    return targetLeftOut;
  }

  /** Keeps the entity, with all that is downstream of it. */
  void spare(String id) {
    spare(ids.find(id));
  }

  private void spare(int start) {
    IntArrayList open = IntArrayList.of(start);
    while (!open.isEmpty()) {
      int member = open.popInt();
      for (int link = firstLink.getInt(member); link != 0; link = nextLink.getInt(link)) {
        if (doomed.get(linkTarget.getInt(link))) {
          doomed.clear(linkTarget.getInt(link));
          open.push(linkTarget.getInt(link));
        }
      }
      firstLink.set(member, 0);
    }
    doomed.clear(start);
  }

  private IntList unread() {
    IntList batch = new IntArrayList();
    while (batch.size() < SpanReading.SPANS_AT_ONCE) {
      int member =
          upstream.isEmpty() ? (firstUnread = read.nextClearBit(firstUnread)) : upstream.popInt();
      if (member > ids.size()) {
        break;
      } else if (!read.get(member)) {
        read.set(member);
        batch.add(member);
      }
    }
    return batch;
  }

  private void read(View view, IntList members) {
    CandidateGraph findings = new CandidateGraph(branch, view);
    List<Candidate> batch = members.intStream().mapToObj(ids::id).map(findings::candidate).toList();
    findings.stream(batch, (version, index) -> note(members.getInt(index), version.getKey()));
    meetEnds();
    for (int i = 0; i < batch.size(); i++) {
      (batch.get(i).isDoomed() ? doomed : kept).set(members.getInt(i));
    }
  }

  private void note(int member, ByteString key) {
    Part part = Keys.part(key);
    if (part == Part.IN || part == Part.OUT) {
      End end = new End(member, Keys.rest(key).get(1), part == Part.IN);
      // Parallel links are adjacent.
      if (ends.isEmpty() || !ends.getLast().equals(end)) {
        ends.add(end);
      }
      if (ends.size() == ENDS_AT_ONCE) {
        meetEnds();
      }
    }
  }

  private void meetEnds() {
    Set<String> unmarked =
        new HashSet<>(
            advice.unmarkedOf(ends.stream().map(End::id).filter(id -> !has(id)).toList()));
    for (End end : ends) {
      if (unmarked.contains(end.id()) || has(end.id())) {
        meet(end);
      } else if (end.isSource()) {
        kept.set(end.member());
      }
    }
    ends.clear();
    // With the room that its arrays grow into.
    growth.accept(2 * bytes());
  }

  private long bytes() {
    return ids.bytes()
        + (long) ids.size() * BYTES_PER_MEMBER
        + (long) nextLink.size() * BYTES_PER_LINK;
  }

  private void meet(End end) {
    long bytes = bytes();
    if (!end.isSource() && !has(end.id())) {
      if (bytes < targetBytesMax) {
        add(end.id());
      } else if (targetLeftOut == null) {
        targetLeftOut = end.id();
      }
    } else if (end.isSource() && bytes >= bytesMax) {
      kept.set(end.member());
      sourceLeftOut = sourceLeftOut == null ? end.id() : sourceLeftOut;
    } else if (end.isSource()) {
      link(has(end.id()) ? ids.find(end.id()) : add(end.id()), end.member());
    }
  }

  private int add(String id) {
    firstLink.add(0);
    return ids.add(id);
  }

  private void link(int source, int target) {
    nextLink.add(firstLink.set(source, linkTarget.size()));
    linkTarget.add(target);
    if (!read.get(source)) {
      upstream.push(source);
    }
  }
}
