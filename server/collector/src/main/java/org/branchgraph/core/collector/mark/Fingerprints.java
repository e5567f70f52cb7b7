package org.branchgraph.core.collector.mark;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;

/**
 * The 64 bits that stand for an id in the mark. The high half is the entity's hash, so a
 * fingerprint also says where the entity is stored. Two ids with one fingerprint keep each other.
 */
public final class Fingerprints {
  private Fingerprints() {}

  public static long of(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return of(bytes, 0, bytes.length);
  }

  static long of(byte[] bytes, int offset, int length) {
    return Long.rotateLeft(Keys.wideHash(bytes, offset, length), 32);
  }

  static long position(int layer, long fingerprint) {
    return Keys.firstPosition(layer) | fingerprint >>> 32;
  }

  static long inLayer(int layer, long fingerprint) {
    return fingerprint ^ HashCommon.murmurHash3((long) layer);
  }

  /** Workers take equal ranges of hashes, so each reads few of a wide branch's shards. */
  public static int worker(long fingerprint, int workers) {
    return (int) ((fingerprint >>> 32) * workers >>> 32);
  }

  static long firstHash(int slice, int slices) {
    return Math.ceilDiv(Spans.HASHES * slice, slices);
  }
}
