package org.branchgraph.core.collector.mark;

/** What each layer holds on each entity, with its links' targets, in primitive arrays. */
final class Vertices {
  static final int NONE = -1;

  /** For each vertex its fingerprint, and then its layer and first link: one miss of the cache. */
  private final LongBlocks vertices = new LongBlocks();

  private final LongBlocks targets = new LongBlocks();

  /** Adds a vertex, which owns the targets added before the next. */
  int add(int layer, long fingerprint) {
    vertices.add(fingerprint);
    vertices.add((long) layer << 32 | targets.size());
    return count() - 1;
  }

  void addTarget(long fingerprint) {
    targets.add(fingerprint);
  }

  int count() {
    return vertices.size() / 2;
  }

  long fingerprint(int vertex) {
    return vertices.get(2 * vertex);
  }

  int layer(int vertex) {
    return (int) (vertices.get(2 * vertex + 1) >> 32);
  }

  /** The vertex's links are those from this one to the first link of the vertex after it. */
  int firstLink(int vertex) {
    return vertex == count() ? targets.size() : (int) vertices.get(2 * vertex + 1);
  }

  long target(int link) {
    return targets.get(link);
  }
}
