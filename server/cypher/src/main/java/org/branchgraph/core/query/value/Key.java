package org.branchgraph.core.query.value;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A value as the key of a hash table, with the equality of {@code DISTINCT}: 1 is 1.0, null is
 * null, and NaN is NaN. It is comparable, so that keys whose hashes collide are still found
 * quickly.
 */
public final class Key implements Comparable<Key> {
  /** With its entry in the table, and without its value. */
  public static final int BYTES = Meter.ENTRY_BYTES + Meter.OBJECT_BYTES;

  private final Object value;
  private final int hash;
  private final Meter meter;

  public Key(Object value, Meter meter) {
    this.value = value;
    this.meter = meter;
    hash = hash(value);
  }

  private int hash(Object part) {
    meter.tick(1);
    return switch (part) {
      case Null _ -> 0;
      case Number number ->
          Long.hashCode(HashCommon.mix(Double.doubleToLongBits(number.doubleValue() + 0.0)));
      case List<?> list -> {
        int all = 1;
        for (Object item : list) {
          all = HashCommon.mix(all + hash(item));
        }
        yield all;
      }
      case Map<?, ?> map ->
          map.entrySet().stream()
              .mapToInt(entry -> hash(List.of(entry.getKey(), entry.getValue())))
              .sum();
      case Path path -> hash(List.of(path.start(), path.links()));
      case String text -> {
        meter.pass(text.length());
        yield text.hashCode();
      }
      default -> part.hashCode();
    };
  }

  @Override
  public int compareTo(Key other) {
    return Comparisons.order(value, other.value, meter);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && compareTo(key) == 0;
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
