package org.branchgraph.storage;

import static java.util.Arrays.compareUnsigned;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * One sorted run of records, made of pieces of tables. Erasing a range only cuts the pieces.
 *
 * @param number a tier with a higher one has the newer changes
 * @param pieces in key order, and disjoint
 */
record Tier(long number, List<Piece> pieces) {
  /** The keys of a table that count, and about how many bytes they take. */
  record Piece(SortedTable table, Interval keys, long bytes) {
    Piece(SortedTable table, Interval keys) {
      this(table, keys, table.approximateBytes(keys));
    }
  }

  long bytes() {
    return pieces.stream().mapToLong(Piece::bytes).sum();
  }

  long approximateBytes(Interval keys) {
    long bytes = 0;
    for (Piece piece : overlapping(keys)) {
      bytes += piece.table().approximateBytes(piece.keys().within(keys));
    }
    return bytes;
  }

  Tier without(Interval gone) {
    List<Piece> cut = overlapping(gone);
    if (cut.isEmpty()) {
      return this;
    }
    int first = reaching(gone.from());
    List<Piece> left = new ArrayList<>(pieces.subList(0, first));
    keep(cut.getFirst().table(), cut.getFirst().keys().endingAt(gone.from()), left);
    keep(cut.getLast().table(), cut.getLast().keys().startingAt(gone.to()), left);
    left.addAll(pieces.subList(first + cut.size(), pieces.size()));
    return new Tier(number, left);
  }

  private static void keep(SortedTable table, Interval keys, List<Piece> into) {
    if (!keys.isEmpty()) {
      into.add(new Piece(table, keys));
    }
  }

  /** The piece must lie in a gap. */
  Tier with(Piece piece) {
    Invariants.check(overlapping(piece.keys()).isEmpty(), "a tier's pieces are disjoint");
    List<Piece> all = new ArrayList<>(pieces);
    all.add(reaching(piece.keys().from()), piece);
    return new Tier(number, all);
  }

  /** For keys with one prefix. False only if it has none of them. */
  boolean mayHave(Interval keys, boolean mayWait) {
    long prefix = Prefixes.of(keys.from());
    for (int i = reaching(keys.from()); startsBefore(i, keys.to()); i++) {
      if (pieces.get(i).table().mayHave(prefix, mayWait)) {
        return true;
      }
    }
    return false;
  }

  /** At the start of the keys. */
  SortedSource read(Interval keys, boolean mayWait) {
    SortedSource source = new Walk(this, keys.to(), mayWait);
    source.seek(keys.from());
    return source;
  }

  private List<Piece> overlapping(Interval keys) {
    int first = reaching(keys.from());
    int end = first;
    while (!keys.isEmpty() && startsBefore(end, keys.to())) {
      end++;
    }
    return pieces.subList(first, end);
  }

  private boolean startsBefore(int piece, byte[] key) {
    return piece < pieces.size() && compareUnsigned(pieces.get(piece).keys().from(), key) < 0;
  }

  /** The first piece that ends after the key. */
  private int reaching(byte[] key) {
    int low = 0;
    for (int high = pieces.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareUnsigned(pieces.get(middle).keys().to(), key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static final class Walk extends SortedSource {
    private final Tier tier;
    private final byte[] end;
    private final boolean mayWait;
    private int piece;
    private @Nullable SortedSource within;

    Walk(Tier tier, byte[] end, boolean mayWait) {
      this.tier = tier;
      this.end = end;
      this.mayWait = mayWait;
    }

    @Override
    boolean isDeletion() {
      return within().isDeletion();
    }

    @Override
    byte[] value() {
      return within().value();
    }

    @Override
    int valueBytes() {
      return within().valueBytes();
    }

    @Override
    void next() {
      SortedSource source = within();
      source.next();
      key = source.key;
      prefix = source.prefix;
      if (key == null) {
        seek(tier.pieces.get(piece).keys().to());
      }
    }

    @Override
    void seek(byte[] target) {
      arriveAt(null);
      for (int i = tier.reaching(target); key == null && tier.startsBefore(i, end); i++) {
        Interval keys = tier.pieces.get(i).keys().endingAt(end).startingAt(target);
        if (keys.isEmpty()) {
          return;
        }
        if (within == null || i != piece) {
          within = new TableSource(tier.pieces.get(i).table(), keys.to(), mayWait);
          piece = i;
        }
        within.seek(keys.from());
        arriveAt(within.key);
      }
    }

    private SortedSource within() {
      return Invariants.present(within, "a source that has found a key");
    }
  }
}
