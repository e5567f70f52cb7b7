package org.branchgraph.core.sync.chunk;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.branchgraph.api.Run;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.UsersCommits;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.Cargo;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/** Cuts chunks out of one run. */
public final class Cutter {
  private static final int CHUNK_BYTES = 4 << 20;

  /** A chunk's span and cargo. */
  public record Cut(Span span, Cargo cargo) {}

  /** The trails of a span's first records, and where they end. */
  private record Trails(List<VersionTrail> list, ByteString end, boolean beforeLongTrail) {
    Trails(List<VersionTrail> list, ByteString end) {
      this(list, end, false);
    }
  }

  private final Catalog catalog;
  private final Router router;
  private final ViewReader reader;
  private final Lookups lookups;
  private final View base;
  private final long forkedAt;
  private final long since;
  private final List<Long> stops;
  private final Function<Long, View> viewAt;

  /** For a scenario's run. Without a parent, old values are read with the new at no cost. */
  private final boolean sampled;

  /** The copy may have published all up to the run's base, so every record gets a later stamp. */
  public Cutter(
      Catalog catalog,
      Router router,
      ViewReader reader,
      Lookups lookups,
      View base,
      Run run,
      Function<Long, View> viewAt) {
    this.catalog = catalog;
    this.router = router;
    this.reader = reader;
    this.lookups = lookups;
    this.base = base;
    forkedAt = run.getBranch().getForkedAt();
    since = Runs.since(run);
    stops = run.getStopsList();
    this.viewAt = viewAt;
    sampled = stops.size() == 1 && viewAt.apply(stops.getFirst()).layers().size() > 1;
  }

  /** The chunk that starts where the span does. */
  public Cut cut(Span span, int recordsMax, Deadline deadline) {
    SortedMap<Long, Long> committed = new TreeMap<>();
    Span wanted = ChunkBounds.records(span);
    ByteString first = wanted.getFrom();
    ByteString last = ChunkBounds.pieceKey(span.getTo());
    Trails found =
        first.equals(ChunkBounds.pieceKey(span.getFrom())) || first.equals(last)
            ? new Trails(List.of(), first, true)
            : trails(
                last == null ? wanted : Spans.between(first, last),
                recordsMax,
                committed,
                deadline);
    boolean piece = found.beforeLongTrail() && found.end().equals(first);
    if (piece) {
      found = piece(first, ChunkBounds.firstStamp(span, first), committed, deadline);
    }
    Span within =
        Spans.between(span.getFrom(), Comparators.min(found.end(), span.getTo(), Spans.ORDER));
    Trails taken = fill(withoutLocal(found.list()), within, recordsMax, piece);
    List<Version> records = new ArrayList<>();
    taken.list().forEach(trail -> records.addAll(trail.versions()));
    long bytes = records.stream().mapToLong(Cutter::cargoBytes).sum();
    deadline.account().cover(ChunkFormat.weight(bytes, records.size()), deadline);
    addContent(records, found.list(), deadline);
    records.replaceAll(this::withGlobalName);
    records.stream()
        .mapToLong(new UsersCommits()::of)
        .forEach(stamp -> committed.remove(Runs.stopOf(stops, stamp), stamp));
    Cargo.Builder cargo =
        Cargo.newBuilder().addAllRecords(records).addAllUnchangedStops(committed.values());
    cargo.setSampled(sampled);
    List<VersionTrail> hashed =
        sampled
            ? taken.list().stream().map(each -> Probes.sampled(each, stops.getFirst())).toList()
            : taken.list();
    router
        .inBackground(() -> VersionTrail.hashSteps(hashed, stops))
        .forEach(step -> cargo.addHashSteps(step.amount().toBytes()));
    return new Cut(Spans.between(span.getFrom(), taken.end()), cargo.build());
  }

  /** Merges on the copy need markers, and its log their notes, but no receipts. */
  private static List<VersionTrail> withoutLocal(List<VersionTrail> trails) {
    return trails.stream()
        .filter(trail -> Keys.part(trail.key()) != Part.MERGED || Markers.travels(trail.key()))
        .toList();
  }

  private Version withGlobalName(Version record) {
    if (!Markers.isMarker(record.getKey()) || !record.hasValue()) {
      return record;
    }
    Descents descents = new Descents(catalog.view());
    return record.toBuilder().setValue(Markers.read(record, descents).toByteString()).build();
  }

  /** As many of the versions in the span as a chunk may hold. */
  private static Trails fill(List<VersionTrail> trails, Span span, int recordsMax, boolean piece) {
    List<VersionTrail> taken = new ArrayList<>(trails.size());
    int records = 0;
    long bytes = 0;
    for (VersionTrail trail : trails) {
      if (records > 0 && (bytes >= CHUNK_BYTES || records + trail.versions().size() > recordsMax)) {
        return new Trails(taken, trail.key());
      }
      boolean content = Keys.part(trail.key()) == Part.CONTENT;
      boolean divisible = content || piece;
      List<Version> versions = new ArrayList<>(trail.versions().size());
      taken.add(new VersionTrail(trail.key(), trail.before(), versions));
      for (Version version : trail.versions()) {
        if (!divisible || Spans.contains(span, ChunkBounds.of(version))) {
          if (divisible && bytes >= CHUNK_BYTES) {
            return new Trails(taken, ChunkBounds.of(version));
          }
          versions.add(version);
          records++;
          bytes += cargoBytes(version);
        }
      }
    }
    return new Trails(taken, span.getTo());
  }

  /**
   * Up to the first stop, the two views' difference; from there on, the layer's own history.
   *
   * @param committed is given, by stop, the last commit since the one before, changing or not
   */
  private Trails trails(Span span, int limit, SortedMap<Long, Long> committed, Deadline deadline) {
    Trails started = upToFirstStop(span, limit, committed, deadline);
    return stops.size() == 1
        ? started
        : extend(
            started.list(),
            Spans.between(span.getFrom(), started.end()),
            limit,
            committed,
            deadline);
  }

  /** The record's versions from a stamp on, at least as many as a chunk holds. */
  private Trails piece(
      ByteString key, long from, SortedMap<Long, Long> committed, Deadline deadline) {
    int passed = Math.max(1, (int) stops.stream().filter(stop -> stop < from).count());
    long reached = stops.get(passed - 1);
    Version was = lookups.newest(viewAt.apply(reached), List.of(key), deadline).next();
    VersionTrail trail =
        new VersionTrail(key, lookups.values(base, List.of(key), deadline).next(), List.of());
    if (from <= stops.getFirst()) {
      for (Span span = Spans.of(key); !Spans.of(key).getTo().equals(span.getFrom()); ) {
        Trails started = upToFirstStop(span, 1, committed, deadline);
        trail = started.list().isEmpty() ? trail : started.list().getFirst();
        span = Spans.between(started.end(), span.getTo());
      }
    }
    LongTrail later = longTrail(key, reached, stops.subList(passed, stops.size()), deadline);
    while (later.hasNext()) {
      VersionTrail more = new VersionTrail(key, null, later.next());
      noteCommits(more, new UsersCommits(), committed);
      trail = atStops(trail, was, more);
      if (LongTrail.isCutShort(trail.versions())) {
        return new Trails(List.of(trail), ChunkBounds.of(trail.versions().getLast()));
      }
    }
    return new Trails(List.of(trail), ChunkBounds.past(key));
  }

  private LongTrail longTrail(ByteString key, long after, List<Long> later, Deadline deadline) {
    return new LongTrail(
        after,
        later,
        (from, until) ->
            Lookups.toEnds(
                    List.of(Spans.of(key)),
                    rest -> List.of(history(from, until, rest.getFirst(), deadline)))
                .getFirst());
  }

  private Trails upToFirstStop(
      Span span, int limit, SortedMap<Long, Long> committed, Deadline deadline) {
    long firstStop = stops.getFirst();
    ChangePage changes =
        new ViewDiff(router, reader, lookups, base, viewAt.apply(firstStop), Part::isMerged)
            .withRemains()
            .lookingUpOnly(record -> !sampled || Probes.includes(record, firstStop))
            .keepingIfEqual(this::becomesOwn)
            .page(span, limit, deadline);
    if (changes.lastCommit() > since) {
      committed.put(firstStop, changes.lastCommit());
    }
    ByteString end = changes.resume().isEmpty() ? span.getTo() : changes.resume();
    List<VersionTrail> trails = new ArrayList<>(changes.list().size());
    for (RecordChange change : changes.list()) {
      if (!isPruning(change)) {
        trails.add(new VersionTrail(change.key(), change.before(), List.of(version(change))));
      }
    }
    return new Trails(trails, end);
  }

  /** A scan of a fork's own values shows such a record, even if it equals the inherited one. */
  private boolean becomesOwn(Version before, Version after) {
    return before.getStamp() <= forkedAt
        && after.getStamp() > forkedAt
        && after.hasValue()
        && (Keys.part(after.getKey()) == Part.HEADER || Keys.part(after.getKey()) == Part.PROP);
  }

  /** Another copy of the branch may lack old remains. A tombstone would say that a user did it. */
  private boolean isPruning(RecordChange change) {
    return since != 0 && change.before() == null && change.stamp() == 0;
  }

  private Trails extend(
      List<VersionTrail> started,
      Span span,
      int limit,
      SortedMap<Long, Long> committed,
      Deadline deadline) {
    Page history = history(span, limit, deadline);
    ByteString end = Spans.covered(span, history).getTo();
    NavigableMap<ByteString, VersionTrail> trails = new TreeMap<>(Spans.ORDER);
    started.forEach(trail -> trails.put(trail.key(), trail));
    List<VersionTrail> later = VersionTrail.of(Pages.versions(history));
    List<ByteString> fresh =
        later.stream().map(VersionTrail::key).filter(key -> !trails.containsKey(key)).toList();
    Iterator<Version> before = lookups.newest(base, fresh, deadline);
    long bytes = 0;
    UsersCommits commits = new UsersCommits();
    for (VersionTrail read : later) {
      boolean isLong = LongTrail.isCutShort(read.versions());
      if (bytes >= CHUNK_BYTES || (isLong && ChunkBounds.mayGoInPieces(read.key()))) {
        return new Trails(
            List.copyOf(trails.headMap(read.key()).values()), read.key(), bytes < CHUNK_BYTES);
      }
      VersionTrail more = isLong ? inFull(read.key(), deadline) : read;
      noteCommits(more, commits, committed);
      VersionTrail start = trails.get(more.key());
      Version was = start == null ? before.next() : start.versions().getLast();
      VersionTrail whole =
          atStops(
              start == null
                  ? new VersionTrail(more.key(), RecordChange.valueOf(was), List.of())
                  : start,
              was,
              more);
      bytes += start == null ? was.getValue().size() : 0;
      if (!whole.versions().isEmpty()) {
        trails.put(more.key(), whole);
      }
    }
    return new Trails(List.copyOf(trails.headMap(end).values()), end);
  }

  /** For a record with small versions, but very many. */
  private VersionTrail inFull(ByteString key, Deadline deadline) {
    List<Version> versions = new ArrayList<>();
    longTrail(key, stops.getFirst(), stops.subList(1, stops.size()), deadline)
        .forEachRemaining(versions::addAll);
    return new VersionTrail(key, null, versions);
  }

  private void noteCommits(
      VersionTrail trail, UsersCommits commits, SortedMap<Long, Long> committed) {
    trail.versions().stream()
        .mapToLong(commits::of)
        .filter(stamp -> stamp > since)
        .forEach(stamp -> committed.merge(Runs.stopOf(stops, stamp), stamp, Math::max));
  }

  private Page history(long from, long until, Span span, Deadline deadline) {
    if (deadline.passed()) {
      throw UNAVAILABLE.because("timed out while a shard was looking for changes; try again");
    }
    ScanSpec.Builder spec = viewAt.apply(until).top().spec(0, false);
    spec.setSince(from).addAllStops(stops).setHistoryBytes(LongTrail.BYTES_MAX);
    return ViewDiff.history(router, reader, spec, span, deadline);
  }

  private Page history(Span whole, int limit, Deadline deadline) {
    PageWriter history = new PageWriter();
    ByteString resume = ByteString.EMPTY;
    for (Span span = whole;
        span != null && history.count() < limit && history.bytes() < CHUNK_BYTES; ) {
      Page page = history(stops.getFirst(), stops.getLast(), span, deadline);
      history.addAll(Pages.retain(page, record -> record.part().isMerged()));
      resume = page.getResume();
      span = Spans.after(span, page);
    }
    return history.build(resume);
  }

  /** Goes on with the value that the record has at each later stop, where the copy needs it. */
  private VersionTrail atStops(VersionTrail start, Version atStart, VersionTrail later) {
    SortedMap<Long, Version> newest = new TreeMap<>();
    for (Version version : later.versions()) {
      newest.put(Runs.stopOf(stops, version.getStamp()), version);
    }
    List<Version> versions = new ArrayList<>(start.versions());
    newest.forEach(
        (stop, version) -> {
          Version before = versions.isEmpty() ? atStart : versions.getLast();
          RecordChange change = RecordChange.between(start.key(), before, version);
          if (change.differs() || becomesOwn(before, version)) {
            versions.add(version(change));
          }
        });
    return new VersionTrail(start.key(), start.before(), versions);
  }

  /** Remains need not bring the content that the copy has at the base. */
  private Version withContent(
      Version remains, Map<ByteString, VersionTrail> trails, Deadline deadline) {
    VersionTrail trail = Objects.requireNonNull(trails.get(remains.getKey()));
    if (remains.equals(trail.versions().getFirst())
        && Remains.value(remains.getRemains()).equals(trail.before())) {
      return remains;
    }
    ByteString content =
        new Uncollected(reader)
            .content(viewAt.apply(Runs.stopOf(stops, remains.getStamp())), remains, deadline);
    // Without it they are being pruned, since no merge can need them.
    return (content.isEmpty()
            ? remains.toBuilder().clearRemains()
            : remains.toBuilder().setContent(content))
        .build();
  }

  private void addContent(List<Version> records, List<VersionTrail> trails, Deadline deadline) {
    Map<ByteString, VersionTrail> ofContent =
        trails.stream()
            .filter(trail -> Keys.part(trail.key()) == Part.CONTENT)
            .collect(Collectors.toMap(VersionTrail::key, trail -> trail));
    records.replaceAll(
        each ->
            Remains.areIn(each) && ofContent.containsKey(each.getKey())
                ? withContent(each, ofContent, deadline)
                : each);
    Map<Long, List<Integer>> byStop = new TreeMap<>();
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).hasValue() && Keys.part(records.get(i).getKey()) == Part.CONTENT) {
        byStop
            .computeIfAbsent(
                Runs.stopOf(stops, records.get(i).getStamp()), stop -> new ArrayList<>())
            .add(i);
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
            records.set(
                i, stored.getFirst().toBuilder().setStamp(records.get(i).getStamp()).build());
          }
        });
  }

  private static int cargoBytes(Version version) {
    boolean content = Keys.part(version.getKey()) == Part.CONTENT;
    return version.getSerializedSize() + (content ? contentBytes(version) : 0);
  }

  private static int contentBytes(Version version) {
    return Protos.parse(ContentRef.parser(), Remains.uncollected(version).getValue()).getSize();
  }

  /** What the change leaves. */
  private Version version(RecordChange change) {
    long stamp = Math.max(since + 1, change.stamp());
    Version.Builder version = Version.newBuilder().setKey(change.key()).setStamp(stamp);
    return (change.after() == null
            ? version.setRemains(change.remainsAfter())
            : version.setValue(change.after()))
        .build();
  }
}
