package org.branchgraph.storage;

import static java.util.Arrays.compareUnsigned;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lays sources over each other. It leaves closing them to its maker. */
final class MergedSource extends SortedSource {
  /** Hides the changes in its interval that came before it. */
  record Clear(Interval keys, long sequence) {}

  private final SortedSource[] sources;
  private final List<Clear> clears;
  private int top;

  /** The lowest prefix that another source than the top one is at. */
  private long rival;

  /** From the present key up to below this prefix, nothing is cleared. */
  private long nextClear = Long.MIN_VALUE;

  /**
   * @param sources newest first, each at its start
   */
  MergedSource(List<SortedSource> sources, List<Clear> clears) {
    this.sources = sources.toArray(new SortedSource[0]);
    this.clears = clears;
    settle();
  }

  @Override
  boolean isDeletion() {
    return sources[top].isDeletion();
  }

  @Override
  byte[] value() {
    return sources[top].value();
  }

  @Override
  byte[] packedValue() {
    return sources[top].packedValue();
  }

  @Override
  void verifyValue() {
    sources[top].verifyValue();
  }

  @Override
  int valueBytes() {
    return sources[top].valueBytes();
  }

  @Override
  void next() {
    SortedSource source = sources[top];
    source.next();
    if (source.prefix < rival && source.prefix < nextClear) {
      key = source.key;
      prefix = source.prefix;
    } else {
      settle();
    }
  }

  @Override
  void seek(byte[] target) {
    boolean forward = key != null && compareUnsigned(key, target) <= 0;
    nextClear = forward ? nextClear : Long.MIN_VALUE;
    for (SortedSource source : sources) {
      if (!forward || (source.key != null && compareUnsigned(source.key, target) < 0)) {
        source.seek(target);
      }
    }
    settle();
  }

  private void settle() {
    findLowest();
    for (Clear clear = hiding(); clear != null; clear = hiding()) {
      if (sources[top].sequence() == STORED) {
        sources[top].seek(clear.keys().to());
      } else {
        sources[top].next();
      }
      findLowest();
    }
  }

  /** Also moves older sources past the changes that it sees to be replaced. */
  private void findLowest() {
    key = null;
    prefix = Long.MAX_VALUE;
    rival = Long.MAX_VALUE;
    for (int i = 0; i < sources.length; i++) {
      SortedSource source = sources[i];
      if (source.key == null) {
        continue;
      }
      int order =
          key == null || source.prefix < prefix
              ? -1
              : source.prefix > prefix ? 1 : compareUnsigned(source.key, key);
      if (order < 0) {
        rival = Math.min(rival, prefix);
        key = source.key;
        prefix = source.prefix;
        top = i;
      } else {
        if (order == 0) {
          source.next();
        }
        rival = Math.min(rival, source.prefix);
      }
    }
  }

  private @Nullable Clear hiding() {
    if (key == null || prefix < nextClear) {
      return null;
    }
    long next = Long.MAX_VALUE;
    for (Clear clear : clears) {
      if (compareUnsigned(key, clear.keys().to()) < 0) {
        if (clear.sequence() > sources[top].sequence() && clear.keys().contains(key)) {
          return clear;
        }
        next = Math.min(next, Prefixes.of(clear.keys().from()));
      }
    }
    nextClear = next;
    return null;
  }
}
