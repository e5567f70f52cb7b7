package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.branchgraph.api.IdHash;

/**
 * Sort keys for a bulk load. A commit costs a prepare and a decision on each shard that it touches,
 * and edits whose keys are near each other touch few.
 */
public final class LoadOrder {
  private LoadOrder() {}

  /** Entities that are near each other by this lie in one shard, and side by side on its disks. */
  public static int ofEntity(String id) {
    return IdHash.of(id.getBytes(UTF_8));
  }

  /** A link is stored at both ends, so this interleaves their keys into a Z-order curve. */
  public static int ofLink(String source, String target) {
    return spread(ofEntity(source) >>> Short.SIZE) << 1 | spread(ofEntity(target) >>> Short.SIZE);
  }

  /** Moves each of 16 bits to twice its index, as {@code Integer.expand} does from Java 19 on. */
  private static int spread(int bits) {
    bits = (bits | bits << 8) & 0x00FF00FF;
    bits = (bits | bits << 4) & 0x0F0F0F0F;
    bits = (bits | bits << 2) & 0x33333333;
    return (bits | bits << 1) & 0x55555555;
  }
}
