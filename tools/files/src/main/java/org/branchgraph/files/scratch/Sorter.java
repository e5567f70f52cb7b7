package org.branchgraph.files.scratch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of facts in a fixed amount of memory. It deals them into ranges of places,
 * writes each range in sorted runs to a temporary file, and merges the runs when they are read. Any
 * thread may add, until the first reading.
 */
public final class Sorter {
  private static final int RANGE_BITS = 5;
  private static final int RANGES = 1 << RANGE_BITS;
  private static final int RUN_BYTES = 1 << 19;
  private static final int HEAP_BYTES_PER_FACT = 160;

  private static final List<Tag> TAGS = List.of(Tag.values());
  private static final Comparator<Fact> ORDER =
      Comparator.<Fact>comparingInt(Fact::place)
          .thenComparing(Fact::name)
          .thenComparing(Fact.IN_FILE_ORDER);

  private record Run(long offset, int bytes) {}

  private static final class Range {
    final List<Fact> pending = new ArrayList<>();
    final List<Run> runs = new ArrayList<>();
    long pendingBytes;
  }

  private final Scratch scratch;
  private final FileChannel file;
  private final List<Range> ranges = Stream.generate(Range::new).limit(RANGES).toList();
  private final AtomicLong end = new AtomicLong();
  private final LongAdder size = new LongAdder();

  public Sorter(Scratch scratch) {
    this.scratch = scratch;
    this.file = scratch.file();
  }

  public long size() {
    return size.sum();
  }

  public void add(Fact fact) {
    size.increment();
    Range range = ranges.get(fact.place() >>> (Integer.SIZE - RANGE_BITS));
    synchronized (range) {
      range.pending.add(fact);
      range.pendingBytes += HEAP_BYTES_PER_FACT + letters(fact) + fact.body().byteSize();
      if (range.pendingBytes >= RUN_BYTES) {
        spill(range);
      }
    }
  }

  /** Reads all ranges at once, each on a thread of its own. Facts of one name are in one range. */
  public void forEachRange(Consumer<PeekingIterator<Fact>> reader) {
    ranges.forEach(this::spill);
    MemorySegment all = scratch.map(file, end.get());

    Workers.threads(RANGES)
        .forEach(
            ranges.stream().filter(range -> !range.runs.isEmpty()).toList(),
            range -> {
              List<Iterator<Fact>> runs =
                  Lists.transform(range.runs, run -> read(all.asSlice(run.offset, run.bytes)));
              reader.accept(Iterators.peekingIterator(Iterators.mergeSorted(runs, ORDER)));
            });
  }

  private void spill(Range range) {
    if (range.pending.isEmpty()) {
      return;
    }
    range.pending.sort(ORDER);
    long namesMax = range.pending.stream().mapToLong(fact -> 2L * letters(fact)).sum();
    ByteBuffer run = ByteBuffer.allocate(Math.toIntExact(range.pendingBytes + namesMax));
    for (Fact fact : range.pending) {
      byte[] name = fact.name().getBytes(UTF_8);
      run.putInt(fact.place()).put((byte) fact.tag().ordinal()).putInt(fact.file());
      run.putLong(fact.line()).putLong(fact.number()).putInt(name.length).put(name);
      byte[] reach = fact.reach().getBytes(UTF_8);
      run.putInt(reach.length).put(reach);
      run.putInt((int) fact.body().byteSize()).put(fact.body().asByteBuffer());
    }
    long offset = end.getAndAdd(run.flip().limit());
    try {
      while (run.hasRemaining()) {
        file.write(run, offset + run.position());
      }
    } catch (IOException e) {
      throw Scratch.unwritable(e);
    }
    range.runs.add(new Run(offset, run.limit()));
    range.pending.clear();
    range.pendingBytes = 0;
  }

  private static int letters(Fact fact) {
    return fact.name().length() + fact.reach().length();
  }

  /** The bodies stay in the file, so a merge of many runs holds little. */
  private static Iterator<Fact> read(MemorySegment run) {
    ByteBuffer in = run.asByteBuffer();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Fact computeNext() {
        if (!in.hasRemaining()) {
          return endOfData();
        }
        int place = in.getInt();
        Tag tag = TAGS.get(in.get());
        int file = in.getInt();
        long line = in.getLong();
        long number = in.getLong();
        var name = new byte[in.getInt()];
        var reach = new byte[in.get(name).getInt()];
        int length = in.get(reach).getInt();
        MemorySegment body = run.asSlice(in.position(), length);
        in.position(in.position() + length);
        return new Fact(
            place,
            new String(name, UTF_8),
            tag,
            file,
            line,
            number,
            body,
            new String(reach, UTF_8));
      }
    };
  }
}
