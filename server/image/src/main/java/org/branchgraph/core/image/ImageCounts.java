package org.branchgraph.core.image;

import java.util.concurrent.atomic.LongAdder;

/** What one node's gateways have asked of images since it started. Thread-safe. */
public final class ImageCounts {
  /** Of entities, or of lists of links. */
  public static final class Kind {
    final LongAdder served = new LongAdder();
    final LongAdder missed = new LongAdder();
    final LongAdder calls = new LongAdder();

    public long served() {
      return served.sum();
    }

    /** Those that the shards had to give. */
    public long missed() {
      return missed.sum();
    }

    /** To holders. */
    public long calls() {
      return calls.sum();
    }
  }

  public final Kind entities = new Kind();
  public final Kind lists = new Kind();

  final LongAdder checks = new LongAdder();

  /** How often a roster has told an edit whether an entity exists. */
  public long checks() {
    return checks.sum();
  }

  Kind of(ImageKind kind) {
    return kind == ImageKind.ENTITIES ? entities : lists;
  }
}
