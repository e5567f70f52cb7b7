package org.branchgraph.core.runtime;

/**
 * Stamps: 49 bits of 4-microsecond ticks since 2025, then 14 bits for the shard that issued the
 * stamp, which keeps the stamps of different shards apart.
 */
public final class Stamps {
  public static final int ISSUER_BITS = 14;
  public static final int ISSUERS = 1 << ISSUER_BITS;
  public static final long MILLISECOND = 250L << ISSUER_BITS;
  public static final long SECOND = 1000 * MILLISECOND;

  private static final long EPOCH_MICROS = 1_735_689_600_000_000L;

  private Stamps() {}

  public static long fromUnixMicros(long micros) {
    return (micros - EPOCH_MICROS) / 4 << ISSUER_BITS;
  }

  public static long toUnixMicros(long stamp) {
    return (stamp >> ISSUER_BITS) * 4 + EPOCH_MICROS;
  }

  /** The first time whose stamp is not below this one. */
  public static long firstUnixMicrosWith(long stamp) {
    return toUnixMicros(stamp + ISSUERS - 1);
  }

  public static long toUnixMillis(long stamp) {
    return toUnixMicros(stamp) / 1000;
  }

  /** The bits that mark a shard's stamps. No two shards that exist at once have the same. */
  public static int issuerOf(int shard) {
    return shard & (ISSUERS - 1);
  }

  public static boolean isIssuedBy(long stamp, int shard) {
    return issuerOf((int) stamp) == issuerOf(shard);
  }

  /** A stamp of this shard, above the given one. */
  public static long next(long after, int shard) {
    return ((after >> ISSUER_BITS) + 1) << ISSUER_BITS | issuerOf(shard);
  }
}
