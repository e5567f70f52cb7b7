package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.storage.IndexCache.PAGE_BYTES;
import static org.branchgraph.storage.SortedTable.WORD;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexCacheTest {
  /** A file's lines start in the middle of a page. */
  private static final long FROM = 3L * PAGE_BYTES + 640;

  /** Each word says which file it is in, and where. */
  private static final class File {
    final AtomicInteger loads = new AtomicInteger();
    final IndexCache.Pages pages;
    private final long number;
    private final long end;

    File(IndexCache cache, long number, int pageCount) {
      this.number = number;
      end = (FROM / PAGE_BYTES + pageCount) * PAGE_BYTES - 64;
      pages = cache.open(FROM, end, this::load);
    }

    private long load(long at, boolean mayWait) {
      loads.incrementAndGet();
      long pageAt = at - at % PAGE_BYTES;
      long from = Math.max(FROM, pageAt);
      long to = Math.min(end, pageAt + PAGE_BYTES);
      MemorySegment page = MemorySegment.ofArray(new byte[(int) (to - from)]);
      for (long each = from; each < to; each += Long.BYTES) {
        page.set(WORD, each - from, wordAt(each));
      }
      pages.put(from, page);
      return wordAt(at);
    }

    private long wordAt(long at) {
      return number << Integer.SIZE | at;
    }

    void check(long at) {
      assertThat(pages.word(at, true)).isEqualTo(wordAt(at));
    }

    void checkAll() {
      for (long at = FROM; at < end; at += Long.BYTES) {
        check(at);
      }
    }

    void checkAny(Random random) {
      check(random.nextLong(FROM, end) & -Long.BYTES);
    }
  }

  /** It has no more memory than it is meant to take. */
  private static IndexCache cacheOf(int frames) {
    long bytes = (long) frames * PAGE_BYTES;
    return new IndexCache(
        SegmentAllocator.slicingAllocator(Arena.ofAuto().allocate(bytes, 8)), bytes);
  }

  @Test
  void whatFitsIsLoadedOnceHoweverManyTablesComeAndGo() {
    IndexCache cache = cacheOf(150);
    File lasting = new File(cache, 1, 100);
    lasting.checkAll();
    for (int number = 2; number < 10; number++) {
      File passing = new File(cache, number, 50);
      passing.checkAll();
      passing.checkAll();
      assertThat(passing.loads).hasValue(50);
      passing.pages.close();
    }

    lasting.checkAll();
    assertThat(lasting.loads).hasValue(100);
  }

  @Test
  void pagesInUseOutlastThoseThatAreReadOnce() {
    IndexCache cache = cacheOf(20);
    File hot = new File(cache, 1, 4);
    File cold = new File(cache, 2, 1000);
    for (int page = 0; page < 1000; page++) {
      hot.checkAll();
      cold.check(FROM + (long) page * PAGE_BYTES);
    }

    assertThat(hot.loads).hasValue(4);
  }

  @Test
  void readersGetTheirOwnWordsWhileOthersTakeTheirFrames() {
    IndexCache cache = cacheOf(3);
    File shared = new File(cache, 0, 3);
    List<CompletableFuture<Void>> readers =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                seed ->
                    CompletableFuture.runAsync(
                        () -> read(cache, shared, seed), task -> new Thread(task).start()))
            .toList();

    readers.forEach(CompletableFuture::join);
    assertThat(shared.loads).hasValueGreaterThan(1000);
  }

  private static void read(IndexCache cache, File shared, int seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 2000; round++) {
      File own = new File(cache, 10_000L * seed + round, 2);
      own.checkAny(random);
      for (int i = 0; i < 100; i++) {
        shared.checkAny(random);
      }
      own.checkAny(random);
      own.pages.close();
    }
  }
}
