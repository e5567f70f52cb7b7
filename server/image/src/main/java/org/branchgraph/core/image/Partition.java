package org.branchgraph.core.image;

import java.util.Collections;
import java.util.List;

/** Divides ids into ranges, one for each part of an image. */
final class Partition {
  private final List<SplitId> bounds;

  /** Takes the lowest id of each part but the first. */
  Partition(List<String> bounds) {
    this.bounds = bounds.stream().map(SplitId::of).toList();
  }

  int parts() {
    return bounds.size() + 1;
  }

  int partOf(SplitId id) {
    int found = Collections.binarySearch(bounds, id);
    return found < 0 ? -found - 1 : found + 1;
  }
}
