package org.branchgraph.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Link;

/** Builds and takes apart record keys and the keys of stored versions. */
public final class Keys {
  public static final String ROOT = "root";
  public static final int LAYER_BYTES = 4;
  public static final int STAMP_BYTES = 8;

  public static final int HASH_BYTES = 4;

  private Keys() {}

  public static ByteString header(String id) {
    return of(id, Part.HEADER);
  }

  public static ByteString prop(String id, String name) {
    return of(id, Part.PROP, name);
  }

  /**
   * The record that is live while the entity is kept. It is stored as a removed prop, under the one
   * name that no prop can have, so that whatever carries an entity's body carries it too.
   */
  public static ByteString kept(String id) {
    return prop(id, "");
  }

  public static boolean isKept(ByteString key) {
    return part(key) == Part.PROP && length(key, partOffset(key) + 1) == 0;
  }

  public static ByteString content(String id) {
    return of(id, Part.CONTENT);
  }

  public static ByteString condemned(String id) {
    return of(id, Part.CONDEMNED);
  }

  public static ByteString sourcesCondemned(String id) {
    return of(id, Part.SOURCES_CONDEMNED);
  }

  public static ByteString pardon(String id) {
    return of(id, Part.PARDON);
  }

  /** No record ever lives under it. Its tombstone stands for a commit whose versions are pruned. */
  public static ByteString trace(String id) {
    return of(id, Part.MERGED, "trace of a commit", "");
  }

  /** The key of the owner hash of this key's entity. */
  public static ByteString ownerHash(ByteString key) {
    byte[] hashKey = key.substring(0, partOffset(key) + 1).toByteArray();
    hashKey[hashKey.length - 1] = Part.OWNER_HASH.code();
    return UnsafeByteOperations.unsafeWrap(hashKey);
  }

  public static ByteString out(Link link) {
    return of(link.getSource(), Part.OUT, link.getType(), link.getTarget(), link.getKey());
  }

  public static ByteString in(Link link) {
    return of(link.getTarget(), Part.IN, link.getType(), link.getSource(), link.getKey());
  }

  /** The source and the target, given a link's outgoing key. */
  public static List<String> ends(ByteString outgoing) {
    return List.of(entity(outgoing), rest(outgoing).get(1));
  }

  /** The key of the same link at its other end. */
  public static ByteString mirrorOf(ByteString linkKey) {
    Link link = link(linkKey).build();
    return part(linkKey) == Part.OUT ? in(link) : out(link);
  }

  /** For an incoming link, its key at the source, which owns it; for other records, their own. */
  public static ByteString atSource(ByteString key) {
    return part(key) == Part.IN ? mirrorOf(key) : key;
  }

  /** The records that a delete of the key's entity removes along with this one, itself included. */
  public static List<ByteString> goingWith(ByteString key) {
    Part part = part(key);
    return part == Part.OUT
        ? List.of(key, mirrorOf(key))
        : part.isBody() ? List.of(key) : List.of();
  }

  /** A key, or with too few texts the prefix of some. */
  public static ByteString of(String id, Part part, String... texts) {
    return UnsafeByteOperations.unsafeWrap(encode(id, part, texts));
  }

  static byte[] encode(String id, Part part, String... texts) {
    byte[] idBytes = id.getBytes(UTF_8);
    int size = HASH_BYTES + 2 + idBytes.length + 1;
    for (String text : texts) {
      size += 2 + text.length();
    }
    byte[] key = new byte[size];
    Slice.INT.set(key, 0, IdHash.of(idBytes));
    int at = putText(key, HASH_BYTES, idBytes);
    key[at++] = part.code();
    for (String text : texts) {
      byte[] bytes = text.getBytes(UTF_8);
      if (bytes.length != text.length()) {
        key = Arrays.copyOf(key, key.length + bytes.length - text.length());
      }
      at = putText(key, at, bytes);
    }
    return key;
  }

  private static int putText(byte[] key, int at, byte[] text) {
    Slice.SHORT.set(key, at, (short) text.length);
    System.arraycopy(text, 0, key, at + 2, text.length);
    return at + 2 + text.length;
  }

  public static String entity(ByteString key) {
    return text(key, HASH_BYTES);
  }

  public static Part part(ByteString key) {
    return Part.of(key.byteAt(partOffset(key)));
  }

  /** Whether these bytes name a record, unlike some bounds of spans. */
  public static boolean isRecord(ByteString key) {
    return key.size() > HASH_BYTES + 2
        && key.size() > partOffset(key)
        && Byte.toUnsignedInt(key.byteAt(partOffset(key))) < Part.COUNT;
  }

  /** Whether the two keys belong to one entity. */
  public static boolean sameEntity(ByteString key, ByteString other) {
    int length = partOffset(key);
    if (other.size() <= length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (key.byteAt(i) != other.byteAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** How many texts follow the part, or -1 if the bytes are not laid out as a key. */
  public static int countTexts(ByteString key) {
    int at = skipText(key, HASH_BYTES);
    if (at >= key.size() || key.byteAt(at) < 0 || key.byteAt(at) >= Part.COUNT) {
      return -1;
    }
    int texts = 0;
    for (at++; at < key.size(); at = skipText(key, at)) {
      texts++;
    }
    return at == key.size() ? texts : -1;
  }

  private static int skipText(ByteString key, int at) {
    if (at + 2 > key.size()) {
      return Integer.MAX_VALUE;
    }
    int length = length(key, at);
    return length > Limits.NAME_BYTES_MAX ? Integer.MAX_VALUE : at + 2 + length;
  }

  /** The length of the prefix that all keys of the entity share. */
  public static int partOffset(ByteString key) {
    return HASH_BYTES + 2 + length(key, HASH_BYTES);
  }

  /** What follows the part: a prop's name, or a link's type, other end and key. */
  public static List<String> rest(ByteString key) {
    List<String> texts = new ArrayList<>(3);
    for (int at = partOffset(key) + 1; at < key.size(); at += 2 + length(key, at)) {
      texts.add(text(key, at));
    }
    return texts;
  }

  /** The link that a key of either direction names, without its props. */
  public static Link.Builder link(ByteString key) {
    int type = partOffset(key) + 1;
    int far = type + 2 + length(key, type);
    int last = far + 2 + length(key, far);
    boolean outgoing = part(key) == Part.OUT;
    // As bytes, because most links are only on their way to a client.
    return Link.newBuilder()
        .setSourceBytes(slice(key, outgoing ? HASH_BYTES : far))
        .setTypeBytes(slice(key, type))
        .setTargetBytes(slice(key, outgoing ? far : HASH_BYTES))
        .setKeyBytes(slice(key, last));
  }

  /** The hash of the key's entity, from 0 to below 2^32. */
  public static long hash(ByteString key) {
    return (long) length(key, 0) << 16 | length(key, 2);
  }

  /** Of an id's bytes, the 64 bits whose low half is its {@link #hash}. */
  public static long wideHash(byte[] bytes, int offset, int length) {
    return IdHash.wide(bytes, offset, length);
  }

  public static long position(int layer, ByteString key) {
    return firstPosition(layer) | hash(key);
  }

  public static long firstPosition(int layer) {
    return (long) layer << 32;
  }

  /** The {@link #hash} of the entities at a position. */
  public static long hashAt(long position) {
    return Integer.toUnsignedLong((int) position);
  }

  public static int layerAt(long position) {
    return (int) (position >> 32);
  }

  public static byte[] stored(int layer, ByteString key, long stamp) {
    Slice bytes = Slice.of(key);
    return stored(layer, bytes.array, bytes.from, bytes.to, stamp);
  }

  static byte[] stored(int layer, byte[] key, int from, int to, long stamp) {
    byte[] stored = new byte[LAYER_BYTES + to - from + STAMP_BYTES];
    Slice.INT.set(stored, 0, layer);
    System.arraycopy(key, from, stored, LAYER_BYTES, to - from);
    Slice.LONG.set(stored, stored.length - STAMP_BYTES, ~stamp);
    return stored;
  }

  /** Sorts just before every stored version of the key. */
  public static byte[] storedBound(int layer, ByteString key) {
    return storedBound(layer, key.toByteArray());
  }

  static byte[] storedBound(int layer, byte[] key) {
    byte[] bound = new byte[LAYER_BYTES + key.length];
    Slice.INT.set(bound, 0, layer);
    System.arraycopy(key, 0, bound, LAYER_BYTES, key.length);
    return bound;
  }

  public static ByteString recordKey(byte[] stored) {
    return ByteString.copyFrom(stored, LAYER_BYTES, stored.length - LAYER_BYTES - STAMP_BYTES);
  }

  public static long stamp(byte[] stored) {
    return ~(long) Slice.LONG.get(stored, stored.length - STAMP_BYTES);
  }

  public static Part storedPart(byte[] stored) {
    return Part.of(stored[storedPartOffset(stored)]);
  }

  /** Sorts just before the same entity's stored versions of the part with this code. */
  public static byte[] storedBoundOfPart(byte[] stored, byte code) {
    byte[] bound = Arrays.copyOf(stored, storedPartOffset(stored) + 1);
    bound[bound.length - 1] = code;
    return bound;
  }

  private static int storedPartOffset(byte[] stored) {
    int idOffset = LAYER_BYTES + HASH_BYTES;
    return idOffset + 2 + (short) Slice.SHORT.get(stored, idOffset);
  }

  public static int layer(byte[] stored) {
    return (int) Slice.INT.get(stored, 0);
  }

  private static int length(ByteString key, int offset) {
    return (key.byteAt(offset) & 0xff) << 8 | (key.byteAt(offset + 1) & 0xff);
  }

  private static String text(ByteString key, int offset) {
    return slice(key, offset).toStringUtf8();
  }

  private static ByteString slice(ByteString key, int offset) {
    return key.substring(offset + 2, offset + 2 + length(key, offset));
  }
}
