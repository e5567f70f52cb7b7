package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.branchgraph.api.Entity;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.jspecify.annotations.Nullable;

/**
 * A row as an encoded entity or link, with all that can be worked out without knowing the other
 * rows.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
sealed interface Encoded {
  HashFunction HASH = Hashing.farmHashFingerprint64();
  int CONTENT_BYTES_MAX = 16 << 20;
  int EDIT_BYTES_MAX = 64 << 20;

  long line();

  record EntityRow(long line, Id id, byte[] bytes, long hash) implements Encoded {}

  /** A row that names at most one end. An outlet links to nothing, but is an entity. */
  record LooseEnd(long line, @Nullable Id id) implements Encoded {}

  /**
   * A link.
   *
   * @param name a hash of its ends, type and key
   * @param props a hash of its props
   * @param keyed whether the row gave the key
   */
  record LinkRow(
      long line,
      Id source,
      Id target,
      Link link,
      byte[] bytes,
      long name,
      long props,
      boolean keyed)
      implements Encoded {
    /**
     * The link for a row without a key, if so many said the same before. So parallel links stay
     * apart, whichever files and imports they come in, and a repeated import finds its own links
     * again, whatever the order of the rows.
     */
    byte[] repeated(int earlier) {
      return earlier == 0
          ? bytes
          : checked(link.toBuilder().setKey(link.getKey() + "-" + earlier).build());
    }
  }

  static Encoded entity(Row row, ImportOptions options) {
    if (row.id == null) {
      throw new BadValue("the id is empty; fill it in, or remove the row");
    }
    if (row.content.size() > CONTENT_BYTES_MAX) {
      throw new BadValue("the content of %s is over the limit of 16 MiB", quote(row.id));
    }
    var entity = Entity.newBuilder().setId(row.id).addAllProps(row.props).setContent(row.content);
    entity.setType(Objects.requireNonNullElse(row.type, options.type));
    entity.setKept(row.kept || (options.attach && !row.id.equals(Outline.ROOT)));
    byte[] bytes = checked(entity.build());
    return new EntityRow(row.line, Id.of(row.id), bytes, IdHash.wide(bytes, 0, bytes.length));
  }

  /**
   * A link without a key gets one made from its props.
   *
   * @param alsoEntity whether the row describes an entity too. Its props then stay out of the key,
   *     so that importing a corrected table updates its links rather than doubling them.
   */
  static Encoded link(Row row, ImportOptions options, boolean alsoEntity) {
    if (row.source == null || row.target == null) {
      String end = row.source == null ? row.target : row.source;
      return new LooseEnd(row.line, end == null ? null : Id.of(end));
    }
    // A sum, so that the order of the columns does not matter.
    long props = 0;
    for (Prop prop : row.props) {
      props += HASH.hashBytes(prop.toByteArray()).asLong();
    }
    Id source = Id.of(row.source);
    Id target = Id.of(row.target);
    Link link =
        Link.newBuilder()
            .setSource(row.source)
            .setType(Objects.requireNonNullElse(row.type, options.linkType))
            .setTarget(row.target)
            .setKey(row.key == null ? Long.toHexString(alsoEntity ? 0 : props) : row.key)
            .addAllProps(row.props)
            .build();
    long name = HashCommon.murmurHash3(source.hash()) + target.hash();
    name = HashCommon.murmurHash3(name) + Id.of(link.getType()).hash();
    name = HashCommon.murmurHash3(name) + Id.of(link.getKey()).hash();
    byte[] bytes = checked(link);
    return new LinkRow(row.line, source, target, link, bytes, name, props, row.key != null);
  }

  private static byte[] checked(MessageLite subject) {
    if (subject.getSerializedSize() > EDIT_BYTES_MAX) {
      throw new BadValue("the row is over the limit of 64 MiB; split it");
    }
    return subject.toByteArray();
  }
}
