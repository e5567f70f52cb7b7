package org.branchgraph.core.shard.state;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.PropOperation;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.shard.cache.RowSide;
import org.jspecify.annotations.Nullable;

/**
 * What a request reads and writes, coarsely: which parts, at which positions. Writes are also known
 * record by record, so any number of commits can link to a hub at once, and conditions and adds
 * prop by prop.
 */
public final class ReadWriteSet {
  private static final int WRITE_SHIFT = 15;

  /** Leaves the sign alone, so that entries sort as their positions do. */
  private static final int HASH_SHIFT = 31;

  private static final int ALL_PARTS = (1 << WRITE_SHIFT) - 1;

  private static final int HEADER_READ = 1 << Part.HEADER.code();
  private static final int PROP_WRITTEN = 1 << WRITE_SHIFT << Part.PROP.code();

  private static final long[] NO_BYTES = {};

  /** Working on so many entries takes a millisecond or more. */
  private static final int LARGE = 16_384;

  private record Range(long first, long last) {}

  private final int layer;

  /** It counts as reading and writing all of the layer. */
  private final boolean total;

  /**
   * One for each position, in order: its hash, and below that a bit for each part read, and above
   * those a bit for each part written.
   */
  private long[] entries;

  private int size;

  /** Beside the entries, if it writes props. */
  private long[] propBytes = NO_BYTES;

  /** Reads that pass over many entities. */
  private List<Range> scans = List.of();

  /** By their keys. */
  private Map<ByteString, PropOperation> operations = Map.of();

  private ListMultimap<Long, PropOperation> operationsByPosition = ImmutableListMultimap.of();
  private ByteString writes = ByteString.EMPTY;
  private @Nullable Map<ByteString, Version> writesByKey;

  /** For each record written, in order: its entity's hash, and below that a hash of its key. */
  private long @Nullable [] writtenKeys;

  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;

  private ReadWriteSet(int layer, boolean total, int expectedEntries) {
    this.layer = layer;
    this.total = total;
    entries = new long[expectedEntries];
  }

  public static ReadWriteSet ofReads(int layer, List<Span> spans) {
    ReadWriteSet readWriteSet = new ReadWriteSet(layer, false, spans.size());
    spans.forEach(readWriteSet::read);
    readWriteSet.merge();
    return readWriteSet;
  }

  /** Links to the entity are left out, so that no reader holds up those who link to a hub. */
  public static ReadWriteSet ofLease(int layer, Span span) {
    ReadWriteSet readWriteSet = new ReadWriteSet(layer, false, 1);
    readWriteSet.add(span.hash(), span.parts() & ~RowSide.INCOMING.parts());
    return readWriteSet;
  }

  public static ReadWriteSet of(CommitRequest request) {
    ReadWriteSet readWriteSet =
        new ReadWriteSet(
            request.getLayer(),
            request.getStage() != 0,
            request.getChecksCount() + request.getRecordCount());
    for (int i = 0; i < request.getChecksCount(); i++) {
      readWriteSet.add(request.getChecks(i).getKey(), HEADER_READ);
    }
    for (int i = 0; i < request.getReadsCount(); i++) {
      Span.of(request.getReads(i).getSpansList()).forEach(readWriteSet::read);
    }
    readWriteSet.writes = Writes.of(request).records();
    for (PageCursor write = PageCursor.of(readWriteSet.writes); write.valid(); write.next()) {
      readWriteSet.add(write.hash(), 1 << WRITE_SHIFT << write.part().code());
    }
    if (request.getOperationsCount() > 0) {
      readWriteSet.operate(request.getOperationsList());
    }
    readWriteSet.merge();
    readWriteSet.countPropBytes(request);
    return readWriteSet;
  }

  /** Whether {@link #of} should run on a worker. */
  public static boolean isLarge(CommitRequest request) {
    int entries = request.getChecksCount() + request.getRecordCount();
    for (int i = 0; i < request.getReadsCount(); i++) {
      entries += request.getReads(i).getSpansCount();
    }
    return entries > LARGE;
  }

  boolean isLarge() {
    return size > LARGE;
  }

  private void operate(List<PropOperation> all) {
    operations = Maps.uniqueIndex(all, PropOperation::getKey);
    operationsByPosition = Multimaps.index(all, each -> Keys.position(layer, each.getKey()));
    for (PropOperation each : all) {
      add(each.getKey(), HEADER_READ | (each.getAmountsCount() > 0 ? PROP_WRITTEN : 0));
    }
  }

  private void countPropBytes(CommitRequest request) {
    for (PageCursor write = PageCursor.of(writes); write.valid(); write.next()) {
      if (write.part() == Part.PROP) {
        addPropBytes(write.hash(), write.bytes());
      }
    }
    for (int i = 0; i < request.getOperationsCount(); i++) {
      PropOperation each = request.getOperations(i);
      if (each.getAmountsCount() > 0) {
        addPropBytes(Keys.hash(each.getKey()), each.getKey().size() + Values.NUMBER_BYTES_MAX);
      }
    }
  }

  public boolean hasOperations() {
    return !operations.isEmpty();
  }

  public @Nullable PropOperation operationOn(ByteString key) {
    return operations.get(key);
  }

  /** What it stores under the key, whatever is there. */
  public @Nullable Version writeOf(ByteString key) {
    if (writesByKey == null) {
      writesByKey = new HashMap<>();
      for (PageCursor write = PageCursor.of(writes); write.valid(); write.next()) {
        writesByKey.put(write.key(), write.version());
      }
    }
    return writesByKey.get(key);
  }

  boolean operatesOnWritesOf(ReadWriteSet other, long position) {
    if (hasOperations() && !other.writes.isEmpty()) {
      for (PropOperation each : operationsByPosition.get(position)) {
        if (other.writeOf(each.getKey()) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether both may write one record there. */
  boolean overwrites(ReadWriteSet other, long position) {
    if ((parts(position) & other.parts(position)) <= ALL_PARTS) {
      return false;
    }
    long hash = Keys.hashAt(position);
    boolean fewer = writes.size() <= other.writes.size();
    long[] few = (fewer ? this : other).writtenKeys();
    long[] many = (fewer ? other : this).writtenKeys();
    // No key's hash is 0, so the search ends just before the position's keys.
    for (int i = -Arrays.binarySearch(few, hash << HASH_SHIFT) - 1;
        i < few.length && few[i] >>> HASH_SHIFT == hash;
        i++) {
      if (Arrays.binarySearch(many, few[i]) >= 0) {
        return true;
      }
    }
    return false;
  }

  private long[] writtenKeys() {
    if (writtenKeys == null) {
      LongStream.Builder keys = LongStream.builder();
      for (PageCursor write = PageCursor.of(writes); write.valid(); write.next()) {
        int key = Hashing.murmur3_32_fixed().hashBytes(write.key().asReadOnlyByteBuffer()).asInt();
        keys.add(write.hash() << HASH_SHIFT | Math.max(1, key >>> 1));
      }
      writtenKeys = keys.build().sorted().toArray();
    }
    return writtenKeys;
  }

  /** Whether the one that goes first could keep the other waiting there. */
  public boolean competesWith(ReadWriteSet other, long position) {
    return readsWritesOf(other, position)
        || other.readsWritesOf(this, position)
        || ((hasOperations() || other.hasOperations())
            && touchesPropsAt(position)
            && other.touchesPropsAt(position));
  }

  public boolean readsAllOf(ReadWriteSet other, long position) {
    return (other.parts(position) & ~parts(position) & ALL_PARTS) == 0;
  }

  private boolean touchesPropsAt(long position) {
    return (parts(position) & PROP_WRITTEN) != 0 || operationsByPosition.containsKey(position);
  }

  /** How many positions it has, apart from those that it scans. */
  public int size() {
    return size;
  }

  public long position(int index) {
    return Keys.firstPosition(layer) | entries[index] >>> HASH_SHIFT;
  }

  public LongStream positions() {
    return IntStream.range(0, size).mapToLong(this::position);
  }

  public boolean has(long position) {
    return indexOf(position) >= 0;
  }

  public boolean isTotal() {
    return total;
  }

  boolean sharesLayerWith(ReadWriteSet other) {
    return layer == other.layer;
  }

  boolean hasScans() {
    return !scans.isEmpty();
  }

  public boolean liesWithin(long from, long to) {
    return first >= from && last < to;
  }

  public long propBytesAt(long position) {
    int index = propBytes.length == 0 ? -1 : indexOf(position);
    return index < 0 ? 0 : propBytes[index];
  }

  boolean writesAt(long position) {
    return parts(position) > ALL_PARTS;
  }

  public boolean readsWritesOf(ReadWriteSet other, long position) {
    return (parts(position) & (other.parts(position) >>> WRITE_SHIFT)) != 0;
  }

  boolean scansWritesOf(ReadWriteSet other) {
    for (Range scan : scans) {
      if (scan.last() >= other.first && scan.first() <= other.last) {
        for (int i = 0; i < other.size; i++) {
          long position = other.position(i);
          if (position >= scan.first() && position <= scan.last() && other.writesAt(position)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private int parts(long position) {
    int index = indexOf(position);
    return index < 0 ? 0 : (int) entries[index] & Integer.MAX_VALUE;
  }

  private int indexOf(long position) {
    int found = Arrays.binarySearch(entries, 0, size, Keys.hashAt(position) << HASH_SHIFT);
    int index = found < 0 ? -found - 1 : found;
    return index < size && position(index) == position ? index : -1;
  }

  private void read(Span span) {
    if (span.isWithinEntity()) {
      add(span.hash(), span.parts());
      return;
    }
    Range scan = new Range(span.position(layer), Keys.firstPosition(layer) + Spans.lastHash(span));
    scans = scans.isEmpty() ? new ArrayList<>() : scans;
    scans.add(scan);
    extend(scan.first(), scan.last());
  }

  private void add(ByteString key, int bits) {
    add(Keys.hash(key), bits);
  }

  private void add(long hash, int bits) {
    entries = LongArrays.grow(entries, size + 1);
    entries[size++] = hash << HASH_SHIFT | bits;
    long position = position(size - 1);
    extend(position, position);
  }

  /** Sorts the entries, and makes one of those for each position. */
  private void merge() {
    Arrays.sort(entries, 0, size);
    int merged = Math.min(size, 1);
    for (int i = 1; i < size; i++) {
      if (position(i) == position(merged - 1)) {
        entries[merged - 1] |= entries[i];
      } else {
        entries[merged++] = entries[i];
      }
    }
    size = merged;
  }

  private void addPropBytes(long hash, long bytes) {
    propBytes = propBytes.length == 0 ? new long[size] : propBytes;
    propBytes[indexOf(Keys.firstPosition(layer) | hash)] += bytes;
  }

  private void extend(long from, long to) {
    first = Math.min(first, from);
    last = Math.max(last, to);
  }
}
