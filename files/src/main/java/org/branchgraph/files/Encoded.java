package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.branchgraph.api.Entity;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.Link;
import org.jspecify.annotations.Nullable;

/**
 * A row as an encoded entity or link, with all that can be worked out without knowing the other
 * rows.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
sealed interface Encoded {
  int CONTENT_BYTES_MAX = 16 << 20;
  int EDIT_BYTES_MAX = 64 << 20;

  long line();

  /**
   * An entity.
   *
   * @param hash of all but the far end, in which the rows of a river that splits differ
   * @param farEnd the column that names the other end of the row's link, if it is one too
   */
  record EntityRow(long line, Id id, String type, byte[] bytes, long hash, @Nullable Column farEnd)
      implements Encoded {}

  /** A row that names at most one end. An outlet links to nothing, but is an entity. */
  record LooseEnd(long line, @Nullable Id id, boolean isSource) implements Encoded {}

  /**
   * A link.
   *
   * @param name a hash of its ends, type and key
   * @param props a hash of its props, if it is keyed
   * @param keyed whether the row gave the key
   * @param typeIsPlain whether a column that is just called "type" gave the type
   */
  record LinkRow(
      long line,
      Id source,
      Id target,
      Link link,
      byte[] bytes,
      long name,
      long props,
      boolean keyed,
      boolean typeIsPlain)
      implements Encoded {
    /**
     * The link for a row without a key, if so many said the same before. So parallel links stay
     * apart, whichever files and imports they come in, and a repeated import finds its own links
     * again, whatever the order of the rows.
     */
    byte[] repeated(int earlier) {
      return earlier == 0
          ? bytes
          : checked(link.toBuilder().setKey(LinkKeys.repeated(link.getKey(), earlier)).build());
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
    Column farEnd = row.farEnd;
    byte[] compared = bytes;
    if (farEnd != null) {
      row.props.removeIf(prop -> prop.getName().equals(farEnd.name()));
      compared = entity.clearProps().addAllProps(row.props).build().toByteArray();
    }
    long hash = IdHash.wide(compared, 0, compared.length);
    return new EntityRow(row.line, Id.of(row.id), entity.getType(), bytes, hash, farEnd);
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
      return new LooseEnd(row.line, end == null ? null : Id.of(end), row.source != null);
    }
    long props = row.key == null ? 0 : LinkKeys.hash(row.props);
    String key = row.key != null ? row.key : alsoEntity ? LinkKeys.PLAIN : LinkKeys.of(row.props);
    Id source = Id.of(row.source);
    Id target = Id.of(row.target);
    Link link =
        Link.newBuilder()
            .setSource(row.source)
            .setType(Objects.requireNonNullElse(row.type, options.defaultLinkType()))
            .setTarget(row.target)
            .setKey(key)
            .addAllProps(row.props)
            .build();
    long name = HashCommon.murmurHash3(source.hash()) + target.hash();
    name = HashCommon.murmurHash3(name) + Id.of(link.getType()).hash();
    name = HashCommon.murmurHash3(name) + Id.of(link.getKey()).hash();
    byte[] bytes = checked(link);
    return new LinkRow(
        row.line, source, target, link, bytes, name, props, row.key != null, row.typeIsPlain);
  }

  private static byte[] checked(MessageLite subject) {
    if (subject.getSerializedSize() > EDIT_BYTES_MAX) {
      throw new BadValue("the row is over the limit of 64 MiB; split it");
    }
    return subject.toByteArray();
  }
}
