package org.branchgraph.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.storage.Tier.Piece;
import org.jspecify.annotations.Nullable;

/**
 * All tiers at one moment. It keeps their tables open.
 *
 * <pre>
 * stored = count(4) tier*
 * tier   = number(8), and its pieces as a list of {@link FileEntry}
 * </pre>
 */
final class TierLayout extends Shared {
  /** Opens a table by its number, or returns null to leave these keys of it out. */
  interface Opener {
    @Nullable SortedTable open(long number, Interval keys) throws IOException;
  }

  /** Newest first, and none empty. */
  final List<Tier> tiers;

  final Set<SortedTable> tables = new LinkedHashSet<>();

  TierLayout(List<Tier> tiers) {
    this.tiers = tiers.stream().filter(tier -> !tier.pieces().isEmpty()).toList();
    tiers.forEach(tier -> tier.pieces().forEach(piece -> tables.add(piece.table())));
    tables.forEach(SortedTable::hold);
  }

  static TierLayout decode(byte[] stored, Opener opener) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(stored);
    Map<Long, SortedTable> opened = new HashMap<>();
    try {
      List<Tier> tiers = new ArrayList<>();
      for (int tiersLeft = in.getInt(); tiersLeft > 0; tiersLeft--) {
        Tier tier = new Tier(in.getLong(), new ArrayList<>());
        for (FileEntry piece : FileEntry.readList(in)) {
          long number = piece.number();
          Interval keys = piece.keys();
          SortedTable table =
              opened.containsKey(number) ? opened.get(number) : opener.open(number, keys);
          if (table != null) {
            opened.put(number, table);
            tier.pieces().add(new Piece(table, keys, piece.bytes()));
          }
        }
        tiers.add(tier);
      }
      return new TierLayout(tiers);
    } finally {
      opened.values().forEach(SortedTable::release);
    }
  }

  byte[] encode() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeInt(tiers.size());
    for (Tier tier : tiers) {
      out.writeLong(tier.number());
      FileEntry.write(
          tier.pieces().stream()
              .map(piece -> new FileEntry(piece.table().number, piece.bytes(), piece.keys()))
              .toList(),
          out);
    }
    return out.toByteArray();
  }

  @Override
  void free() {
    tables.forEach(SortedTable::release);
  }
}
