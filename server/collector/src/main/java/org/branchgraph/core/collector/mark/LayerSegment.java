package org.branchgraph.core.collector.mark;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Keys;

/**
 * What one layer holds on the entities in a range of positions, as fingerprints in one array. It
 * depends on neither the time nor the forks, so it serves one mark after another. Immutable.
 */
final class LayerSegment {
  /** What a link, or an entity's being kept, is or was if it does not simply stand. */
  enum Past {
    /** A user removed it at the first stamp. */
    REMOVED,
    /** It went with its source. */
    SWEPT,
    /** It stood between the two stamps. */
    LINKED,
    KEPT,
    /** The entity itself did not exist between the two stamps. */
    ABSENT;

    private static final Past[] ALL = values();
  }

  /** The stamp of an entity that no user has written. */
  static final long NEVER = Long.MIN_VALUE;

  // An entity is its fingerprint, two stamps, its counts and oldest source, then targets and past.
  private static final int NEWEST = 1;
  private static final int BORN = 2;
  private static final int COUNTS = 3;
  private static final int OLDEST_SOURCE = 4;
  private static final int HEAD = 5;
  private static final int PAST = 5;
  private static final int COUNT_BITS = 28;
  private static final int COUNT_MAX = (1 << COUNT_BITS) - 1;

  /** Its own, and its entry's in a map. */
  private static final int OVERHEAD_BYTES = 128;

  final long from;
  final long to;

  /** Tells the branch from an earlier one with its id. */
  final long createdIn;

  private final long[] words;

  private LayerSegment(long from, long to, long createdIn, long[] words) {
    this.from = from;
    this.to = to;
    this.createdIn = createdIn;
    this.words = words;
  }

  int size() {
    return words.length;
  }

  long bytes() {
    return OVERHEAD_BYTES + (long) Long.BYTES * words.length;
  }

  /** The part that lies in a range. */
  LayerSegment within(long start, long end) {
    if (start <= from && end >= to) {
      return this;
    }
    int first = find(0, start);
    long[] some = Arrays.copyOfRange(words, first, find(first, end));
    return new LayerSegment(Math.max(from, start), Math.min(to, end), createdIn, some);
  }

  /** The offset of the first entity, from this offset on, that lies at or after the position. */
  int find(int offset, long position) {
    int layer = Keys.layerAt(from);
    int at = offset;
    while (at < words.length && Fingerprints.position(layer, words[at]) < position) {
      at = next(at);
    }
    return at;
  }

  private int next(int entity) {
    return firstPast(entity) + PAST * ((int) (words[entity + COUNTS] >> COUNT_BITS) & COUNT_MAX);
  }

  private int firstPast(int entity) {
    return entity + HEAD + ((int) words[entity + COUNTS] & COUNT_MAX);
  }

  /** Adds what it means for a mark with these branches. */
  void summarize(Lineage lineage, MarkPlan plan, LayerSummary.Builder summary) {
    List<Branch> forks = lineage.forks(summary.getLayer(), 0, Long.MAX_VALUE);
    long firstFork = forks.isEmpty() ? Long.MAX_VALUE : forks.getFirst().getForkedAt();
    long old = lineage.oldUpTo(summary.getLayer());
    for (int at = 0; at < words.length; at = next(at)) {
      int traits = (int) (words[at + COUNTS] >>> 2 * COUNT_BITS);
      long changed = (traits & Traits.KEPT) != 0 ? Long.MAX_VALUE : words[at + NEWEST];
      boolean root = addIfYoung(words[at], changed, old, plan, summary);
      boolean unsuspected = root || (traits & Traits.DELETED) != 0;
      traits &= Traits.CREATED | Traits.FLAGGED | (unsuspected ? 0 : Traits.WRITTEN);
      int past = firstPast(at);
      if (traits == Traits.WRITTEN && past == at + HEAD) {
        summary.addWritten(words[at]);
      } else if (traits != 0 || past > at + HEAD) {
        summary.addOldestSources(words[at + OLDEST_SOURCE]);
        summary.addEntities(words[at]).addTraits(traits).addDegrees(past - at - HEAD);
        summary.addBirths(words[at + BORN] > firstFork ? words[at + BORN] : 0);
      }
      for (int link = at + HEAD; link < past; link++) {
        summary.addTargets(words[link]);
      }
      for (int end = next(at); past < end; past += PAST) {
        summarizePast(words[at], past, lineage, plan, summary);
      }
    }
  }

  private static boolean addIfYoung(
      long entity, long changed, long old, MarkPlan plan, LayerSummary.Builder summary) {
    if (changed > plan.getRecent()) {
      summary.addRoots(entity);
    } else if (changed > old) {
      summary.addYoung(entity);
    }
    return changed > old;
  }

  private void summarizePast(
      long source, int at, Lineage lineage, MarkPlan plan, LayerSummary.Builder summary) {
    Past kind = Past.ALL[(int) words[at]];
    long link = words[at + 1];
    long target = words[at + 2];
    long stamp = words[at + 3];
    long until = words[at + 4];
    if (kind == Past.REMOVED || kind == Past.SWEPT) {
      if (kind == Past.REMOVED) {
        addIfYoung(target, stamp, lineage.oldUpTo(summary.getLayer()), plan, summary);
      }
      if (lineage.parent(summary.getLayer()) != 0) {
        summary.addCuts(CutLink.newBuilder().setLink(link).setStamp(stamp));
      }
    } else if (lineage.forks(summary.getLayer(), stamp, until).isEmpty()) {
      return;
    } else if (kind == Past.ABSENT) {
      summary.addGapsBuilder().setEntity(source).setFrom(stamp).setUntil(until);
    } else {
      BequeathedLink.Builder bequest =
          BequeathedLink.newBuilder()
              .setLink(link)
              .setTarget(target)
              .setFrom(stamp)
              .setUntil(until);
      summary.addBequeathed(kind == Past.LINKED ? bequest.setSource(source) : bequest);
    }
  }

  /** Takes entities in the order of their positions, each after its links. */
  static final class Builder {
    private final LongArrayList words = new LongArrayList();
    private final LongArrayList targets = new LongArrayList();
    private final LongArrayList past = new LongArrayList();

    void addTarget(long target) {
      targets.add(target);
    }

    @SuppressWarnings("EnumOrdinal") // Never stored or sent.
    void addPast(Past kind, long link, long target, long stamp, long until) {
      past.addElements(past.size(), new long[] {kind.ordinal(), link, target, stamp, until});
    }

    void endEntity(long entity, long newest, long born, int traits, long oldestSource) {
      words.add(entity);
      words.add(newest);
      words.add(born);
      words.add(((long) traits << COUNT_BITS | past.size() / PAST) << COUNT_BITS | targets.size());
      words.add(oldestSource);
      words.addElements(words.size(), targets.elements(), 0, targets.size());
      words.addElements(words.size(), past.elements(), 0, past.size());
      targets.clear();
      past.clear();
    }

    /** Takes over another's entities between two offsets. */
    void copy(LayerSegment other, int start, int end) {
      words.ensureCapacity(other.size());
      words.addElements(words.size(), other.words, start, end - start);
    }

    LayerSegment build(long from, long to, long createdIn) {
      return new LayerSegment(from, to, createdIn, words.toLongArray());
    }
  }
}
