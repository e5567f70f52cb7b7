package org.branchgraph.sim.world;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** Fails on any use that would be undefined with a native iterator. */
final class TreapCursor implements Cursor {
  private final @Nullable Treap root;
  private final KeyRange range;
  private final Runnable onStep;

  /** Told of seeks too. */
  private final Runnable onMove;

  /** The current node, then its ancestors that are still to come. */
  private final Deque<Treap> path = new ArrayDeque<>();

  private boolean closed;

  TreapCursor(@Nullable Treap root, KeyRange range, Runnable onStep, Runnable onMove) {
    this.onMove = onMove;
    this.onStep = onStep;
    this.root = root;
    this.range = range;
    seek(range.from());
  }

  @Override
  public boolean valid() {
    Invariants.check(!closed, "a cursor is not used once closed");
    return !path.isEmpty() && Arrays.compareUnsigned(path.getFirst().key(), range.to()) < 0;
  }

  @Override
  public byte[] key() {
    return current().key().clone();
  }

  @Override
  public byte[] value() {
    return current().value().clone();
  }

  @Override
  public void next() {
    onStep.run();
    onMove.run();
    Treap tree = current().right();
    path.pop();
    for (; tree != null; tree = tree.left()) {
      path.push(tree);
    }
  }

  @Override
  public void seek(byte[] key) {
    Invariants.check(Arrays.compareUnsigned(key, range.from()) >= 0, "no seek before the range");
    onMove.run();
    path.clear();
    Treap tree = root;
    while (tree != null) {
      if (Arrays.compareUnsigned(tree.key(), key) >= 0) {
        path.push(tree);
        tree = tree.left();
      } else {
        tree = tree.right();
      }
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private Treap current() {
    Invariants.check(valid(), "a cursor is read only while valid");
    return path.getFirst();
  }
}
