package org.branchgraph.files.plan;

import static org.branchgraph.files.Graph.ROOT;

import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.files.scratch.Scratch;

/**
 * The shape of the imported graph, in temporary files: its ids as numbers, and its links as pairs.
 */
public final class Outline {
  // An entity's marks.
  private static final long DROPPED = 1;
  private static final long REACHED = 2;
  private static final long COVERED = 4;
  private static final long HEAD = 8;

  private final Scratch scratch;
  private final long links;
  private final AtomicLong entities = new AtomicLong(1);
  private final Scratch.Longs sources;
  private final Scratch.Longs targets;
  private final Scratch.Longs marks;

  /** A link whose ends are never set leads from root to root, and so changes nothing. */
  public Outline(Scratch scratch, long entitiesMax, long links) {
    this.scratch = scratch;
    this.links = links;
    this.sources = scratch.longs(links);
    this.targets = scratch.longs(links);
    this.marks = scratch.longs(entitiesMax + 1);
  }

  /** Gives an id its number. Call it once for each. */
  public long number(String id) {
    return id.equals(ROOT) ? 0 : entities.getAndIncrement();
  }

  public void setEnd(long link, boolean source, long entity) {
    (source ? sources : targets).set(link, entity);
  }

  /** Leaves out an entity, and with it its links. */
  void drop(long entity) {
    mark(entity, DROPPED | REACHED | COVERED);
  }

  boolean isLinkKept(long link) {
    return isSourceKept(link) && !has(targets.get(link), DROPPED);
  }

  boolean isSourceKept(long link) {
    return !has(sources.get(link), DROPPED);
  }

  public boolean isHead(long entity) {
    return has(entity, HEAD);
  }

  /**
   * Marks the fewest entities from which, together with root, all are reached: one from each
   * strongly connected component that no link enters.
   *
   * <p>A first round starts a walk at every entity that no earlier walk has reached. A later start
   * may reach an earlier one, but never the other way round, so a second round over the starts in
   * reverse keeps exactly those that nothing else reaches. The starts follow the order of the
   * links, since that of the entities' numbers differs from run to run.
   */
  public void findHeads() {
    var walks = new Walks();
    walks.markFrom(0, REACHED | COVERED);
    Scratch.Longs starts = scratch.longs(entities.get());
    long count = 0;
    for (long i = 0; i < links + entities.get(); i++) {
      long start = i < links ? sources.get(i) : i - links;
      if (!has(start, REACHED)) {
        starts.set(count++, start);
        walks.markFrom(start, REACHED);
      }
    }
    while (count > 0) {
      long start = starts.get(--count);
      if (!has(start, COVERED)) {
        mark(start, HEAD);
        walks.markFrom(start, COVERED);
      }
    }
  }

  private boolean has(long entity, long mark) {
    return (marks.get(entity) & mark) != 0;
  }

  private void mark(long entity, long mark) {
    marks.set(entity, marks.get(entity) | mark);
  }

  /** The links as a list for each source. */
  private final class Walks {
    /** One more than the number of a source's first link, so that 0 can mean none. */
    private final Scratch.Longs first = scratch.longs(entities.get());

    private final Scratch.Longs next = scratch.longs(links);
    private final Scratch.Longs stack = scratch.longs(entities.get());

    Walks() {
      for (long link = 0; link < links; link++) {
        next.set(link, first.get(sources.get(link)));
        first.set(sources.get(link), link + 1);
      }
    }

    void markFrom(long start, long mark) {
      mark(start, mark);
      stack.set(0, start);
      for (long depth = 1; depth > 0; ) {
        for (long link = first.get(stack.get(--depth)); link != 0; link = next.get(link - 1)) {
          long target = targets.get(link - 1);
          if (!has(target, mark)) {
            mark(target, mark);
            stack.set(depth++, target);
          }
        }
      }
    }
  }
}
