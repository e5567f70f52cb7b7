package org.branchgraph.core.store;

import java.util.Arrays;

/** A buffer that one thread uses again and again, so that a look-up leaves no garbage. */
public final class Scratch {
  private static final byte[] NONE = {};

  private byte[] array;
  private int size;

  public Scratch() {
    array = NONE;
  }

  public Scratch(int capacity) {
    array = new byte[capacity];
  }

  /** It is another after the buffer has grown. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public Scratch clear() {
    size = 0;
    return this;
  }

  /** Adds so many bytes, which the caller is to fill, and returns where they start. */
  public int extend(int bytes) {
    int start = size;
    size = Math.addExact(size, bytes);
    if (size > array.length) {
      array = Arrays.copyOf(array, Math.max(size, start + start / 2));
    }
    return start;
  }

  public void append(byte[] bytes, int from, int to) {
    int start = extend(to - from);
    System.arraycopy(bytes, from, array, start, to - from);
  }

  /** Appends the lowest byte. */
  public void appendByte(long value) {
    int at = extend(1);
    array[at] = (byte) value;
  }

  public void appendVarint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      appendByte(rest | 0x80);
    }
    appendByte(rest);
  }

  public void truncate(int bytes) {
    size = bytes;
  }
}
