package org.branchgraph.storage;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Cursor;
import org.jspecify.annotations.Nullable;

/** A cursor over sources, with all that must stay alive for them. It is filled and then started. */
final class SourceCursor implements Cursor {
  /** Newest first. */
  final List<SortedSource> sources = new ArrayList<>(4);

  final List<MergedSource.Clear> clears = new ArrayList<>(0);
  final List<Shared> held = new ArrayList<>(4);
  private @Nullable SortedSource merged;

  /** With the deletions. */
  SortedSource merge() {
    return sources.size() == 1 && clears.isEmpty()
        ? sources.getFirst()
        : new MergedSource(sources, clears);
  }

  void start() {
    merged = merge();
    skipDeletions(merged);
  }

  @Override
  public boolean valid() {
    return merged != null && merged.key != null;
  }

  @Override
  public byte[] key() {
    return Invariants.present(open().key, "a cursor within its range");
  }

  @Override
  public byte[] value() {
    Invariants.check(valid(), "a cursor is read within its range");
    return open().value();
  }

  @Override
  public byte[] packedValue() {
    return open().packedValue();
  }

  /** As {@link #next}, after reading the value against its checksums. */
  void verifyAndMoveOn() {
    open().verifyValue();
    next();
  }

  @Override
  public int valueBytes() {
    return open().valueBytes();
  }

  @Override
  public void next() {
    Invariants.check(valid(), "a cursor moves within its range");
    SortedSource source = open();
    source.next();
    skipDeletions(source);
  }

  @Override
  public void seek(byte[] key) {
    SortedSource source = open();
    source.seek(key);
    skipDeletions(source);
  }

  private SortedSource open() {
    return Invariants.present(merged, "an open cursor");
  }

  private static void skipDeletions(SortedSource source) {
    while (source.key != null && source.isDeletion()) {
      source.next();
    }
  }

  @Override
  public void close() {
    merged = null;
    sources.forEach(SortedSource::close);
    sources.clear();
    held.forEach(Shared::release);
    held.clear();
  }
}
