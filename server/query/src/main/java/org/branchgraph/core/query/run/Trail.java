package org.branchgraph.core.query.run;

import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Node;
import org.branchgraph.core.query.value.Relationship;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** A path under way. It shares all but its last link with the one that it came from. */
final class Trail {
  /** Both are absent at the start. */
  private final @Nullable Trail previous;

  private final @Nullable Relationship link;
  final Node end;
  final int length;

  Trail(Node start) {
    previous = null;
    link = null;
    end = start;
    length = 0;
  }

  private Trail(Trail previous, Relationship link) {
    this.previous = previous;
    this.link = link;
    end = link.otherEnd(previous.end);
    length = previous.length + 1;
  }

  Trail then(Relationship next) {
    return new Trail(this, next);
  }

  Trail previous() {
    return Invariants.present(previous, "a trail with a link");
  }

  Relationship link() {
    return Invariants.present(link, "a trail with a link");
  }

  boolean uses(Relationship other, Meter meter) {
    for (Trail step = this; step.length > 0; step = step.previous()) {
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
