package org.branchgraph.files;

import java.nio.charset.StandardCharsets;
import org.branchgraph.api.IdHash;

/**
 * An entity's id with two independent hashes. Their 96 bits stand in for the text in tables, where
 * comparing it would cost several more cache misses for each row.
 */
record Id(String text, long hash, int check) {
  static Id of(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new Id(text, IdHash.wide(utf8, 0, utf8.length), text.hashCode());
  }

  /** Ids that are near each other by this lie in one shard, and side by side on its disks. */
  int place() {
    return (int) hash;
  }

  /** Interleaves the ends' places, so that links that are near each other join few shards. */
  static int placeOfLink(Id source, Id target) {
    return Integer.expand(source.place() >>> Short.SIZE, 0xAAAAAAAA)
        | Integer.expand(target.place() >>> Short.SIZE, 0x55555555);
  }
}
