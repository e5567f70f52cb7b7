package org.branchgraph.bench;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What the acknowledged commits must have left on one branch. May be shared between threads. */
@SuppressWarnings("EnumOrdinal") // It only indexes an array.
final class Acknowledged {
  /** The kinds of edits that no later one overwrites, so that each can be counted in the store. */
  enum Kind {
    ADDED_LINKS,
    REMOVED_LINKS,
    CREATED_ENTITIES
  }

  private final long[] counts = new long[Kind.values().length];
  private final Long2LongMap stamps = new Long2LongOpenHashMap(0);
  private final Long2LongMap values = new Long2LongOpenHashMap(0);

  synchronized void add(Kind kind, long count) {
    counts[kind.ordinal()] += count;
  }

  synchronized long count(Kind kind) {
    return counts[kind.ordinal()];
  }

  /** The highest stamp wins, and within one commit the last edit. */
  synchronized void set(int entity, int prop, long value, long stamp) {
    set(key(entity, prop), value, stamp);
  }

  private void set(long key, long value, long stamp) {
    if (stamp >= stamps.get(key)) {
      stamps.put(key, stamp);
      values.put(key, value);
    }
  }

  synchronized boolean isLastSet(int entity, int prop, long value) {
    return values.getOrDefault(key(entity, prop), -1) == value;
  }

  synchronized int propsSet() {
    return values.size();
  }

  synchronized void writeTo(DataOutput out) throws IOException {
    for (long count : counts) {
      out.writeLong(count);
    }
    out.writeInt(values.size());
    for (Long2LongMap.Entry value : values.long2LongEntrySet()) {
      out.writeLong(value.getLongKey());
      out.writeLong(value.getLongValue());
      out.writeLong(stamps.get(value.getLongKey()));
    }
  }

  /** Adds what another process has written out. */
  synchronized void mergeFrom(DataInput in) throws IOException {
    for (int kind = 0; kind < counts.length; kind++) {
      counts[kind] += in.readLong();
    }
    for (int left = in.readInt(); left > 0; left--) {
      set(in.readLong(), in.readLong(), in.readLong());
    }
  }

  private static long key(int entity, int prop) {
    return (long) entity << Integer.SIZE | prop;
  }
}
