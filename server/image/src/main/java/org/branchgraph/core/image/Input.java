package org.branchgraph.core.image;

import java.nio.ByteBuffer;

/** A position in bytes that several threads may read at once. */
final class Input {
  private final ByteBuffer bytes;
  int at;

  Input(ByteBuffer bytes, int at) {
    this.bytes = bytes;
    this.at = at;
  }

  int next() {
    return bytes.get(at++);
  }

  long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = next();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Reads a length, and returns where so many bytes end. */
  int end() {
    int length = (int) varint();
    return at + length;
  }

  void copyUntil(int end, Output to) {
    int start = to.extend(end - at);
    bytes.get(at, to.array(), start, end - at);
    at = end;
  }

  /** Copies the bytes that follow their length. */
  void copySized(Output to) {
    copyUntil(end(), to);
  }
}
