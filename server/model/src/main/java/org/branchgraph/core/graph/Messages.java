package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Found;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkChanges;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.Prop;
import org.branchgraph.core.net.Protos;

/**
 * Turns live records straight into the bytes of the API's messages. Building those as objects first
 * took more time than all the rest of a read.
 */
public final class Messages {
  /** Apart from these, a message takes less than its records do. */
  private static final int FRAMING_BYTES = 8 * Encoder.FIELD_BYTES_MAX;

  private static final byte[] STAND_IN = Slots.STAND_IN.toByteArray();

  /** A prop record: where its name starts, where its value starts, and where that ends. */
  private record Change(int name, int value, int end) {}

  private final Encoder out;

  private Messages(List<Page> pages, ByteString cursor) {
    int bytes = FRAMING_BYTES + cursor.size();
    for (Page page : pages) {
      bytes += FRAMING_BYTES + page.bytes() + page.getResume().size();
    }
    out = new Encoder(bytes);
  }

  /** Whether the page of an entity's records starts with its header. */
  public static boolean exists(Page page) {
    return page.getCount() > 0 && PageCursor.of(page).part() == Part.HEADER;
  }

  /** An {@link Entities}, from a page for each. */
  public static ByteString entities(
      List<Page> pages, boolean content, boolean links, ByteString cursor) {
    return entities(pages, content, links, index -> false, cursor);
  }

  /**
   * @param changed the indexes of the pages whose links, tombstones too, are {@link LinkChanges}
   */
  public static ByteString entities(
      List<Page> pages, boolean content, boolean links, IntPredicate changed, ByteString cursor) {
    Messages messages = new Messages(pages, cursor);
    Encoder out = messages.out;
    for (int i = 0; i < pages.size(); i++) {
      Page page = pages.get(i);
      int found = out.open(Entities.FOUND_FIELD_NUMBER);
      if (exists(page)) {
        PageCursor records = PageCursor.of(page);
        int entity = out.open(Found.ENTITY_FIELD_NUMBER);
        messages.writeEntity(records, content);
        out.close(entity);
        messages.writeContentSize(page, records, content);
        if (links) {
          int linkPage =
              out.open(changed.test(i) ? Found.CHANGES_FIELD_NUMBER : Found.LINKS_FIELD_NUMBER);
          messages.writeLinks(records, Part.OUT, page.getResume());
          out.close(linkPage);
        }
      }
      out.close(found);
    }
    out.field(Entities.CURSOR_FIELD_NUMBER, cursor);
    return out.build();
  }

  /** An {@link Entity} that {@link #exists}, with its props sorted by name. */
  static ByteString entity(Page page) {
    Messages messages = new Messages(List.of(page), ByteString.EMPTY);
    messages.writeEntity(PageCursor.of(page), true);
    return messages.out.build();
  }

  /** A {@link LinkPage} of the links in one direction. */
  public static ByteString links(Page page, Part direction) {
    Messages messages = new Messages(List.of(page), ByteString.EMPTY);
    messages.writeLinks(PageCursor.of(page), direction, page.getResume());
    return messages.out.build();
  }

  private void writeEntity(PageCursor record, boolean content) {
    byte[] array = record.array;
    out.field(Entity.ID_FIELD_NUMBER, array, record.idOffset() + Short.BYTES, record.partOffset());
    int field = record.keyEnd;
    int end = record.valueEnd;
    if (field < end && Encoder.number(array, field) == Header.TYPE_FIELD_NUMBER) {
      field = out.copyAs(Entity.TYPE_FIELD_NUMBER, array, field);
    }
    List<Change> changes = new ArrayList<>();
    for (record.next(); record.valid() && record.part() == Part.PROP; record.next()) {
      int name = record.partOffset() + 1 + Short.BYTES;
      if (name == record.keyEnd) {
        out.flag(Entity.KEPT_FIELD_NUMBER);
      } else {
        changes.add(new Change(name, record.keyEnd, record.valueEnd));
      }
    }
    changes.sort((a, b) -> compareNames(array, a.name(), a.value(), b));
    writeProps(array, field, end, changes);
    if (content && record.valid() && record.part() == Part.CONTENT) {
      out.field(Entity.CONTENT_FIELD_NUMBER, record.content());
    }
  }

  /** Takes the page at the record after the props. */
  private void writeContentSize(Page page, PageCursor record, boolean hasContent) {
    boolean any = record.valid() && record.part() == Part.CONTENT;
    long size = any && isStandIn(record) ? Slots.size(Records.props(page)) : -1;
    if (size >= 0) {
      out.number(Found.CONTENT_SIZE_FIELD_NUMBER, size);
    } else if (!hasContent) {
      size = any ? Protos.parse(ContentRef.parser(), record.value()).getSize() : 0;
      out.number(Found.CONTENT_SIZE_FIELD_NUMBER, size);
    }
  }

  private static boolean isStandIn(PageCursor content) {
    return Arrays.equals(
        content.array, content.keyEnd, content.valueEnd, STAND_IN, 0, STAND_IN.length);
  }

  /** Merges the header's props with the changes since. A change without a value removes one. */
  private void writeProps(byte[] array, int first, int end, List<Change> changes) {
    int field = first;
    for (Change change : changes) {
      for (int order; field < end && (order = compareProp(array, field, change)) <= 0; ) {
        field =
            order < 0
                ? out.copyAs(Entity.PROPS_FIELD_NUMBER, array, field)
                : Encoder.end(array, field);
      }
      if (change.end() > change.value()) {
        out.header(
            Entity.PROPS_FIELD_NUMBER,
            Encoder.sizeOf(change.value() - change.name())
                + Encoder.sizeOf(change.end() - change.value()));
        out.field(Prop.NAME_FIELD_NUMBER, array, change.name(), change.value());
        out.field(Prop.VALUE_FIELD_NUMBER, array, change.value(), change.end());
      }
    }
    while (field < end) {
      field = out.copyAs(Entity.PROPS_FIELD_NUMBER, array, field);
    }
  }

  private static int compareProp(byte[] array, int prop, Change change) {
    int name = Encoder.start(array, prop);
    return Encoder.number(array, name) == Prop.NAME_FIELD_NUMBER
        ? compareNames(array, Encoder.start(array, name), Encoder.end(array, name), change)
        : compareNames(array, name, name, change);
  }

  /** In the order of Java's strings, which is how a header has them. */
  private static int compareNames(byte[] array, int from, int to, Change other) {
    int same = Arrays.mismatch(array, from, to, array, other.name(), other.value());
    if (same < 0 || from + same == to || other.name() + same == other.value()) {
      return (to - from) - (other.value() - other.name());
    }
    return rank(array[from + same]) - rank(array[other.name() + same]);
  }

  /** UTF-16 puts U+E000 to U+FFFF after the characters that take four bytes in UTF-8. */
  private static int rank(byte utf8) {
    int unsigned = Byte.toUnsignedInt(utf8);
    return unsigned == 0xEE || unsigned == 0xEF ? unsigned + 0x10 : unsigned;
  }

  /** Also writes {@link LinkChanges}, which number their live links as a page does. */
  private void writeLinks(PageCursor record, Part direction, ByteString cursor) {
    byte[] array = record.array;
    boolean outgoing = direction == Part.OUT;
    for (; record.valid(); record.next()) {
      int part = record.partOffset();
      if (array[part] != direction.code()) {
        continue;
      }
      int own = record.idOffset() + Short.BYTES;
      int typeEnd = record.textEnd(part + 1);
      int farEnd = record.textEnd(typeEnd);
      int type = part + 1 + Short.BYTES;
      int far = typeEnd + Short.BYTES;
      int key = farEnd + Short.BYTES;
      int propsEnd = record.isLive() ? record.valueEnd : record.keyEnd;
      out.header(
          record.isLive() ? LinkPage.LINKS_FIELD_NUMBER : LinkChanges.REMOVED_FIELD_NUMBER,
          Encoder.sizeOf(part - own)
              + Encoder.sizeOf(typeEnd - type)
              + Encoder.sizeOf(farEnd - far)
              + Encoder.sizeOf(record.keyEnd - key)
              + (propsEnd - record.keyEnd));
      out.field(Link.SOURCE_FIELD_NUMBER, array, outgoing ? own : far, outgoing ? part : farEnd);
      out.field(Link.TYPE_FIELD_NUMBER, array, type, typeEnd);
      out.field(Link.TARGET_FIELD_NUMBER, array, outgoing ? far : own, outgoing ? farEnd : part);
      out.field(Link.KEY_FIELD_NUMBER, array, key, record.keyEnd);
      for (int field = record.keyEnd; field < propsEnd; ) {
        boolean prop = Encoder.number(array, field) == LinkProps.PROPS_FIELD_NUMBER;
        field =
            out.copyAs(prop ? Link.PROPS_FIELD_NUMBER : Link.ORIGINS_FIELD_NUMBER, array, field);
      }
    }
    out.field(LinkPage.CURSOR_FIELD_NUMBER, cursor);
  }
}
