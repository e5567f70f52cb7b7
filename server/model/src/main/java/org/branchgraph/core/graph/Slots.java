package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/** The records by which an entity holds {@link Chunks}: its links to them, and their layout. */
public final class Slots {
  /** What the content record of a file in chunks holds. */
  public static final ContentRef STAND_IN = Records.contentRef(Chunks.STAND_IN);

  private static final ByteString TYPE = ByteString.copyFromUtf8(Chunks.TYPE);

  private Slots() {}

  /** The entity's links to its chunks. Those of one slot lie together. */
  public static Span all(String owner) {
    return Spans.links(owner, false, Chunks.TYPE);
  }

  /** Has the slot's link, and those of any slot with the same hash. */
  public static Span around(String owner, String slot) {
    String prefix = Chunks.slotPrefix(slot);
    String padding = "0".repeat(Chunks.ID_LENGTH - prefix.length());
    ByteString key = Keys.of(owner, Part.OUT, Chunks.TYPE, prefix + padding);
    return Spans.of(key.substring(0, key.size() - padding.length()));
  }

  public static Link link(String owner, String slot, String chunk) {
    return Link.newBuilder()
        .setSource(owner)
        .setType(Chunks.TYPE)
        .setTarget(chunk)
        .setKey(slot)
        .build();
  }

  /** Whether it is the outgoing record of a link that fills a slot. */
  public static boolean isLink(ByteString key) {
    int type = Keys.partOffset(key) + 1 + Short.BYTES;
    return Keys.part(key) == Part.OUT
        && key.substring(type).startsWith(TYPE)
        && Keys.rest(key).getFirst().equals(Chunks.TYPE)
        && Chunks.isChunk(chunk(key));
  }

  /** Whether the record is one that diffs and the counts of merges leave out. */
  public static boolean isChunkOrLink(ByteString key) {
    return isLink(key) || Chunks.isChunk(Keys.entity(key));
  }

  public static String chunk(ByteString link) {
    return Keys.rest(link).get(1);
  }

  public static String slot(ByteString link) {
    return Keys.rest(link).getLast();
  }

  /** Takes the records {@link #around} the slot. It has several chunks only if it is damaged. */
  public static List<String> chunksIn(String slot, Page links) {
    return Pages.versions(links).stream()
        .map(Version::getKey)
        .filter(link -> slot(link).equals(slot))
        .map(Slots::chunk)
        .toList();
  }

  /** Whether the id is that of an index, and names just these links to its parts. */
  public static boolean areAllParts(String id, Collection<ByteString> links) {
    if (!Chunks.isChunk(id) || !Chunks.isIndex(id)) {
      return false;
    }
    Map<String, String> bySlot = new HashMap<>();
    links.forEach(link -> bySlot.put(slot(link), chunk(link)));
    List<String> parts =
        IntStream.range(0, links.size())
            .mapToObj(number -> bySlot.getOrDefault(Integer.toString(number), "missing"))
            .toList();
    return Chunks.hashIn(Chunks.indexId("", parts)).equals(Chunks.hashIn(id));
  }

  /** Whether a prop of this name says what the entity's chunks mean. */
  public static boolean isLayout(String prop) {
    return describedBy(prop) != null;
  }

  /** Whether the record is such a prop, or a link that fills a slot. */
  public static boolean isLayoutOrLink(ByteString key) {
    return Keys.part(key) == Part.PROP ? isLayout(Keys.rest(key).getFirst()) : isLink(key);
  }

  public static boolean hasLayout(EntityState state) {
    return state.getPropsList().stream().anyMatch(prop -> isLayout(prop.getName()));
  }

  /** The file's slot, or the key of a store's metadata with a slash before it. */
  public static @Nullable String describedBy(String prop) {
    if (!prop.startsWith("~")) {
      return null;
    } else if (prop.equals(Chunks.SIZE) || prop.equals(Chunks.HASH)) {
      return Chunks.FILE_SLOT;
    }
    for (String kind : List.of(Chunks.METADATA, Chunks.DIMENSIONS)) {
      if (prop.startsWith(kind + "/")) {
        return prop.substring(kind.length());
      }
    }
    return null;
  }

  /** Up to its last slash. The file's slot has none, and stands for itself. */
  public static String folder(String slot) {
    return slot.startsWith("/") ? slot.substring(0, slot.lastIndexOf('/') + 1) : Chunks.FILE_SLOT;
  }

  /** The folders of the arrays that these props describe. */
  public static List<String> arrays(List<Prop> props) {
    return props.stream()
        .map(Prop::getName)
        .filter(name -> name.startsWith(Chunks.DIMENSIONS + "/"))
        .map(name -> folder(name.substring(Chunks.DIMENSIONS.length())))
        .toList();
  }

  /** The folder of the outermost of these arrays that the slot lies in, or else its own. */
  public static String arrayOf(String slot, Set<String> arrays) {
    for (int end = slot.indexOf('/'); end >= 0; end = slot.indexOf('/', end + 1)) {
      if (arrays.contains(slot.substring(0, end + 1))) {
        return slot.substring(0, end + 1);
      }
    }
    return folder(slot);
  }

  /** A folder or a slot as Zarr names it. */
  public static String path(String slot) {
    return slot.replaceAll("^/|/$", "");
  }

  /** The real size of an entity whose content is the stand-in; -1 if its props give none. */
  public static long size(List<Prop> props) {
    return number(props, Chunks.SIZE);
  }

  /** With the size and the hash of the file, if it has the stand-in's. */
  public static EntityState withRealContent(EntityState state) {
    long size = size(state.getPropsList());
    if (size < 0 || !state.getContentHash().equals(STAND_IN.getHash())) {
      return state;
    }
    Value given = Records.byName(state.getPropsList()).get(Chunks.HASH);
    ByteString hash =
        given != null && given.getText().matches("[0-9a-f]{32}")
            ? ByteString.fromHex(given.getText())
            : state.getContentHash();
    return state.toBuilder().setContentSize(size).setContentHash(hash).build();
  }

  public static EntityChange withRealContent(EntityChange change) {
    EntityChange.Builder real = change.toBuilder();
    if (change.hasBefore()) {
      real.setBefore(withRealContent(change.getBefore()));
    }
    if (change.hasAfter()) {
      real.setAfter(withRealContent(change.getAfter()));
    }
    return real.build();
  }

  public static boolean hasStandIn(EntityState state) {
    return state.getContentHash().equals(STAND_IN.getHash());
  }

  /**
   * Whether the one is a file in chunks, and the other has the same bytes as plain content.
   *
   * @param content reads the latter, if it comes to that
   */
  public static boolean isFileOf(
      EntityState file, EntityState plain, Supplier<ByteString> content) {
    return hasStandIn(file)
        && !hasStandIn(plain)
        && size(file.getPropsList()) == plain.getContentSize()
        && withRealContent(file)
            .getContentHash()
            .equals(ByteString.fromHex(Chunks.fileHash(content.get())));
  }

  public static long number(List<Prop> props, String name) {
    return props.stream()
        .filter(prop -> prop.getName().equals(name) && prop.getValue().hasInteger())
        .mapToLong(prop -> prop.getValue().getInteger())
        .findFirst()
        .orElse(-1);
  }
}
