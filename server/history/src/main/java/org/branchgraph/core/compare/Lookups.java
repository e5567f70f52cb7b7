package org.branchgraph.core.compare;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads many small spans of a view to their ends, in requests short enough not to delay commits.
 */
public final class Lookups {
  private static final int SPANS_PER_REQUEST = 1000;
  private static final int REQUESTS_AT_ONCE = 3;

  private static final int TURNS_AT_ONCE = 8;
  private static final int AHEAD_BYTES = 16 << 20;

  private record Wanted(List<ByteString> keys, Deadline deadline) {}

  private record Found(JointKeys keys, List<@Nullable Page> pages) {}

  private final ViewReader reader;
  private final boolean uncached;
  private final Gate turns = new Gate(TURNS_AT_ONCE);
  private final Map<View, Batcher<Wanted, Found>> joint = new HashMap<>();

  public Lookups(ViewReader reader) {
    this(reader, false);
  }

  /** Uncached, {@link #values} and {@link #reader} show what is really stored. */
  Lookups(ViewReader reader, boolean uncached) {
    this.reader = reader;
    this.uncached = uncached;
  }

  /**
   * The value of each key; null where it is absent. Large ones are read as they are taken. Fibers
   * that ask of one view at the same time are served together: many forks want the same keys of
   * their parent, or neighbouring ones, and a seek costs as much as dozens of steps.
   */
  public Iterator<@Nullable ByteString> values(
      View view, List<ByteString> keys, Deadline deadline) {
    return values(view, keys, deadline.account(), deadline);
  }

  /** The payer waits for room for the large ones. What serves other fibers too never waits. */
  public Iterator<@Nullable ByteString> values(
      View view, List<ByteString> keys, Account payer, Deadline deadline) {
    return Iterators.<Version, @Nullable ByteString>transform(
        newest(view, keys, payer, deadline), RecordChange::valueOf);
  }

  /** As {@link #values}, but the stored versions. An absent record has a tombstone. */
  public Iterator<Version> newest(View view, List<ByteString> keys, Deadline deadline) {
    return newest(view, keys, deadline.account(), deadline);
  }

  private Iterator<Version> newest(
      View view, List<ByteString> keys, Account payer, Deadline deadline) {
    if (view.layers().isEmpty() || keys.isEmpty()) {
      return Collections.nCopies(keys.size(), Version.getDefaultInstance()).iterator();
    }
    Found found =
        joint
            .computeIfAbsent(view, unused -> new Batcher<>(reader.lane(), all -> find(view, all)))
            .submit(new Wanted(keys, deadline))
            .await();
    SpanReader reader =
        new SpanReader(
            Lists.transform(keys, Spans::of),
            stored(view, deadline.chargedTo(payer)),
            found.keys().pick(keys, found.pages()));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return reader.hasNext();
      }

      @Override
      public Version next() {
        List<Version> record = new ArrayList<>(1);
        reader.next((span, page) -> record.addAll(Pages.versions(page)));
        return record.isEmpty() ? Version.getDefaultInstance() : record.getFirst();
      }
    };
  }

  /** The live records of spans that may be large: only the first are read ahead. */
  public SpanReader reader(View view, List<Span> spans, Deadline deadline) {
    return reader(spans, source(view, deadline), deadline);
  }

  SpanReader reader(List<Span> spans, Function<List<Span>, List<Page>> source, Deadline deadline) {
    return new SpanReader(spans, source, firstPages(spans, source, deadline));
  }

  private Function<List<Span>, List<Page>> stored(View view, Deadline deadline) {
    return uncached
        ? source(view, deadline)
        : spans -> reader.readStored(view, spans, 0, false, deadline);
  }

  Function<List<Span>, List<Page>> source(View view, Deadline deadline) {
    if (uncached) {
      return spans -> reader.readUncached(view, spans, deadline);
    }
    return spans ->
        view.layers().isEmpty()
            ? Collections.nCopies(spans.size(), Pages.EMPTY)
            : reader.read(view, spans, 0, false, deadline);
  }

  /** Null for the spans that there was no room for. */
  private List<@Nullable Page> firstPages(
      List<Span> spans, Function<List<Span>, List<Page>> source, Deadline deadline) {
    List<@Nullable Page> pages =
        new ArrayList<@Nullable Page>(Collections.<@Nullable Page>nCopies(spans.size(), null));
    LongAdder bytes = new LongAdder();
    Parallel.forEach(
        reader.lane(),
        Lists.partition(IntStream.range(0, spans.size()).boxed().toList(), SPANS_PER_REQUEST),
        REQUESTS_AT_ONCE,
        some -> {
          if (bytes.sum() < AHEAD_BYTES
              && deadline.account().tryCover(Pages.COPIES * bytes.sum())) {
            int index = some.getFirst();
            for (Page page : source.apply(List.copyOf(spans.subList(index, index + some.size())))) {
              pages.set(index++, page);
              bytes.add(page.getRecords().size());
            }
          }
        });
    return pages;
  }

  /**
   * For the other requests of the fibers that share these look-ups. Sent all at once, they would
   * wait at the shards for so long that they were taken for lost, and sent again.
   */
  public <T> T inTurn(Supplier<T> request) {
    return turns.pass(request);
  }

  private Found find(View view, List<Wanted> all) {
    JointKeys keys =
        reader.lane().offload(() -> new JointKeys(Lists.transform(all, Wanted::keys))).await();
    List<Span> spans = Lists.transform(keys.distinct(), Spans::of);
    Deadline deadline = all.getLast().deadline();
    return new Found(keys, firstPages(spans, stored(view, deadline), deadline));
  }

  /** The live records of each span. */
  public List<List<Version>> records(
      View view, List<Span> spans, boolean content, Deadline deadline) {
    if (view.layers().isEmpty()) {
      return Collections.nCopies(spans.size(), List.of());
    }
    return inFull(spans, some -> reader.read(view, some, 0, content, deadline));
  }

  /** The versions of each span in one layer. */
  public List<List<Version>> versions(ScanSpec spec, List<Span> spans, Deadline deadline) {
    return inFull(spans, some -> reader.layers().scan(spec, some, deadline));
  }

  /**
   * As {@link #versions}, but packed, in pages that follow the order of the spans.
   *
   * @param extract copies what is wanted of a page, since all of them may not fit in memory
   */
  public List<Page> pages(
      ScanSpec spec, List<Span> spans, BiConsumer<Page, PageWriter> extract, Deadline deadline) {
    return Parallel.map(
        reader.lane(),
        Lists.partition(spans, SPANS_PER_REQUEST),
        REQUESTS_AT_ONCE,
        some -> {
          PageWriter all = new PageWriter();
          for (List<Span> left = new ArrayList<>(some); !left.isEmpty(); ) {
            int ended = 0;
            for (Page page : reader.layers().scan(spec, List.copyOf(left), deadline)) {
              extract.accept(page, all);
              if (Spans.after(left.get(ended), page) instanceof Span rest) {
                left.set(ended, rest);
                break;
              }
              ended++;
            }
            left.subList(0, ended).clear();
          }
          return all.build();
        });
  }

  private List<List<Version>> inFull(List<Span> spans, Function<List<Span>, List<Page>> read) {
    List<List<Version>> all = new ArrayList<>(spans.size());
    Parallel.map(
            reader.lane(),
            Lists.partition(spans, SPANS_PER_REQUEST),
            REQUESTS_AT_ONCE,
            some -> toEnds(List.copyOf(some), read))
        .forEach(all::addAll);
    return all;
  }

  /** Reads again and again, until every span is exhausted. */
  public static List<List<Version>> toEnds(
      List<Span> spans, Function<List<Span>, List<Page>> read) {
    List<List<Version>> found = new ArrayList<>(Collections.nCopies(spans.size(), List.of()));
    List<Integer> open = IntStream.range(0, spans.size()).boxed().toList();
    for (List<Span> asked = spans; !asked.isEmpty(); ) {
      List<Page> pages = read.apply(asked);
      List<Span> rests = new ArrayList<>();
      List<Integer> stillOpen = new ArrayList<>();
      for (int i = 0; i < pages.size(); i++) {
        int slot = open.get(i);
        found.set(slot, concat(found.get(slot), Pages.versions(pages.get(i))));
        Span rest = Spans.after(asked.get(i), pages.get(i));
        if (rest != null) {
          rests.add(rest);
          stillOpen.add(slot);
        }
      }
      asked = rests;
      open = stillOpen;
    }
    return found;
  }

  private static List<Version> concat(List<Version> first, List<Version> second) {
    return first.isEmpty() ? second : Stream.concat(first.stream(), second.stream()).toList();
  }
}
