package org.branchgraph.core.image;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.api.Prop;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.LengthPrefix;

/** Packs what entities own as one chunk in the {@link RowFormat}. */
final class RowWriter implements ChunkPacker {
  /** Of an entity's page. A larger one is left to its shard. */
  private static final int ENTITY_BYTES_MAX = 256 << 10;

  /** A longer stem is probably part of a random id that happens to end in a digit. */
  private static final int STEM_BYTES_MAX = 24;

  /** Texts so short are few, as the keys of parallel links are. */
  private static final int FIXED_BYTES_MAX = 2;

  private final Output rows = new Output();
  private final Output forms = new Output();
  private final Map<ByteBuffer, Integer> formNumbers = new HashMap<>();
  private final IntArrayList formStarts = new IntArrayList();
  private final IntArrayList blocks = new IntArrayList();
  private final IntArrayList omitted = new IntArrayList();
  private final Output row = new Output();
  private final Output form = new Output();
  private final Output rest = new Output();
  private int count;
  private long firstStamp;

  @Override
  public void add(Page entity) {
    row.truncate(0);
    PageCursor record = PageCursor.of(entity);
    long hash = record.hash();
    firstStamp = count == 0 ? record.stamp() : firstStamp;
    long stamp = firstStamp;
    for (int bytes = 0; record.valid() && record.part().isOwned(); record.next()) {
      bytes += record.bytes();
      if (bytes > ENTITY_BYTES_MAX) {
        omit(hash);
        return;
      }
      addRecord(record, record.stamp() - stamp);
      stamp = record.stamp();
    }
    if (row.size() > 0) {
      if (count++ % RowFormat.ROWS_PER_BLOCK == 0) {
        blocks.add((int) hash);
        blocks.add(RowFormat.HEADER_BYTES + rows.size());
      }
      rows.putSized(row.array(), 0, row.size());
    }
  }

  @Override
  public void omit(long hash) {
    omitted.add((int) hash);
  }

  @Override
  public ByteString chunk(int part) {
    int formsAt = RowFormat.HEADER_BYTES + rows.size();
    int startsAt = formsAt + forms.size();
    int blocksAt = startsAt + Integer.BYTES * formStarts.size();
    int omittedAt = blocksAt + Integer.BYTES * blocks.size();
    ByteBuffer chunk = ByteBuffer.allocate(omittedAt + Integer.BYTES * omitted.size());
    chunk.putInt(count).putInt(formsAt).putInt(startsAt).putInt(blocksAt).putInt(omittedAt);
    chunk.putLong(firstStamp).put(rows.view()).put(forms.view());
    chunk
        .asIntBuffer()
        .put(formStarts.toIntArray())
        .put(blocks.toIntArray())
        .put(omitted.toIntArray());
    return UnsafeByteOperations.unsafeWrap(chunk.array());
  }

  private void addRecord(PageCursor record, long later) {
    Part part = record.part();
    form.truncate(0).put(2 * part.code() + (later == 0 ? 0 : 1));
    rest.truncate(0);
    byte[] key = record.key().toByteArray();
    int at = row.size() == 0 ? addText(key, Keys.HASH_BYTES, false) : textEnd(key, Keys.HASH_BYTES);
    at++;
    for (int text = 0; text < RowFormat.textsOf(part); text++) {
      at = addText(key, at, text == 0);
    }
    Invariants.check(at == key.length, "a key has the texts of its part");
    if (later != 0) {
      rest.putVarint(CodedOutputStream.encodeZigZag64(later));
    }
    addValue(record.value().toByteArray(), part);
    row.putVarint(formNumber()).put(rest.array(), 0, rest.size());
  }

  private int formNumber() {
    Integer number = formNumbers.get(form.view());
    if (number == null) {
      number = formStarts.size();
      formNumbers.put(ByteBuffer.wrap(Arrays.copyOf(form.array(), form.size())), number);
      formStarts.add(forms.size());
      forms.putSized(form.array(), 0, form.size());
    }
    return number;
  }

  /** Returns where the text ends. */
  private int addText(byte[] key, int at, boolean isName) {
    int from = at + Short.BYTES;
    int to = textEnd(key, at);
    int digits = SplitId.numberStart(key, from, to);
    if (isName || to - from <= FIXED_BYTES_MAX) {
      form.put(RowFormat.FIXED).putSized(key, from, to);
    } else if (digits < to && digits - from <= STEM_BYTES_MAX) {
      form.put(RowFormat.NUMBERED).putSized(key, from, digits);
      rest.putVarint(SplitId.number(key, digits, to));
    } else {
      form.put(RowFormat.FREE);
      rest.putSized(key, from, to);
    }
    return to;
  }

  private static int textEnd(byte[] key, int at) {
    return at + Short.BYTES + Shorts.fromBytes(key[at], key[at + 1]);
  }

  private void addValue(byte[] value, Part part) {
    for (int at = 0, end; at < value.length; at = end) {
      end = fieldEnd(value, at, value.length);
      if (end < 0) {
        form.put(RowFormat.FREE);
        rest.putSized(value, at, value.length);
        return;
      } else if (part == Part.HEADER && value[at] == RowFormat.tagOf(Header.TYPE_FIELD_NUMBER)) {
        form.put(RowFormat.FIXED).putSized(value, at, end);
      } else if (!((part == Part.HEADER || part == Part.OUT) && addProp(value, at, end))) {
        form.put(RowFormat.TAGGED).put(value[at]);
        rest.put(value, at + 1, end);
      }
    }
  }

  /** False unless the field is a name and a value of one field, with the shortest of lengths. */
  private boolean addProp(byte[] bytes, int field, int end) {
    int name = contentOf(bytes, field, end);
    int value = name < 0 ? -1 : fieldEnd(bytes, name, end);
    int kind = value < 0 || fieldEnd(bytes, value, end) != end ? -1 : contentOf(bytes, value, end);
    if (kind < 0
        || bytes[value] != RowFormat.tagOf(Prop.VALUE_FIELD_NUMBER)
        || fieldEnd(bytes, kind, end) != end) {
      return false;
    }
    form.put(RowFormat.PROP).put(bytes[field]).put(bytes[kind]).putSized(bytes, name, value);
    rest.put(bytes, kind + 1, end);
    return true;
  }

  /** Where the bytes of a whole field start; -1 unless it has a length, written without padding. */
  private static int contentOf(byte[] bytes, int field, int end) {
    if (WireFormat.getTagWireType(bytes[field]) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      return -1;
    }
    int start = LengthPrefix.start(bytes, field + 1);
    return start - field - 1 == CodedOutputStream.computeUInt32SizeNoTag(end - start) ? start : -1;
  }

  /** -1 unless a field with a tag of one byte starts here, and ends within the limit. */
  private static int fieldEnd(byte[] bytes, int field, int limit) {
    if (field + 1 >= limit || bytes[field] < 0) {
      return -1;
    }
    int last = field + 1;
    while (last < limit && bytes[last] < 0) {
      last++;
    }
    int end =
        switch (WireFormat.getTagWireType(bytes[field])) {
          case WireFormat.WIRETYPE_FIXED64 -> field + 1 + Long.BYTES;
          case WireFormat.WIRETYPE_VARINT -> last + 1;
          case WireFormat.WIRETYPE_LENGTH_DELIMITED ->
              last < limit && last - field <= Integer.BYTES
                  ? LengthPrefix.end(bytes, field + 1)
                  : -1;
          default -> -1;
        };
    return end <= limit ? end : -1;
  }
}
