package org.branchgraph.files.scratch;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Of the rows that several threads find fault with, keeps the first in the files' order. */
public final class Earliest {
  private @Nullable Fact first;
  private String remark = "";
  private long count;

  public synchronized void offer(Fact fact, String remark) {
    count++;
    if (first == null || Fact.IN_FILE_ORDER.compare(fact, first) < 0) {
      this.first = fact;
      this.remark = remark;
    }
  }

  public synchronized long count() {
    return count;
  }

  public synchronized void ifAny(BiConsumer<Fact, String> action) {
    if (first != null) {
      action.accept(first, remark);
    }
  }
}
