package org.branchgraph.sim.world;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted map, where null is the empty one. A change shares most of the old tree, so
 * keeping a past state, for a cursor or a crash, costs one reference.
 */
record Treap(
    byte[] key, byte[] value, int rank, @Nullable Treap left, @Nullable Treap right, long bytes) {
  private Treap(byte[] key, byte[] value, int rank, @Nullable Treap left, @Nullable Treap right) {
    this(key, value, rank, left, right, key.length + value.length + bytes(left) + bytes(right));
  }

  private static long bytes(@Nullable Treap tree) {
    return tree == null ? 0 : tree.bytes;
  }

  /** The size of the keys below this one, with their values. */
  static long bytesBelow(@Nullable Treap tree, byte[] key) {
    if (tree == null) {
      return 0;
    }
    return Arrays.compareUnsigned(tree.key, key) < 0
        ? tree.bytes - bytes(tree.right) + bytesBelow(tree.right, key)
        : bytesBelow(tree.left, key);
  }

  static Treap put(@Nullable Treap tree, byte[] key, byte[] value) {
    int rank = Hashing.murmur3_32_fixed().hashBytes(key).asInt();
    return insert(tree, new Treap(key, value, rank, null, null));
  }

  static byte @Nullable [] get(@Nullable Treap root, byte[] key) {
    Treap tree = root;
    while (tree != null) {
      int order = Arrays.compareUnsigned(key, tree.key);
      if (order == 0) {
        return tree.value;
      }
      tree = order < 0 ? tree.left : tree.right;
    }
    return null;
  }

  /** Removes the keys from one, inclusive, to another, exclusive. */
  static @Nullable Treap clear(@Nullable Treap tree, byte[] from, byte[] to) {
    if (tree == null) {
      return null;
    }
    if (Arrays.compareUnsigned(tree.key, from) < 0) {
      return tree.with(tree.left, clear(tree.right, from, to));
    }
    if (Arrays.compareUnsigned(tree.key, to) >= 0) {
      return tree.with(clear(tree.left, from, to), tree.right);
    }
    return join(clear(tree.left, from, to), clear(tree.right, from, to));
  }

  private static Treap insert(@Nullable Treap tree, Treap leaf) {
    if (tree == null) {
      return leaf;
    }
    int order = Arrays.compareUnsigned(leaf.key, tree.key);
    if (order == 0) {
      return leaf.with(tree.left, tree.right);
    }
    if (order < 0) {
      Treap child = insert(tree.left, leaf);
      return child.rank > tree.rank
          ? child.with(child.left, tree.with(child.right, tree.right))
          : tree.with(child, tree.right);
    }
    Treap child = insert(tree.right, leaf);
    return child.rank > tree.rank
        ? child.with(tree.with(tree.left, child.left), child.right)
        : tree.with(tree.left, child);
  }

  private static @Nullable Treap join(@Nullable Treap low, @Nullable Treap high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.rank > high.rank
        ? low.with(low.left, join(low.right, high))
        : high.with(join(low, high.left), high.right);
  }

  private Treap with(@Nullable Treap newLeft, @Nullable Treap newRight) {
    return new Treap(key, value, rank, newLeft, newRight);
  }
}
