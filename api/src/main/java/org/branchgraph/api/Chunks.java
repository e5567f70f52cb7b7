package org.branchgraph.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * How files and Zarr stores are laid out in entities and links.
 *
 * <p>A <em>chunk</em> is an entity that never changes, since its id names its bytes. Its owner
 * links to it, and that link's key is the chunk's <em>slot</em>. The id starts with a hash of the
 * slot, so that a slot's link is found without listing the others. An <em>index</em> is a chunk
 * whose slots 0, 1, ... hold the parts of a large value.
 */
public final class Chunks {
  /** Of chunks, and of the links to them. */
  public static final String TYPE = "~chunk";

  /** The content of a file or an index whose bytes lie in chunks. */
  public static final ByteString STAND_IN =
      ByteString.copyFromUtf8("Branchgraph keeps this content in chunks. Open it as a file.\n");

  /** The prop beside {@link #STAND_IN} that has the real size. */
  public static final String SIZE = "~size";

  /** A file's prop with the hash of its top chunk. */
  public static final String HASH = "~hash";

  /** An index's prop with the size of each of its parts but the last. */
  public static final String PART_SIZE = "~part_size";

  public static final String FILE_SLOT = "file";

  /** Followed by a slash and a key, the prop that holds a store's metadata under that key. */
  public static final String METADATA = "~zarr";

  /** Likewise, beside the metadata of an array: a list with "name=length" for each dimension. */
  public static final String DIMENSIONS = "~dimensions";

  /** A store's prop: some slot may lie outside all arrays. */
  public static final String LOOSE_KEYS = "~loose_keys";

  public static final int BYTES = 1 << 20;
  public static final int PARTS_PER_INDEX = 1024;

  private static final String PREFIX = TYPE + "/";
  private static final int SLOT_HASH_BYTES = 8;
  private static final int HASH_BYTES = 16;
  private static final char DATA = '-';
  private static final char INDEX = '+';

  /** How many characters the ids of all chunks of one slot share. */
  public static final int SLOT_PREFIX_LENGTH = PREFIX.length() + 2 * SLOT_HASH_BYTES;

  public static final int ID_LENGTH = SLOT_PREFIX_LENGTH + 1 + 2 * HASH_BYTES;

  private Chunks() {}

  public static boolean isChunk(String id) {
    return id.length() == ID_LENGTH && id.startsWith(PREFIX);
  }

  /** Whether a prop of this name belongs to its entity's file or store, and not to the user. */
  public static boolean isHidden(String prop) {
    return prop.startsWith("~")
        && (prop.equals(SIZE)
            || prop.equals(HASH)
            || prop.equals(PART_SIZE)
            || describesStore(prop));
  }

  public static boolean describesStore(String prop) {
    return prop.startsWith(METADATA + "/")
        || prop.startsWith(DIMENSIONS + "/")
        || prop.equals(LOOSE_KEYS);
  }

  public static boolean fillsSlot(LinkOrBuilder link) {
    return fillsSlot(link.getSource(), link.getType(), link.getTarget(), link.getKey());
  }

  /** Whether it is a link of the only kind that may begin or end at a chunk. */
  public static boolean fillsSlot(String source, String type, String target, String key) {
    return type.equals(TYPE)
        && isChunk(target)
        && target.startsWith(slotPrefix(key))
        && (!isChunk(source) || isIndex(source));
  }

  public static boolean isIndex(String chunk) {
    return chunk.charAt(SLOT_PREFIX_LENGTH) == INDEX;
  }

  public static String slotPrefix(String slot) {
    return PREFIX + hash(ByteString.copyFrom(slot, UTF_8), SLOT_HASH_BYTES);
  }

  public static String id(String slot, ByteString data) {
    return slotPrefix(slot) + DATA + hash(data, HASH_BYTES);
  }

  public static String indexId(String slot, List<String> parts) {
    return slotPrefix(slot)
        + INDEX
        + hash(ByteString.copyFrom(String.join("", parts), UTF_8), HASH_BYTES);
  }

  /** The {@link #HASH} that content of over one chunk, and within one index, has as a file. */
  public static String fileHash(ByteString content) {
    List<String> parts = new ArrayList<>();
    for (int at = 0; at < content.size(); at += BYTES) {
      ByteString part = content.substring(at, Math.min(at + BYTES, content.size()));
      parts.add(id(Integer.toString(parts.size()), part));
    }
    return hashIn(indexId(FILE_SLOT, parts));
  }

  public static String hashIn(String chunk) {
    return chunk.substring(SLOT_PREFIX_LENGTH + 1);
  }

  /** Whether this is the content that the chunk's id names. */
  public static boolean names(String chunk, ByteString content) {
    return isIndex(chunk)
        ? content.equals(STAND_IN)
        : hashIn(chunk).equals(hash(content, HASH_BYTES));
  }

  private static String hash(ByteString data, int bytes) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      // A read-only buffer would be copied through a small array, which is slower than one copy.
      return HexFormat.of().formatHex(sha.digest(data.toByteArray()), 0, bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
