package org.branchgraph.core.shard.load;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.load.RowFrames.Row;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** Reads a range of a layer in the store. A load's rows are those with its stamp. All is slow. */
record LoadScans(Store store, long stamp) {
  private static final int MISSING_IDS_MAX = 16;
  private static final int PAGE_BYTES = 4 << 20;
  private static final int ID_OFFSET = Keys.LAYER_BYTES + Keys.HASH_BYTES;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** Whether it has any version but those of root's own state. */
  static boolean holdsMoreThanRoot(Store store, LoadRun range) {
    try (Cursor version = scan(store, range)) {
      for (; version.valid(); version.next()) {
        ByteString key = Keys.recordKey(version.key());
        if (!Keys.entity(key).equals(Keys.ROOT) || isLink(Keys.part(key))) {
          return true;
        }
      }
    }
    return false;
  }

  Tally tally(LoadRun range) {
    long entities = 0;
    long links = 0;
    long balance = 0;
    long digest = 0;
    List<String> missing = new ArrayList<>();
    byte[] owner = {};
    try (Cursor version = scan(store, range)) {
      for (; version.valid(); version.next()) {
        byte[] key = version.key();
        if (Keys.stamp(key) != stamp) {
          continue;
        }
        byte[] value = version.value();
        long ofValue = Keys.wideHash(value, 0, value.length);
        digest += mix(Keys.wideHash(key, 0, key.length), ofValue);
        Part part = Keys.storedPart(key);
        int idEnd = endOfText(key, ID_OFFSET);
        if (part == Part.HEADER) {
          entities++;
        } else if (!Arrays.equals(key, 0, idEnd, owner, 0, Math.min(idEnd, owner.length))) {
          String id = Keys.entity(Keys.recordKey(key));
          if (!id.equals(Keys.ROOT) && missing.size() < MISSING_IDS_MAX) {
            missing.add(id);
          }
        }
        owner = key;
        if (isLink(part)) {
          long hash = mix(hashOfLink(key, idEnd, part == Part.OUT), ofValue);
          links += part == Part.OUT ? 1 : 0;
          balance += part == Part.OUT ? hash : -hash;
        }
      }
    }
    return Tally.newBuilder()
        .setEntities(entities)
        .setLinks(links)
        .setLinkBalance(balance)
        .setDigest(digest)
        .addAllMissingIds(missing)
        .build();
  }

  /** From a stored key up to a position. */
  RowsPage.Builder page(byte[] from, long to) {
    byte[] end = KeyRange.ofPositions(Column.GRAPH, to, to).to();
    List<Row> rows = new ArrayList<>();
    try (Cursor version = store.scanOnce(new KeyRange(Column.GRAPH, from, end));
        Cursor content = store.scanOnce(new KeyRange(Column.CONTENT, from, end))) {
      for (int bytes = 0; version.valid() && bytes < PAGE_BYTES; version.next()) {
        byte[] key = version.key();
        while (content.valid() && Arrays.compareUnsigned(content.key(), key) < 0) {
          content.next();
        }
        if (Keys.stamp(key) == stamp) {
          rows.add(
              content.valid() && Arrays.equals(content.key(), key)
                  ? new Row(key, version.value(), content.packedValue())
                  : new Row(key, version.value()));
          bytes += rows.getLast().bytes();
        }
      }
      return RowsPage.newBuilder()
          .setRows(RowFrames.encode(rows))
          .setResume(version.valid() ? ByteString.copyFrom(version.key()) : ByteString.EMPTY);
    }
  }

  private static Cursor scan(Store store, LoadRun range) {
    return store.scanOnce(KeyRange.ofPositions(Column.GRAPH, range.getFrom(), range.getTo()));
  }

  private static boolean isLink(Part part) {
    return part == Part.OUT || part == Part.IN;
  }

  /** The same for the stored keys of both of its ends. */
  private static long hashOfLink(byte[] key, int idEnd, boolean outgoing) {
    int far = endOfText(key, idEnd + 1);
    long ofNear = hashOfText(key, ID_OFFSET);
    long ofFar = hashOfText(key, far);
    long ofEnds = outgoing ? mix(ofNear, ofFar) : mix(ofFar, ofNear);
    return mix(mix(ofEnds, hashOfText(key, idEnd + 1)), hashOfText(key, endOfText(key, far)));
  }

  private static long hashOfText(byte[] key, int at) {
    return Keys.wideHash(key, at, endOfText(key, at) - at);
  }

  private static int endOfText(byte[] key, int at) {
    return at + 2 + ((key[at] & 0xff) << 8 | (key[at + 1] & 0xff));
  }

  /** Not linear, or two links that swap an end would leave a sum as it is. */
  private static long mix(long first, long second) {
    long mixed = (first * ODD + second) * ODD;
    return (mixed ^ (mixed >>> 32)) * ODD;
  }
}
