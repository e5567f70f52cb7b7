package org.branchgraph.core.store;

/** Walks forward through a key range. Do not keep one open across an await. */
public interface Cursor extends AutoCloseable {
  boolean valid();

  byte[] key();

  byte[] value();

  /** The length of the value, which a store may know without loading it. */
  default int valueBytes() {
    return value().length;
  }

  /** The value as {@link PackedContent}, which for most content is how the store has it. */
  default byte[] packedValue() {
    return PackedContent.pack(value());
  }

  void next();

  /** Moves to the first key at or after this one, which must not lie before the range. */
  void seek(byte[] key);

  @Override
  void close();
}
