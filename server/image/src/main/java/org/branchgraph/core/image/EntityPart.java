package org.branchgraph.core.image;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.jspecify.annotations.Nullable;

/**
 * The entities of one range of hashes at the image's stamp, numbered from 0 in the order of their
 * keys. Any thread may read it.
 */
public final class EntityPart extends HeldPart {
  private List<RowChunk> chunks = List.of();

  /** The number after each chunk's last row. */
  private int[] ends = {};

  EntityPart(ImageMemory memory) {
    super(memory);
  }

  @Override
  void open(List<ByteBuffer> all) {
    chunks = all.stream().map(RowChunk::new).toList();
    ends = new int[chunks.size()];
    Arrays.setAll(ends, i -> chunks.get(i).rows + firstOf(i));
    chunks.forEach(chunk -> chunk.omittedHashes().forEach(hash -> mark(hash, 0)));
  }

  public int size() {
    return firstOf(ends.length);
  }

  /**
   * Ascending. Some entities with these hashes were too large to copy, so all with them must be
   * read from the shards. Any other entity that has no row does not exist.
   */
  public long[] omittedHashes() {
    return chunks.stream()
        .flatMapToInt(RowChunk::omittedHashes)
        .distinct()
        .mapToLong(Integer::toUnsignedLong)
        .toArray();
  }

  /** It starts before the first entity. */
  public Cursor cursor() {
    return new Cursor();
  }

  /** What the entity with this hash and id owns. Null if that takes more than so many bytes. */
  @Nullable Page recordsOf(long hash, byte[] id, int from, int to, int bytesMax) {
    RowReader row = new RowReader(chunks.get(chunkOf(hash)));
    if (!row.find(hash, id, from, to)) {
      return Pages.EMPTY;
    }
    Page records = row.rowBytes() <= bytesMax ? row.records() : null;
    return records != null && records.bytes() <= bytesMax ? records : null;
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
