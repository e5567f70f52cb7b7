package org.branchgraph.api;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The hash of an entity's id, which decides the shard that holds it. Part of the disk format. */
public final class IdHash {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private IdHash() {}

  /** Unsigned. */
  public static int of(byte[] utf8) {
    return (int) wide(utf8, 0, utf8.length);
  }

  /** The 64 bits whose low half is the hash. */
  public static long wide(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }
}
