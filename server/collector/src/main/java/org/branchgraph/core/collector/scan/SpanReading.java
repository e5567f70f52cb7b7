package org.branchgraph.core.collector.scan;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.GetRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.InheritedRead;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/**
 * Reads any number of spans to their ends. The visitor gets each span's records in key order, with
 * the index of the span.
 */
public final class SpanReading {
  /** A shard's reply has room for the records of about this many small entities. */
  public static final int SPANS_AT_ONCE = 1000;

  /** Spans of one lot may all lie on one lane, whose clients wait while it reads them. */
  private static final int SPANS_BESIDE_CLIENTS = 400;

  /** What the shards and this node spend together, by the profile of a sweep. */
  private static final long NANOS_PER_SPAN = 25_000;

  private static final long NANOS_PER_RECORD = 7000;

  private static final long CALL_MILLIS = 15_000;

  private record Rest(Span span, int index) {}

  private final ViewReader reader;
  private final Pacer pacer;

  private final int lotsAtOnce;

  public SpanReading(ViewReader reader) {
    this(reader, 1);
  }

  /**
   * For spans that lie on many nodes, where each lot waits for the slowest of hundreds.
   *
   * @param lotsAtOnce it is paced like so many nodes
   */
  public SpanReading(ViewReader reader, int lotsAtOnce) {
    this.lotsAtOnce = lotsAtOnce;
    pacer = reader.pacer();
    this.reader = reader;
  }

  /** The view's live records. */
  public void live(View view, List<Span> spans, ObjIntConsumer<Version> visitor) {
    live(view, spans, visitor, index -> true);
  }

  /**
   * As the other, but after the first pages it asks before it begins a span, or goes on with one.
   */
  public void live(
      View view, List<Span> spans, ObjIntConsumer<Version> visitor, IntPredicate goOn) {
    read(spans, visitor, goOn, (some, deadline) -> atLeaders(view, some, deadline));
  }

  /** A leader keeps the rows, so one seek serves this read, the next, and the commit's check. */
  private List<Page> atLeaders(View view, List<Span> spans, Deadline deadline) {
    if (view.top().pinned()) {
      return reader.read(view, spans, 0, false, deadline);
    }
    InheritedRead below = reader.inherited(view.inherited(), spans, 0, false, deadline);
    GetRequest own =
        GetRequest.newBuilder()
            .setLayer(view.top().id())
            .setStamp(view.stamp())
            .setFreshness(Freshness.LATEST)
            .build();
    return below.under(reader.layers().get(own, spans, deadline, Router.Patience.PATIENT).pages());
  }

  /** The newest versions below the view's own layer, tombstones included. */
  public void inherited(View view, List<Span> spans, ObjIntConsumer<Version> visitor) {
    read(
        spans,
        visitor,
        index -> true,
        (some, deadline) ->
            reader.readStored(new View(view.inherited()), some, 0, false, deadline));
  }

  /** Every version of one layer above the stamp, tombstones included. */
  public void history(Layer layer, long since, List<Span> spans, ObjIntConsumer<Version> visitor) {
    read(
        spans,
        visitor,
        index -> true,
        (some, deadline) ->
            reader
                .layers()
                .scan(
                    layer.spec(0, false).setSince(since).setHistory(true).build(), some, deadline));
  }

  private void read(
      List<Span> spans,
      ObjIntConsumer<Version> visitor,
      IntPredicate goOn,
      BiFunction<List<Span>, Deadline, List<Page>> source) {
    // In the order of their hashes, so that each lot goes to few shards.
    List<Rest> all =
        IntStream.range(0, spans.size())
            .mapToObj(i -> new Rest(spans.get(i), i))
            .collect(Collectors.toCollection(ArrayList::new));
    if (all.size() > SPANS_AT_ONCE) {
      all.sort(comparingLong(each -> each.span().hash()));
    }
    List<Rest> open = new ArrayList<>();
    // A lot pays for the records of the one before, since its own are not known yet.
    long records = 0;
    for (int next = 0; ; ) {
      int lot = pacer.hasClients() ? SPANS_BESIDE_CLIENTS : SPANS_AT_ONCE;
      for (; next < all.size() && open.size() < lotsAtOnce * lot; next++) {
        if (next < SPANS_AT_ONCE || goOn.test(all.get(next).index())) {
          open.add(all.get(next));
        }
      }
      if (open.isEmpty()) {
        return;
      }
      List<Rest> asked = open;
      open = new ArrayList<>();
      List<Page> pages =
          pacer.spend(
              reader.lane(),
              Pacer.coresMinFor(lotsAtOnce),
              NANOS_PER_SPAN * asked.size() + NANOS_PER_RECORD * records,
              () -> fetch(asked.stream().map(Rest::span).toList(), lot, source));
      records = 0;
      try (Account memory = reader.layers().heap().open()) {
        // Collection must not starve, so clients' work makes room for these.
        memory.add(Pages.weight(pages));
        for (int i = 0; i < asked.size(); i++) {
          int index = asked.get(i).index();
          List<Version> versions = Pages.versions(pages.get(i));
          records += versions.size();
          versions.forEach(version -> visitor.accept(version, index));
          Span rest = Spans.after(asked.get(i).span(), pages.get(i));
          if (rest != null && goOn.test(index)) {
            open.add(new Rest(rest, index));
          }
        }
      }
    }
  }

  private List<Page> fetch(
      List<Span> spans, int lot, BiFunction<List<Span>, Deadline, List<Page>> source) {
    Deadline deadline = reader.lane().deadline(CALL_MILLIS);
    if (lotsAtOnce == 1) {
      return source.apply(spans, deadline);
    }
    List<List<Span>> lots = Lists.partition(spans, lot);
    return Parallel.map(reader.lane(), lots, lots.size(), some -> source.apply(some, deadline))
        .stream()
        .flatMap(List::stream)
        .toList();
  }
}
