package org.branchgraph.core.store;

/** The varint before a run of bytes, as protobuf writes it. It is trusted. */
public final class LengthPrefix {
  private static final int MORE = 0x80;

  private LengthPrefix() {}

  /** Where the bytes start whose length is written here. */
  public static int start(byte[] array, int prefix) {
    int at = prefix;
    while (array[at] < 0) {
      at++;
    }
    return at + 1;
  }

  public static int end(byte[] array, int prefix) {
    int start = start(array, prefix);
    int length = 0;
    for (int at = start - 1; at >= prefix; at--) {
      length = length << 7 | array[at] & (MORE - 1);
    }
    return start + length;
  }

  /** Returns where the bytes are to start. */
  public static int write(byte[] array, int prefix, int length) {
    int at = prefix;
    int rest = length;
    for (; rest >= MORE; rest >>>= 7) {
      array[at++] = (byte) (rest | MORE);
    }
    array[at] = (byte) rest;
    return at + 1;
  }
}
