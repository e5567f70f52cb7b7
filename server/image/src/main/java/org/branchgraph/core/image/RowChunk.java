package org.branchgraph.core.image;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** A chunk in the {@link RowFormat}. Immutable. */
final class RowChunk {
  final ByteBuffer bytes;
  final int rows;
  final long firstStamp;

  /** The rows end here. */
  final int formsAt;

  private final int startsAt;
  private final BlockIndex blocks;
  private final int omittedAt;

  RowChunk(ByteBuffer bytes) {
    this.bytes = bytes;
    ByteBuffer header = bytes.slice(0, RowFormat.HEADER_BYTES);
    rows = header.getInt();
    formsAt = header.getInt();
    startsAt = header.getInt();
    int blocksAt = header.getInt();
    omittedAt = header.getInt();
    firstStamp = header.getLong();
    blocks = new BlockIndex(bytes, blocksAt, omittedAt, formsAt);
  }

  BlockIndex blocks() {
    return blocks;
  }

  int formAt(int number) {
    return formsAt + bytes.getInt(startsAt + Integer.BYTES * number);
  }

  IntStream omittedHashes() {
    return IntStream.iterate(omittedAt, at -> at < bytes.limit(), at -> at + Integer.BYTES)
        .map(bytes::getInt);
  }
}
