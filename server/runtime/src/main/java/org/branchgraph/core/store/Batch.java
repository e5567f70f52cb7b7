package org.branchgraph.core.store;

import java.util.ArrayList;
import java.util.List;

/** Changes to apply together, in order. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too hot to copy.
public final class Batch {
  /** One change. */
  public sealed interface Change {}

  /** Sets a key. */
  public record Put(Column column, byte[] key, byte[] value) implements Change {}

  /** Sets a key of {@link Column#CONTENT}, to what a {@link PackedContent} holds. */
  public record PutPacked(byte[] key, byte[] packed) implements Change {}

  /** Removes a key. */
  public record Delete(Column column, byte[] key) implements Change {}

  /** Removes every key of a range. */
  public record Clear(KeyRange range) implements Change {}

  private final List<Change> changes = new ArrayList<>();

  public void put(Column column, byte[] key, byte[] value) {
    changes.add(new Put(column, key, value));
  }

  /** Spares the store the compression. */
  public void putPacked(byte[] key, byte[] packed) {
    changes.add(new PutPacked(key, packed));
  }

  public void delete(Column column, byte[] key) {
    changes.add(new Delete(column, key));
  }

  public void clear(KeyRange range) {
    changes.add(new Clear(range));
  }

  public List<Change> changes() {
    return changes;
  }
}
