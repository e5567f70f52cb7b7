package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import org.branchgraph.api.Prop;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Slice;

/** Steps through the rows of one chunk, and puts their records together. It starts before them. */
final class RowReader {
  private static final int ID_AT = Keys.HASH_BYTES + Short.BYTES;

  /** A page takes about so many times the bytes of its row. */
  private static final int GROWTH = 6;

  private final RowChunk chunk;
  private final Input row;
  private final Input form;
  private final Output key = new Output();
  private final Output value = new Output();
  private int start;
  private int end = RowFormat.HEADER_BYTES;

  RowReader(RowChunk chunk) {
    this.chunk = chunk;
    row = new Input(chunk.bytes, 0);
    form = new Input(chunk.bytes, 0);
  }

  boolean next() {
    if (end == chunk.formsAt) {
      return false;
    }
    row.at = end;
    end = row.end();
    start = row.at;
    return true;
  }

  void moveTo(int number) {
    end = chunk.blocks().startOf(number / RowFormat.ROWS_PER_BLOCK);
    for (int i = number % RowFormat.ROWS_PER_BLOCK; i >= 0; i--) {
      next();
    }
  }

  /** Moves to the row of the entity that has this key, and says whether there is one. */
  boolean find(ByteString anyKey) {
    long hash = Keys.hash(anyKey);
    Slice id = Slice.of(anyKey.substring(ID_AT, Keys.partOffset(anyKey)));
    int block = chunk.blocks().blockOf(hash);
    end = chunk.blocks().startOf(block);
    for (int limit = chunk.blocks().endOf(hash, block); end < limit && next(); ) {
      openForm();
      form.next();
      readId();
      if (id.matches(key.array(), ID_AT, key.size())) {
        return true;
      }
    }
    return false;
  }

  int rowBytes() {
    return end - start;
  }

  Page records() {
    PageWriter page = new PageWriter(GROWTH * rowBytes());
    int idEnd = 0;
    long stamp = chunk.firstStamp;
    for (row.at = start; row.at < end; ) {
      int formEnd = openForm();
      int flags = form.next();
      if (idEnd == 0) {
        idEnd = readId();
        Slice.INT.set(key.array(), 0, (int) Keys.wideHash(key.array(), ID_AT, idEnd - ID_AT));
      }
      key.truncate(idEnd).put(flags / 2);
      for (int texts = RowFormat.textsOf(Part.of((byte) (flags / 2))); texts > 0; texts--) {
        readText();
      }
      stamp += flags % 2 == 0 ? 0 : CodedInputStream.decodeZigZag64(row.varint());
      for (value.truncate(0); form.at < formEnd; ) {
        readPiece(value);
      }
      page.addLive(key.view(), value.view(), stamp);
    }
    return page.build();
  }

  /** Returns where the next record's form ends. */
  private int openForm() {
    form.at = chunk.formAt((int) row.varint());
    return form.end();
  }

  private int readId() {
    key.truncate(Keys.HASH_BYTES);
    readText();
    return key.size();
  }

  private void readText() {
    int at = key.extend(Short.BYTES);
    readPiece(key);
    int length = key.size() - at - Short.BYTES;
    key.array()[at] = (byte) (length >> Byte.SIZE);
    key.array()[at + 1] = (byte) length;
  }

  private void readPiece(Output to) {
    switch (form.next()) {
      case RowFormat.FIXED -> form.copySized(to);
      case RowFormat.FREE -> row.copySized(to);
      case RowFormat.NUMBERED -> {
        form.copySized(to);
        to.putDecimal(row.varint());
      }
      case RowFormat.TAGGED -> {
        int tag = form.next();
        row.copyUntil(fieldEnd(tag), to.put(tag));
      }
      default -> readProp(to);
    }
  }

  private void readProp(Output to) {
    int tag = form.next();
    int valueTag = form.next();
    int nameEnd = form.end();
    int valueEnd = fieldEnd(valueTag);
    int valueBytes = 1 + valueEnd - row.at;
    int propBytes =
        nameEnd - form.at + 1 + CodedOutputStream.computeUInt32SizeNoTag(valueBytes) + valueBytes;
    form.copyUntil(nameEnd, to.put(tag).putVarint(propBytes));
    to.put(RowFormat.tagOf(Prop.VALUE_FIELD_NUMBER)).putVarint(valueBytes).put(valueTag);
    row.copyUntil(valueEnd, to);
  }

  /** Where the row's next bytes end, which follow this tag. */
  private int fieldEnd(int tag) {
    int from = row.at;
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_FIXED64) {
      return from + Long.BYTES;
    }
    long number = row.varint();
    int to =
        row.at + (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT ? 0 : (int) number);
    row.at = from;
    return to;
  }
}
