package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.jspecify.annotations.Nullable;

/**
 * The entities of one range of hashes at the image's stamp, numbered from 0 in the order of their
 * keys. Any thread may read it.
 */
public final class EntityPart extends HeldPart {
  private static final int ROWS_PER_LIST = 32_768;

  private List<RowChunk> chunks = List.of();

  /** The number after each chunk's last row. */
  private int[] ends = {};

  private long[] omitted = {};

  EntityPart(ImageMemory memory) {
    super(memory);
  }

  @Override
  void open(List<ByteBuffer> all) {
    chunks = all.stream().map(RowChunk::new).toList();
    ends = new int[chunks.size()];
    Arrays.setAll(ends, i -> chunks.get(i).rows + firstOf(i));
    omitted =
        chunks.stream()
            .flatMapToInt(RowChunk::omittedHashes)
            .distinct()
            .mapToLong(Integer::toUnsignedLong)
            .toArray();
    LongStream.of(omitted).forEach(hash -> mark((int) hash, 0));
  }

  public int size() {
    return firstOf(ends.length);
  }

  /**
   * Ascending. Some entities with these hashes were too large to copy, so all with them must be
   * read from the shards. Any other entity that has no row does not exist.
   */
  public long[] omittedHashes() {
    return omitted.clone();
  }

  /** It starts before the first entity. */
  public Cursor cursor() {
    return new Cursor();
  }

  /** Null if it is wrong in this window, or its entity takes more than so many bytes. */
  @Nullable Page point(Span span, int window, int bytesMax) {
    RowReader row = new RowReader(chunks.get(chunkOf(span.hash())));
    if (window >= wrongFrom(span.hash())) {
      return null;
    } else if (!row.find(span.getFrom())) {
      return Pages.EMPTY;
    }
    Page records = row.rowBytes() <= bytesMax ? row.records() : null;
    return records != null && records.bytes() <= bytesMax ? Pages.within(records, span) : null;
  }

  /**
   * The first page of a span, in the first window. It ends before an omitted hash, and with the
   * part.
   */
  Page range(Span span, int limit, int bytesMax) {
    long knownBelow =
        LongStream.of(omitted).filter(hash -> hash >= span.hash()).findFirst().orElse(hashesEnd());
    if (knownBelow == span.hash()) {
      return Pages.unread(span);
    }
    Span known = Spans.before(span, 0, knownBelow);
    PageWriter page = new PageWriter();
    for (Cursor entities = cursorBefore(span.hash()); entities.next(); ) {
      Page records = entities.records();
      ByteString first = PageCursor.of(records).key();
      if (Spans.ORDER.compare(first, known.getTo()) >= 0) {
        break;
      }
      Page wanted = Pages.within(records, known);
      if (page.bytes() + wanted.bytes() > bytesMax || (limit > 0 && page.count() >= limit)) {
        return page.count() == 0 ? Pages.unread(span) : page.build(first);
      }
      page.addAll(wanted);
    }
    return page.build(known.equals(span) ? ByteString.EMPTY : known.getTo());
  }

  /** See {@link ListPart}. */
  Extract list(int fromRow) {
    EntityRoster roster = new EntityRoster();
    int end = Math.min(size(), fromRow + ROWS_PER_LIST);
    Cursor entities = cursor();
    if (fromRow == 0) {
      LongStream.of(omitted).forEach(roster::forget);
    } else {
      entities.moveTo(fromRow - 1);
    }
    while (entities.number() + 1 < end && entities.next()) {
      roster.add(entities.records());
    }
    return Extract.newBuilder()
        .setNext(end == size() ? 0 : end)
        .setRoster(roster.withoutShortSeries().toMessage())
        .build();
  }

  private Cursor cursorBefore(long hash) {
    int chunk = chunkOf(hash);
    int first =
        firstOf(chunk) + RowFormat.ROWS_PER_BLOCK * chunks.get(chunk).blocks().blockOf(hash);
    Cursor cursor = cursor();
    if (first > 0) {
      cursor.moveTo(first - 1);
    }
    return cursor;
  }

  private int firstOf(int chunk) {
    return chunk == 0 ? 0 : ends[chunk - 1];
  }

  /** A position among the entities, for one thread. */
  public final class Cursor {
    private int chunk;
    private RowReader rows = new RowReader(chunks.getFirst());
    private int number = -1;

    private Cursor() {}

    public boolean next() {
      if (number + 1 == size()) {
        return false;
      } else if (rows.next()) {
        number++;
      } else {
        moveTo(number + 1);
      }
      return true;
    }

    public void moveTo(int wanted) {
      number = Objects.checkIndex(wanted, size());
      if (wanted < firstOf(chunk) || wanted >= ends[chunk]) {
        chunk = Math.abs(Arrays.binarySearch(ends, wanted) + 1);
        while (ends[chunk] <= wanted) {
          chunk++;
        }
        rows = new RowReader(chunks.get(chunk));
      }
      rows.moveTo(wanted - firstOf(chunk));
    }

    public int number() {
      return number;
    }

    /** The entity's live records up to its outgoing links, exactly as its shard has them. */
    public Page records() {
      return rows.records();
    }
  }
}
