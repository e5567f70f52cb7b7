package org.branchgraph.core.sync;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Cuts chunks out of one run. */
final class Cutter {
  private static final int CHUNK_BYTES = 4 << 20;

  /** A chunk's span and cargo. */
  record Cut(Span span, Cargo cargo) {}

  /** The trails of a span's first records, and where they end. */
  private record Trails(List<Trail> list, ByteString end) {}

  private final Gateway gateway;
  private final Lookups lookups;
  private final View base;
  private final long since;
  private final List<Long> stops;
  private final Function<Long, View> viewAt;

  /**
   * Versions up to {@code since} are no commits of this run, though they may differ from the base.
   */
  Cutter(
      Gateway gateway,
      Lookups lookups,
      View base,
      long since,
      List<Long> stops,
      Function<Long, View> viewAt) {
    this.gateway = gateway;
    this.lookups = lookups;
    this.base = base;
    this.since = since;
    this.stops = stops;
    this.viewAt = viewAt;
  }

  /** The chunk that starts where the span does. */
  Cut cut(Span span, int recordsMax, Deadline deadline) {
    SortedSet<Long> committed = new TreeSet<>();
    Trails found = trails(Bounds.records(span), recordsMax, committed, deadline);
    Span within =
        Spans.between(span.getFrom(), Comparators.min(found.end(), span.getTo(), Spans.ORDER));
    Trails taken = fill(withoutLocal(found.list()), within, recordsMax);
    List<Version> records = new ArrayList<>();
    taken.list().forEach(trail -> records.addAll(trail.versions()));
    addContent(records, deadline);
    records.replaceAll(this::withGlobalName);
    records.stream()
        .filter(record -> Keys.part(record.getKey()).isMerged())
        .forEach(record -> committed.remove(record.getStamp()));
    Cargo.Builder cargo = Cargo.newBuilder().addAllRecords(records).addAllUnchangedStops(committed);
    gateway
        .lane()
        .offload(() -> Trail.hashSteps(taken.list()))
        .await()
        .forEach(step -> cargo.addHashSteps(step.amount().toBytes()));
    return new Cut(Spans.between(span.getFrom(), taken.end()), cargo.build());
  }

  private static boolean travels(Part part) {
    return part.isMerged() || part == Part.CONDEMNED;
  }

  /** Merges on the copy need markers and sweeps, but neither receipts nor the collector's flags. */
  private static List<Trail> withoutLocal(List<Trail> trails) {
    return trails.stream()
        .filter(trail -> Keys.part(trail.key()) != Part.MERGED || Markers.isMarker(trail.key()))
        .map(trail -> Keys.part(trail.key()) == Part.CONDEMNED ? sweepsOf(trail) : trail)
        .filter(trail -> !trail.versions().isEmpty())
        .toList();
  }

  private static Trail sweepsOf(Trail trail) {
    List<Version> sweeps =
        trail.versions().stream().filter(each -> each.getValue().equals(Condemned.SWEPT)).toList();
    return new Trail(trail.key(), trail.before(), sweeps);
  }

  private Version withGlobalName(Version record) {
    if (Keys.part(record.getKey()) != Part.MERGED || !record.hasValue()) {
      return record;
    }
    Descents descents = new Descents(gateway.catalog().view());
    return record.toBuilder().setValue(Markers.read(record, descents).toByteString()).build();
  }

  /** As many of the versions in the span as a chunk may hold. */
  private static Trails fill(List<Trail> trails, Span span, int recordsMax) {
    List<Trail> taken = new ArrayList<>(trails.size());
    int records = 0;
    long bytes = 0;
    for (Trail trail : trails) {
      if (records > 0 && (bytes >= CHUNK_BYTES || records + trail.versions().size() > recordsMax)) {
        return new Trails(taken, trail.key());
      }
      boolean content = Keys.part(trail.key()) == Part.CONTENT;
      List<Version> versions = new ArrayList<>(trail.versions().size());
      taken.add(new Trail(trail.key(), trail.before(), versions));
      for (Version version : trail.versions()) {
        if (!content || Spans.contains(span, Bounds.of(version))) {
          if (content && bytes >= CHUNK_BYTES) {
            return new Trails(taken, Bounds.of(version));
          }
          versions.add(version);
          records++;
          bytes += version.getSerializedSize() + (content ? contentBytes(version) : 0);
        }
      }
    }
    return new Trails(taken, span.getTo());
  }

  /**
   * Up to the first stop, the two views' difference; from there on, the layer's own history.
   *
   * @param committed is given each stop that has a commit since the one before, changing or not
   */
  private Trails trails(Span span, int limit, SortedSet<Long> committed, Deadline deadline) {
    long firstStop = stops.getFirst();
    ChangePage changes =
        new Delta(gateway, lookups, base, viewAt.apply(firstStop), Cutter::travels)
            .page(span, limit, deadline);
    if (changes.lastCommit() > since) {
      committed.add(firstStop);
    }
    ByteString end = changes.resume().isEmpty() ? span.getTo() : changes.resume();
    List<Trail> trails = new ArrayList<>(changes.list().size());
    for (Change change : changes.list()) {
      Version version = version(change.key(), change.after(), firstStop);
      trails.add(new Trail(change.key(), change.before(), List.of(version)));
    }
    return stops.size() == 1
        ? new Trails(trails, end)
        : extend(trails, Spans.between(span.getFrom(), end), limit, committed, deadline);
  }

  private Trails extend(
      List<Trail> started, Span span, int limit, SortedSet<Long> committed, Deadline deadline) {
    Page history = history(span, limit, deadline);
    ByteString end = Spans.covered(span, history).getTo();
    NavigableMap<ByteString, Trail> trails = new TreeMap<>(Spans.ORDER);
    started.forEach(trail -> trails.put(trail.key(), trail));
    List<Trail> later = Trail.of(Pages.versions(history));
    List<ByteString> fresh =
        later.stream().map(Trail::key).filter(key -> !trails.containsKey(key)).toList();
    Iterator<@Nullable ByteString> before = lookups.values(base, fresh, deadline);
    long bytes = 0;
    for (Trail more : later) {
      if (bytes >= CHUNK_BYTES) {
        end = more.key();
        break;
      }
      if (Keys.part(more.key()).isMerged()) {
        more.versions().forEach(version -> committed.add(stopOf(version)));
      }
      Trail start = trails.get(more.key());
      Trail whole =
          atStops(start == null ? new Trail(more.key(), before.next(), List.of()) : start, more);
      bytes += start != null || whole.before() == null ? 0 : whole.before().size();
      if (!whole.versions().isEmpty()) {
        trails.put(more.key(), whole);
      }
    }
    return new Trails(List.copyOf(trails.headMap(end).values()), end);
  }

  private Page history(Span whole, int limit, Deadline deadline) {
    Layer layer = viewAt.apply(stops.getLast()).top();
    PageWriter history = new PageWriter();
    ByteString resume = ByteString.EMPTY;
    for (Span span = whole;
        span != null && history.count() < limit && history.bytes() < CHUNK_BYTES; ) {
      if (deadline.passed()) {
        throw UNAVAILABLE.because("timed out while a shard was looking for changes; try again");
      }
      ReadRequest.Builder request = layer.request(List.of(span), 0, false);
      Page page =
          Delta.history(gateway, request.setSince(stops.getFirst()).addAllStops(stops), deadline);
      history.addAll(Pages.retain(page, record -> travels(record.part())));
      resume = page.getResume();
      span = Spans.after(span, page);
    }
    return history.build(resume);
  }

  /** Goes on with the value that the record has at each later stop, where that is a change. */
  private Trail atStops(Trail start, Trail later) {
    SortedMap<Long, Version> newest = new TreeMap<>();
    for (Version version : later.versions()) {
      newest.put(stopOf(version), version);
    }
    List<Version> versions = new ArrayList<>(start.versions());
    newest.forEach(
        (stop, version) -> {
          ByteString was = versions.isEmpty() ? start.before() : Change.valueOf(versions.getLast());
          if (!Objects.equals(was, Change.valueOf(version))) {
            versions.add(version(start.key(), Change.valueOf(version), stop));
          }
        });
    return new Trail(start.key(), start.before(), versions);
  }

  /** The first stop that has the version. */
  private long stopOf(Version version) {
    int found = Collections.binarySearch(stops, version.getStamp());
    return stops.get(found < 0 ? -found - 1 : found);
  }

  private void addContent(List<Version> records, Deadline deadline) {
    Map<Long, List<Integer>> byStop = new TreeMap<>();
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).hasValue() && Keys.part(records.get(i).getKey()) == Part.CONTENT) {
        byStop.computeIfAbsent(records.get(i).getStamp(), stop -> new ArrayList<>()).add(i);
      }
    }
    byStop.forEach(
        (stop, indexes) -> {
          List<Span> spans = indexes.stream().map(i -> Spans.of(records.get(i).getKey())).toList();
          Iterator<List<Version>> found =
              lookups.records(viewAt.apply(stop), spans, true, deadline).iterator();
          for (int i : indexes) {
            List<Version> stored = found.next();
            if (stored.isEmpty()) {
              throw EXPIRED.because("stamp " + stop + " was pruned while it was read; sync again");
            }
            records.set(i, stored.getFirst().toBuilder().setStamp(stop).build());
          }
        });
  }

  private static int contentBytes(Version version) {
    return Protos.parse(ContentRef.parser(), version.getValue()).getSize();
  }

  private static Version version(ByteString key, @Nullable ByteString value, long stamp) {
    Version.Builder version = Version.newBuilder().setKey(key).setStamp(stamp);
    return (value == null ? version : version.setValue(value)).build();
  }
}
