package org.branchgraph.storage;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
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
 * tier   = number(8) count(4) piece*
 * piece  = table(8) bytes(8) length(4) from length(4) to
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
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(stored));
    Map<Long, SortedTable> opened = new HashMap<>();
    try {
      List<Tier> tiers = new ArrayList<>();
      for (int tiersLeft = in.readInt(); tiersLeft > 0; tiersLeft--) {
        Tier tier = new Tier(in.readLong(), new ArrayList<>());
        for (int piecesLeft = in.readInt(); piecesLeft > 0; piecesLeft--) {
          long number = in.readLong();

          long bytes = in.readLong();
          Interval keys = new Interval(in.readNBytes(in.readInt()), in.readNBytes(in.readInt()));
          SortedTable table =
              opened.containsKey(number) ? opened.get(number) : opener.open(number, keys);
          if (table != null) {
            opened.put(number, table);
            tier.pieces().add(new Piece(table, keys, bytes));
          }
        }
        tiers.add(tier);
      }
      return new TierLayout(tiers);
    } finally {
      opened.values().forEach(SortedTable::release);
    }
  }

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(tiers.size());
    for (Tier tier : tiers) {
      out.writeLong(tier.number());
      out.writeInt(tier.pieces().size());
      for (Piece piece : tier.pieces()) {
        out.writeLong(piece.table().number);
        out.writeLong(piece.bytes());
        for (byte[] bound : List.of(piece.keys().from(), piece.keys().to())) {
          out.writeInt(bound.length);
          out.write(bound);
        }
      }
    }
    return bytes.toByteArray();
  }

  @Override
  void free() {
    tables.forEach(SortedTable::release);
  }
}
