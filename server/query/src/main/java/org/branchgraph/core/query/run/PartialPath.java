package org.branchgraph.core.query.run;

import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Relationship;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** A path under way. It shares all but its last link with the one that it came from. */
final class PartialPath {
  /** Both are absent at the start. */
  private final @Nullable PartialPath previous;

  private final @Nullable Relationship link;
  final NodeValue end;
  final int length;

  /** What all its links take. */
  final long linkBytes;

  PartialPath(NodeValue start) {
    previous = null;
    link = null;
    end = start;
    length = 0;
    linkBytes = 0;
  }

  private PartialPath(PartialPath previous, Relationship link) {
    this.previous = previous;
    this.link = link;
    end = link.otherEnd(previous.end);
    length = previous.length + 1;
    linkBytes = previous.linkBytes + 2 * Meter.OBJECT_BYTES + link.bytes();
  }

  PartialPath then(Relationship next) {
    return new PartialPath(this, next);
  }

  PartialPath previous() {
    return Invariants.present(previous, "a trail with a link");
  }

  Relationship link() {
    return Invariants.present(link, "a trail with a link");
  }

  boolean uses(Relationship other, Meter meter) {
    for (PartialPath step = this; step.length > 0; step = step.previous()) {
      meter.tick(1);
      if (step.link().equals(other)) {
        return true;
      }
    }
    return false;
  }

  /** What it takes beyond the trail that it came from. */
  long weigh(Meter meter) {
    return 2 * Meter.OBJECT_BYTES + (link == null ? 0 : meter.weigh(link));
  }
}
