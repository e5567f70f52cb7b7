package org.branchgraph.files.plan;

import java.util.function.BiConsumer;
import org.branchgraph.client.Link;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;

/** Finds the new links that have the source, type and key of a stored link to another target. */
final class MovedKeys {
  /** Sorts a stored link before the rows that have its key. */
  private static final int BEFORE_ROWS = -1;

  private final Sorter byKey;
  private volatile boolean hasStored;

  MovedKeys(Scratch scratch) {
    this.byKey = new Sorter(scratch);
  }

  /** Takes a link that stays although no row lists it. */
  void addStored(Link link) {
    hasStored = true;
    byKey.add(Fact.about(name(link), Tag.RIVAL, BEFORE_ROWS, 0, -1).naming(link));
  }

  void addNew(Fact row, Link link) {
    byKey.add(Fact.about(name(link), Tag.KEYED, row.file(), row.line(), row.number()));
  }

  /** Hands over each such row with the stored link. */
  void forEach(BiConsumer<Fact, Link> moved) {
    if (!hasStored) {
      return;
    }
    byKey.forEachRange(
        facts -> {
          while (facts.hasNext()) {
            Fact stored = facts.next();
            if (stored.tag() == Tag.RIVAL
                && facts.hasNext()
                && facts.peek().tag() == Tag.KEYED
                && facts.peek().name().equals(stored.name())) {
              moved.accept(facts.peek(), Link.of(stored.link()));
            }
          }
        });
  }

  private static String name(Link link) {
    return Fact.sourceAndType(link) + link.key();
  }
}
