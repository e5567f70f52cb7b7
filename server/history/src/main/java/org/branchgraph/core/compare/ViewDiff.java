package org.branchgraph.core.compare;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.UsersCommits;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * The records that differ between two views. Only the layers, or stretches of layers, that one view
 * has and the other lacks are read through; what they share is looked up for those keys alone.
 */
public final class ViewDiff {
  /** The view of the empty graph. */
  public static final View NOTHING = new View(List.of());

  private static final int RECORDS_PER_READ = 2500;
  private static final int PAGE_BYTES = 4 << 20;

  /** Changes that would keep over so many times their size alive are copied out of the replies. */
  private static final int SLICE_SHARE = 4;

  /** A page ends after about this long, however little it has found. */
  private static final long PAGE_MILLIS = 3000;

  /** With so many shards, the round trips to one after another outweigh the reading. */
  private static final int WIDE_FROM_SHARDS = 64;

  private static final int SHARDS_AT_ONCE_MAX = 16;

  /** Shards are read side by side only while they have little, so that the memory stays small. */
  private static final int SPARSE_BYTES = 256 << 10;

  /** The versions of a layer above a stamp. */
  private record Stretch(Layer layer, long since) {}

  /** What one view alone has, tombstones included, and what is known of the shared view there. */
  private record Side(Page own, Page shared) {}

  private final Router router;
  private final ViewReader reader;
  private final Lookups lookups;
  private final List<Stretch> onlyFrom;
  private final List<Stretch> onlyTo;
  private final View shared;
  private final Predicate<Part> wanted;
  private boolean withRemains;
  private Predicate<Version> lookedUp = version -> true;
  private BiPredicate<Version, Version> keptIfEqual = (before, after) -> false;

  /** The difference in users' data. */
  public ViewDiff(Router router, ViewReader reader, Lookups lookups, View from, View to) {
    this(router, reader, lookups, from, to, Part::isData);
  }

  public ViewDiff(Router router, ViewReader reader, View from, View to, Predicate<Part> wanted) {
    this(router, reader, new Lookups(reader), from, to, wanted);
  }

  public ViewDiff(
      Router router,
      ViewReader reader,
      Lookups lookups,
      View from,
      View to,
      Predicate<Part> wanted) {
    this.router = router;
    this.reader = reader;
    this.wanted = wanted;
    this.lookups = lookups;
    shared = common(from, to);
    onlyFrom = above(shared, from);
    onlyTo = above(shared, to);
  }

  /** Also finds the records that are absent in both views, if their remains differ. */
  public ViewDiff withRemains() {
    withRemains = true;
    return this;
  }

  /**
   * Takes the second view's other records for new ones, if that spares a look-up in the shared
   * view. So it also finds some that were written with the values which they had.
   */
  public ViewDiff lookingUpOnly(Predicate<Version> records) {
    lookedUp = records;
    return this;
  }

  /** Also finds the records with such a pair of versions, though their values are equal. */
  public ViewDiff keepingIfEqual(BiPredicate<Version, Version> versions) {
    keptIfEqual = versions;
    return this;
  }

  /** The newest view that both descend from. */
  public static View common(View one, View other) {
    List<Layer> common = new ArrayList<>();
    Map<Integer, Layer> others = Maps.uniqueIndex(other.layers(), Layer::id);
    for (Layer layer : one.layers()) {
      Layer same = others.get(layer.id());
      if (same != null) {
        common.add(same.stamp() < layer.stamp() ? same : layer);
      }
    }
    return new View(common);
  }

  public static @Nullable Layer layerOf(View view, int id) {
    return view.layers().stream().filter(layer -> layer.id() == id).findFirst().orElse(null);
  }

  /** At most so many changes. There may be few, or none, and more to come. */
  public ChangePage page(Span span, int limit, Deadline deadline) {
    List<RecordChange> changes = new ArrayList<>();
    Deadline enough = deadline.within(Math.min(PAGE_MILLIS, deadline.millisLeft() / 2));
    long bytes = 0;
    long lastCommit = 0;
    int shards = 1;
    for (ByteString from = span.getFrom(); ; ) {
      int wantedNow = Math.min(RECORDS_PER_READ, limit - changes.size());
      ChangePage more = steps(cut(Spans.between(from, span.getTo()), shards), wantedNow, deadline);
      changes.addAll(more.list());
      long moreBytes = more.list().stream().mapToLong(RecordChange::bytes).sum();
      bytes += moreBytes;
      // No more shards than the page will probably have room for.
      long room = (long) (limit - changes.size()) * shards / (more.list().size() + 1);
      shards =
          more.resume().size() == Keys.HASH_BYTES && moreBytes < SPARSE_BYTES
              ? Math.clamp(Math.min(2 * shards, room), 1, SHARDS_AT_ONCE_MAX)
              : 1;
      lastCommit = Math.max(lastCommit, more.lastCommit());
      from = more.resume();
      boolean moved = !from.equals(span.getFrom());
      if (from.isEmpty()
          || changes.size() == limit
          || bytes >= PAGE_BYTES
          || (moved && enough.passed())) {
        return new ChangePage(changes, from, lastCommit);
      } else if (deadline.passed()) {
        throw UNAVAILABLE.because("timed out while a shard was looking for changes; try again");
      }
    }
  }

  /** Hands over every change of the span. */
  public void forEach(Span span, Deadline deadline, Consumer<RecordChange> consumer) {
    for (ByteString from = span.getFrom(); !from.isEmpty(); ) {
      ChangePage page = page(Spans.between(from, span.getTo()), RECORDS_PER_READ, deadline);
      page.list().forEach(consumer);
      from = page.resume();
    }
  }

  /** The first page of the older versions too, of a span. */
  public static Page history(
      Router router, ViewReader reader, ScanSpec.Builder spec, Span span, Deadline deadline) {
    return read(router, reader, spec.setHistory(true).build(), span, deadline);
  }

  /** The first page of a span of one layer. */
  public static Page read(
      Router router, ViewReader reader, ScanSpec read, Span span, Deadline deadline) {
    return read(router, reader, read, span, false, deadline);
  }

  private static Page read(
      Router router,
      ViewReader reader,
      ScanSpec read,
      Span span,
      boolean ownedOnly,
      Deadline deadline) {
    if (read.getSince() == 0) {
      return reader.layers().scan(read, span, deadline);
    }
    return router.routed(
        deadline,
        map -> {
          Branch branch = map.branch(read.getLayer());
          long journaled =
              branch == null || branch.getMirror() ? Long.MAX_VALUE : branch.getSettledAt();
          var request =
              ChangesRequest.newBuilder()
                  .setRead(read)
                  .setOwnedOnly(ownedOnly)
                  .setSpan(span.toMessage())
                  .setJournaledSince(journaled);
          int shard = map.shardAt(span.position(read.getLayer())).getId();
          return deadline
              .account()
              .fetch(
                  () ->
                      Page.of(
                          router.leaderCall(
                              shard, ChangeService.CHANGES, request.build(), deadline)),
                  page -> Pages.weight(List.of(page)),
                  deadline);
        });
  }

  /** The span's parts in so many shards of a wide layer. The last part has all the rest. */
  private List<Span> cut(Span span, int shards) {
    if (shards == 1) {
      return List.of(span);
    }
    CatalogView map = router.map();
    int layer =
        Stream.concat(onlyTo.stream(), onlyFrom.stream())
            .map(stretch -> stretch.layer().id())
            .filter(id -> map.firstShardsOf(id, WIDE_FROM_SHARDS).size() == WIDE_FROM_SHARDS)
            .findFirst()
            .orElse(0);
    List<Span> parts = new ArrayList<>();
    Span rest = span;
    while (layer != 0 && parts.size() < shards - 1) {
      long end = map.shardAt(rest.position(layer)).getTo() - Keys.firstPosition(layer);
      if (end > Spans.lastHash(rest)) {
        break;
      }
      ByteString bound = Spans.hashes(end, Spans.HASHES).getFrom();
      parts.add(Spans.between(rest.getFrom(), bound));
      rest = Spans.between(bound, span.getTo());
    }
    parts.add(rest);
    return parts;
  }

  /**
   * Reads adjoining parts side by side, and keeps those that fit, up to the first that has more.
   */
  private ChangePage steps(List<Span> parts, int limit, Deadline deadline) {
    if (parts.size() == 1) {
      return step(parts.getFirst(), limit, false, deadline);
    }
    int each = Math.min(limit, 2 * RECORDS_PER_READ / parts.size());
    List<ChangePage> pages =
        Parallel.map(router.lane(), parts, parts.size(), part -> step(part, each, true, deadline));
    List<RecordChange> changes = new ArrayList<>();
    long lastCommit = 0;
    ByteString resume = ByteString.EMPTY;
    for (int i = 0; i < pages.size() && resume.isEmpty(); i++) {
      if (changes.size() + pages.get(i).list().size() > limit) {
        return new ChangePage(changes, parts.get(i).getFrom(), lastCommit);
      }
      changes.addAll(pages.get(i).list());
      lastCommit = Math.max(lastCommit, pages.get(i).lastCommit());
      resume = pages.get(i).resume();
    }
    return new ChangePage(changes, resume, lastCommit);
  }

  /**
   * @param abreast whether other shards are being read for the same page
   */
  private ChangePage step(Span span, int limit, boolean abreast, Deadline deadline) {
    Promise<Side> reading =
        router.lane().spawn(() -> side(onlyFrom, span, limit, abreast, deadline));
    Side newer = side(onlyTo, span, limit, abreast, deadline);
    Side older = reading.await();
    Page to = Pages.overlay(newer.own(), older.shared());
    Page from = Pages.overlay(older.own(), newer.shared());
    Page either = Pages.overlay(to, from);
    List<ByteString> keys = new ArrayList<>(Math.min(limit, either.getCount()));
    PageCursor touched = PageCursor.of(either);
    for (; keys.size() < limit && touched.valid(); touched.next()) {
      if (wanted.test(touched.part())) {
        keys.add(touched.key());
      }
    }
    ByteString resume = touched.valid() ? touched.key() : either.getResume();
    return compare(keys, align(keys, from), align(keys, to), resume, either.bytes(), deadline);
  }

  /**
   * Ends early if the values that it looks up are large.
   *
   * @param readBytes the size of the pages of which the keys and versions are slices
   */
  private ChangePage compare(
      List<ByteString> keys,
      List<@Nullable Version> from,
      List<@Nullable Version> to,
      ByteString resume,
      long readBytes,
      Deadline deadline) {
    List<ByteString> oneSided = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      Version newer = to.get(i);
      if (from.get(i) == null && newer != null && !lookedUp.test(newer)) {
        from.set(i, Version.getDefaultInstance());
      } else if (from.get(i) == null || newer == null) {
        oneSided.add(keys.get(i));
      }
    }
    Iterator<Version> inherited = lookups.newest(shared, oneSided, deadline);
    List<RecordChange> changes = new ArrayList<>(keys.size());
    long bytes = 0;
    long lastCommit = 0;
    UsersCommits commits = new UsersCommits();
    int i = 0;
    for (; i < keys.size() && bytes < PAGE_BYTES; i++) {
      Version before = Objects.requireNonNullElseGet(from.get(i), inherited::next);
      Version after = Objects.requireNonNullElseGet(to.get(i), inherited::next);
      RecordChange change = RecordChange.between(keys.get(i), before, after);
      bytes += change.bytes();
      if (change.part().isMerged()) {
        lastCommit = Math.max(lastCommit, commits.of(after));
      }
      if ((withRemains ? change.differs() : !Objects.equals(change.before(), change.after()))
          || keptIfEqual.test(before, after)) {
        changes.add(change);
      }
    }
    if (SLICE_SHARE * changes.stream().mapToLong(RecordChange::bytes).sum() < readBytes + bytes) {
      changes.replaceAll(RecordChange::detached);
    }
    return new ChangePage(changes, i < keys.size() ? keys.get(i) : resume, lastCommit);
  }

  /** The nearest layer's version wins. Only the last stretch can start inside a shared layer. */
  private Side side(
      List<Stretch> stretches, Span span, int limit, boolean abreast, Deadline deadline) {
    if (stretches.isEmpty()) {
      return new Side(Pages.EMPTY, Pages.EMPTY);
    }
    Stretch last = stretches.getLast();
    List<Stretch> whole = stretches.subList(0, stretches.size() - (last.since() == 0 ? 0 : 1));
    Promise<Side> reading =
        last.since() == 0
            ? Promise.of(new Side(Pages.EMPTY, Pages.EMPTY))
            : router.lane().spawn(() -> side(last, span, limit, abreast, deadline));
    Page upper = whole.isEmpty() ? Pages.EMPTY : overlaid(whole, span, limit, deadline);
    Side lower = reading.await();
    return new Side(Pages.overlay(upper, lower.own()), lower.shared());
  }

  private Page overlaid(List<Stretch> upper, Span span, int limit, Deadline deadline) {
    View view = new View(Lists.transform(upper, Stretch::layer));
    Map<Layer, Stretch> byLayer = Maps.uniqueIndex(upper, Stretch::layer);
    Function<Layer, ScanSpec> specs =
        layer ->
            layer.spec(limit, false).setSince(requireNonNull(byLayer.get(layer)).since()).build();
    return lookups
        .inTurn(() -> reader.fold(view, specs, List.of(span), Pages::overlay, deadline))
        .getFirst();
  }

  /** A superseded version lies right after its successor, so it comes without a look-up. */
  private Side side(Stretch stretch, Span span, int limit, boolean abreast, Deadline deadline) {
    long since = stretch.since();
    ScanSpec asked = stretch.layer().spec(limit, false).setSince(since).setSuperseded(true).build();
    boolean ownedOnly = Stream.of(Part.values()).filter(wanted).allMatch(Part::isOwned);
    Supplier<Page> read = () -> read(router, reader, asked, span, ownedOnly, deadline);
    // Turns keep requests from queueing at one shard.
    Page page = abreast ? read.get() : lookups.inTurn(read);
    PageWriter own = new PageWriter();
    List<Version> superseded = new ArrayList<>();
    boolean inherits = shared.layers().size() > 1;
    for (Version version : Pages.versions(page)) {
      if (version.getStamp() > since) {
        own.add(version);
        if (!inherits) {
          superseded.add(Records.tombstone(version.getKey()));
        }
      } else if (inherits) {
        superseded.add(version);
      } else {
        superseded.set(superseded.size() - 1, version);
      }
    }
    return new Side(own.build(page.getResume()), Pages.of(superseded, ByteString.EMPTY));
  }

  /** For each key, the page's version of it. */
  private static List<@Nullable Version> align(List<ByteString> keys, Page page) {
    List<@Nullable Version> aligned = new ArrayList<>(keys.size());
    PageCursor record = PageCursor.of(page);
    for (ByteString key : keys) {
      Slice wanted = Slice.of(key);
      record.seek(wanted);
      aligned.add(record.valid() && record.compareTo(wanted) == 0 ? record.version() : null);
    }
    return aligned;
  }

  private static List<Stretch> above(View shared, View view) {
    List<Stretch> stretches = new ArrayList<>();
    Map<Integer, Layer> byId = Maps.uniqueIndex(shared.layers(), Layer::id);
    for (Layer layer : view.layers()) {
      Layer common = byId.get(layer.id());
      if (common == null || common.stamp() < layer.stamp()) {
        stretches.add(new Stretch(layer, common == null ? 0 : common.stamp()));
      }
    }
    return stretches;
  }

  /** Whether a scan of the history with these limits may have left out older ones of the record. */
  public static boolean mayBeCut(Collection<Version> record, int versionsMax, int historyBytes) {
    return record.size() >= versionsMax
        || (record.size() > 1
            && record.stream().mapToLong(NewestCommits::weight).sum() >= historyBytes);
  }
}
