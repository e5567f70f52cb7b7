package org.branchgraph.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/** Turns entities and links into records, and back. */
public final class Records {
  private Records() {}

  public static Version of(ByteString key, ByteString value) {
    return Version.newBuilder().setKey(key).setValue(value).build();
  }

  public static Version of(ByteString key, MessageLite value) {
    return of(key, value.toByteString());
  }

  public static Version tombstone(ByteString key) {
    return Version.newBuilder().setKey(key).build();
  }

  /** With a key of its own: one that was read keeps its whole page in memory. */
  public static Version detached(Version version) {
    return version.toBuilder()
        .setKey(ByteString.copyFrom(version.getKey().asReadOnlyByteBuffer()))
        .build();
  }

  public static Version header(String id, String type, List<Prop> props) {
    return of(Keys.header(id), headerValue(type, props));
  }

  public static ByteString headerValue(String type, List<Prop> props) {
    return Header.newBuilder().setType(type).addAllProps(tidy(props)).build().toByteString();
  }

  /** Its values share the header's bytes. */
  public static PackedHeader packedHeader(ByteString value) {
    Slice bytes = Slice.of(value);
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes.array, bytes.from, bytes.size()).newCodedInput();
    input.enableAliasing(true);
    try {
      return PackedHeader.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The type in a header's value, which comes before the props. */
  public static String type(ByteString header) {
    Slice bytes = Slice.of(header);
    if (header.isEmpty() || Encoder.number(bytes.array, bytes.from) != Header.TYPE_FIELD_NUMBER) {
      return "";
    }
    int start = Encoder.start(bytes.array, bytes.from);
    return new String(bytes.array, start, Encoder.end(bytes.array, bytes.from) - start, UTF_8);
  }

  /** A header's encoded values, by name. */
  public static Map<String, ByteString> createdProps(ByteString header) {
    Map<String, ByteString> values = new LinkedHashMap<>();
    packedHeader(header)
        .getPropsList()
        .forEach(prop -> values.put(prop.getName(), prop.getValue()));
    return values;
  }

  /**
   * What keeps the entity, or else releases it. A chunk is never kept, but goes with its owners.
   */
  public static Version kept(String id, boolean kept) {
    return kept && !Chunks.isChunk(id)
        ? of(Keys.kept(id), ByteString.EMPTY)
        : tombstone(Keys.kept(id));
  }

  public static Version content(String id, ByteString content) {
    Version.Builder record = Version.newBuilder().setKey(Keys.content(id));
    if (!content.isEmpty()) {
      record.setValue(contentRef(content).toByteString()).setContent(content);
    }
    return record.build();
  }

  public static ContentRef contentRef(ByteString content) {
    byte[] hash = Hashing.xxh3_128().hashBytesTo128Bits(content.toByteArray()).toByteArray();
    return ContentRef.newBuilder()
        .setHash(ByteString.copyFrom(hash))
        .setSize(content.size())
        .build();
  }

  /** The value of both of a link's records. */
  public static ByteString linkValue(Link link) {
    ByteString props = linkValue(link.getPropsList());
    return link.getOriginsCount() == 0 ? props : Origins.with(props, link.getOriginsList());
  }

  public static ByteString linkValue(List<Prop> props) {
    return props.isEmpty()
        ? ByteString.EMPTY
        : LinkProps.newBuilder().addAllProps(tidy(props)).build().toByteString();
  }

  /** The props in a link's value, with their lists {@linkplain PackedLists packed}. */
  public static List<Prop> packedLinkProps(ByteString value) {
    return Protos.parse(PackedLinkProps.parser(), value).getPropsList().stream()
        .map(prop -> packedProp(prop.getName(), prop.getValue()))
        .toList();
  }

  static Prop packedProp(String name, ByteString value) {
    return Prop.newBuilder().setName(name).setValue(PackedLists.decode(value)).build();
  }

  /** The link that a live record of either direction stands for, with its lists packed. */
  public static Link link(Version version) {
    Link.Builder link = Keys.link(version.getKey());
    if (!version.getValue().isEmpty()) {
      link.addAllProps(packedLinkProps(version.getValue()));
      link.addAllOrigins(Origins.of(version.getValue()));
    }
    return link.build();
  }

  /**
   * Folds one entity's live records, in key order, into the entity with its props sorted by name;
   * null if it has no header. Links are passed over.
   */
  public static @Nullable Entity entity(Page records) {
    return Messages.exists(records)
        ? Protos.parse(Entity.parser(), Messages.entity(records))
        : null;
  }

  public static @Nullable Entity entity(List<Version> records) {
    return entity(Pages.of(records, ByteString.EMPTY));
  }

  /** The props of the entity whose live records these are. */
  public static List<Prop> props(Page records) {
    Entity entity = entity(records);
    return entity == null ? List.of() : entity.getPropsList();
  }

  /** The override that a live prop record stands for, with a list packed. */
  public static Prop prop(Version version) {
    return packedProp(Keys.rest(version.getKey()).getFirst(), version.getValue());
  }

  public static Map<String, Value> byName(List<Prop> props) {
    Map<String, Value> values = new LinkedHashMap<>();
    props.forEach(prop -> values.put(prop.getName(), prop.getValue()));
    return values;
  }

  /** Sorted by name, with the last value of each, and without the removed. */
  public static Collection<Prop> tidy(List<Prop> props) {
    SortedMap<String, Prop> byName = new TreeMap<>();
    for (Prop prop : props) {
      if (Values.isMissing(prop.getValue())) {
        byName.remove(prop.getName());
      } else {
        byName.put(prop.getName(), prop);
      }
    }
    return byName.values();
  }
}
