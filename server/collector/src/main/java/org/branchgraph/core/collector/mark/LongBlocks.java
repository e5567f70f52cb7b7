package org.branchgraph.core.collector.mark;

import java.util.ArrayList;
import java.util.List;

/** A list that grows a block at a time, so that nothing is copied and no allocation is large. */
final class LongBlocks {
  private static final int BLOCK_BITS = 14;
  private static final int IN_BLOCK = (1 << BLOCK_BITS) - 1;

  private final List<long[]> blocks = new ArrayList<>();
  private int size;

  int size() {
    return size;
  }

  void add(long value) {
    if ((size & IN_BLOCK) == 0) {
      blocks.add(new long[IN_BLOCK + 1]);
    }
    set(size++, value);
  }

  long get(int index) {
    return blocks.get(index >>> BLOCK_BITS)[index & IN_BLOCK];
  }

  void set(int index, long value) {
    blocks.get(index >>> BLOCK_BITS)[index & IN_BLOCK] = value;
  }
}
