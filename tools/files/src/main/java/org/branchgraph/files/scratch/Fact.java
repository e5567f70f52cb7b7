package org.branchgraph.files.scratch;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Request;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.LoadOrder;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.plan.LinksInDoubt;
import org.branchgraph.files.plan.Outline;
import org.branchgraph.files.plan.Premises;
import org.branchgraph.files.rows.LinkTable;
import org.branchgraph.files.values.BadValue;

/**
 * One thing that the files or the branch say of an entity or a link, on its way through a {@link
 * Sorter}.
 *
 * @param place what it is sorted by first
 * @param name an id, or the ends and type of a link
 * @param file the number of the file that says it, if one does
 * @param number that of the link or entity in the {@link Outline}, the {@link Premises} of an edit,
 *     or -1
 * @param body an encoded entity or link, or some edits
 * @param reach the reach whose link it is, or else an empty text. A row's link has it only between
 *     junctions.
 */
public record Fact(
    int place,
    String name,
    Tag tag,
    int file,
    long line,
    long number,
    MemorySegment body,
    String reach) {
  public enum Tag {
    // Of an entity.
    ROW,
    SOURCE,
    TARGET,
    ON_BRANCH,
    // Of a link in the files.
    KEYLESS,
    KEYED,
    /** Its key is the id of the row's entity, which is neither of its ends. */
    KEYED_BY_ID,
    // What becomes of a link on the branch unless the files list it. It may have several of these.
    STAYS,
    /** It stays, but a table of links may be meant to correct it. */
    RIVAL,
    /** The table gives it up, and it goes unless another table lists it. */
    OWN,
    /** The same, if the files are a whole table of links and not just the rows that changed. */
    UNLISTED,
    /** The table may have made it. See {@link LinksInDoubt}. */
    IN_DOUBT,
    /** The same, if {@link LinkTable#hasLostLink}. */
    IN_DOUBT_IF_LINK_IS_LOST,
    /** It is in doubt, since the table that made it may be this one under an earlier name. */
    FOREIGN,
    /** The user has named it, so it goes if it is in doubt. */
    NAMED,
    /** If it stays, its target cannot be deleted. */
    BLOCKS,
    /** It goes with an entity that is deleted, whoever made it. */
    GOES,
    EDITS
  }

  /** The rows of a JSON array may all be on one line. */
  public static final Comparator<Fact> IN_FILE_ORDER =
      Comparator.comparingInt(Fact::file)
          .thenComparingLong(Fact::line)
          .thenComparingLong(Fact::number);

  private static final int ROW_BYTES_MAX = 64 << 20;
  private static final MemorySegment EMPTY = MemorySegment.ofArray(new byte[0]);

  private Fact(
      int place, String name, Tag tag, int file, long line, long number, MemorySegment body) {
    this(place, name, tag, file, line, number, body, "");
  }

  public static Fact about(String id, Tag tag, int file, long line, long number) {
    return new Fact(place(id), id, tag, file, line, number, EMPTY);
  }

  /** The same, with a link but without its props. */
  public Fact naming(Link link) {
    return new Fact(
        place,
        name,
        tag,
        file,
        line,
        number,
        body(
            Edits.encode(
                new Link(link.source(), link.type(), link.target(), link.key(), Map.of()))));
  }

  /** The same, for a put or a delete that is right only while the entity is as it was read. */
  public Fact restingOn(Entity stored, Premises premises) {
    return new Fact(
        place, name, tag, file, line, premises.of(stored, edits().getFirst()), body, reach);
  }

  public Fact onLine(long rowsLine) {
    return new Fact(place, name, tag, file, rowsLine, number, body, reach);
  }

  public Fact forReach(String id) {
    return new Fact(place, name, tag, file, line, number, body, id);
  }

  /** The same, sorted by an id. */
  public Fact under(String id) {
    return new Fact(place(id), id, tag, file, line, number, body, reach);
  }

  /** The same as a part of an entity, whose id stands for its reach. Its parts sort together. */
  public Fact within(String id, String part, Tag role) {
    return new Fact(place(id), (char) id.length() + id + part, role, file, line, number, body, id);
  }

  public static Fact of(Entity entity, int file, long line) {
    return new Fact(
        place(entity.id()), entity.id(), Tag.ROW, file, line, -1, body(Edits.encode(entity)));
  }

  /**
   * Links with the same source and type sort together, and among them those with the same target.
   */
  public static Fact of(Link link, Tag tag, int file, long line, long number) {
    String name = sourceAndType(link) + link.target();
    return new Fact(place(link.source()), name, tag, file, line, number, body(Edits.encode(link)));
  }

  /** Edits that are to commit together. */
  public static Fact of(int place, Edit... edits) {
    return new Fact(
        place,
        "",
        Tag.EDITS,
        0,
        0,
        -1,
        body(Request.newBuilder().addAllEdits(List.of(edits)).build()));
  }

  /** An edit that is to commit together with the others of its reach. */
  public static Fact ofReach(String reach, Edit... edits) {
    Fact plain = of(place(reach), edits);
    return new Fact(plain.place, reach, Tag.EDITS, 0, 0, -1, plain.body);
  }

  public static String sourceAndType(Link link) {
    return (char) link.source().length()
        + link.source()
        + (char) link.type().length()
        + link.type();
  }

  public static int place(String id) {
    return LoadOrder.ofEntity(id);
  }

  /** By its source alone, so that commits which run at once read none of each other's links. */
  public static int place(Link link) {
    return place(link.source());
  }

  public Entity entity() {
    return Entity.of(parse(org.branchgraph.api.Entity.parser()));
  }

  /** A prop without a value is one to be removed. */
  public org.branchgraph.api.Link link() {
    return parse(org.branchgraph.api.Link.parser());
  }

  public List<Edit> edits() {
    return parse(Request.parser()).getEditsList();
  }

  private <T> T parse(Parser<T> parser) {
    try {
      return parser.parseFrom(body.toArray(JAVA_BYTE));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("a temporary file is damaged", e);
    }
  }

  private static MemorySegment body(MessageLite subject) {
    if (subject.getSerializedSize() > ROW_BYTES_MAX) {
      throw new BadValue("the row is over the limit of 64 MiB; split it");
    }
    return MemorySegment.ofArray(subject.toByteArray());
  }
}
