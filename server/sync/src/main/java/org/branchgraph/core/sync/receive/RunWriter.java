package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.Run;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.OwnHashes;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.Sum;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.Delivery;
import org.branchgraph.core.sync.chunk.ChunkBounds;
import org.branchgraph.core.sync.chunk.LongTrail;
import org.branchgraph.core.sync.chunk.PackedCargo;
import org.branchgraph.core.sync.chunk.VersionTrail;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * Writes one run into its layer. A chunk's records are checked against the source's hashes, with
 * the values that they replace. Then they are written, links among them, and only then their
 * owners' hashes.
 */
final class RunWriter {
  private final Catalog catalog;
  private final Router router;
  private final ViewReader reader;
  private final Delivery delivery;
  private final Run run;
  private final Branch branch;
  private final View inherited;
  private final View base;

  /** What the layer's owner hashes cover besides its own records. */
  private final View hashedBelow;

  /** The layer's last published stamp; 0 if this run founds it. */
  private final long published;

  private final Lookups lookups;
  private final LayerWriter writer;

  /** The delivery must be the one that may write its layer, in this version of the catalog. */
  RunWriter(
      Catalog catalog,
      Router router,
      ViewReader reader,
      Lookups lookups,
      CatalogView catalogView,
      Delivery delivery) {
    this.catalog = catalog;
    this.router = router;
    this.reader = reader;
    this.delivery = delivery;
    run = delivery.getRun();
    branch = Snapshots.branch(catalogView, delivery.getLayer());
    published = branch.getPublishedCount() == 0 ? 0 : Snapshots.lastPublished(branch);
    inherited = Snapshots.inherited(catalogView, branch);
    base = published == 0 ? inherited : Snapshots.view(catalogView, branch, published);
    hashedBelow = branch.getOwnHashes() ? ViewDiff.NOTHING : inherited;
    this.lookups = lookups;
    writer = new LayerWriter(router, branch.getId(), delivery.getEpoch());
  }

  View base() {
    return base;
  }

  /**
   * Leaves the hash of an owner that the span cuts to {@link #finish}.
   *
   * @param account pays for the values that the records replace, which may be far larger than they
   */
  ChunkReceipt write(Span span, PackedCargo cargo, Account account, Deadline deadline) {
    Page records = cargo.records();
    if (records.getCount() > 0) {
      Page versions = isFounding() ? records : withPublished(records, account, deadline);
      OwnerHashes owners = hash(span, versions, cargo.terms().getSampled(), account, deadline);
      if (!cargo.terms().getRecut() && !owners.steps.equals(cargo.hashSteps())) {
        throw mismatch(deadline);
      }
      Page hashes = owners.hashes.build();
      lookups.inTurn(() -> writer.put(records, deadline));
      lookups.inTurn(() -> writer.put(hashes, deadline));
    }
    if (cargo.terms().getUnchangedStopsCount() > 0) {
      List<Version> commits =
          Lists.transform(cargo.terms().getUnchangedStopsList(), Markers::unchangedAt);
      lookups.inTurn(() -> writer.put(commits, deadline));
    }
    return ChunkReceipt.newBuilder()
        .setSpan(span.toMessage())
        .setRecords(records.getCount())
        .setEpoch(delivery.getEpoch())
        .build();
  }

  private OwnerHashes hash(
      Span span, Page versions, boolean sampled, Account account, Deadline deadline) {
    boolean cutsFirst = ChunkBounds.cutsOwner(span.getFrom());
    boolean cutsLast = ChunkBounds.cutsOwner(span.getTo());
    ByteString from = span.getFrom();
    ByteString to = span.getTo();
    Predicate<ByteString> isWhole =
        key ->
            !(cutsFirst && Keys.sameEntity(key, from)) && !(cutsLast && Keys.sameEntity(key, to));
    var terms =
        new OwnerHashes.Terms(
            run.getStopsList(), published, sampled, branch.getOwnHashes(), isWhole);

    Map<ByteString, Sum> below =
        inherited.layers().isEmpty()
            ? Map.of()
            : paidBy(
                account,
                () ->
                    inheritedSums(
                        router.inBackground(() -> terms.inheritedKeys(versions)),
                        account,
                        deadline));
    return router.inBackground(
        () -> new OwnerHashes(terms, versions, key -> below.getOrDefault(key, Sum.ZERO)));
  }

  private Map<ByteString, Sum> inheritedSums(
      List<ByteString> keys, Account account, Deadline deadline) {
    Map<ByteString, Sum> sums = new HashMap<>();
    Iterator<@Nullable ByteString> values = lookups.values(inherited, keys, account, deadline);
    for (ByteString key : keys) {
      ByteString value = values.next();
      sums.put(key, Keys.part(key) == Part.OWNER_HASH ? Sum.parse(value) : Sum.of(key, value));
    }
    return sums;
  }

  /**
   * For reads of which only hashes are kept. Chunks that have a turn may wait for memory, so one
   * that waits for a turn holds neither the reads' memory nor the first place in line.
   */
  private static <T> T paidBy(Account account, Supplier<T> reads) {
    long before = account.used();
    account.resign();
    try {
      return reads.get();
    } finally {
      account.giveBack(account.used() - before);
      account.resign();
    }
  }

  private List<Version> counted(List<Version> stored, Deadline deadline) {
    return branch.getOwnHashes() ? OwnHashes.counted(stored, lookups, inherited, deadline) : stored;
  }

  private List<VersionTrail> hashed(List<VersionTrail> read, Deadline deadline) {
    return withBases(read, published, hashedBelow, trail -> true, deadline);
  }

  /**
   * Once every chunk is in, stores the hashes of the owners that span chunks. Chunks of different
   * cuts may overlap, so their steps are not added up; the layer is asked instead.
   */
  void finish(Collection<ChunkReceipt> receipts, Deadline deadline) {
    Set<String> cut = cutOwners(receipts);
    if (!isFounding() || !cut.isEmpty()) {
      // Stragglers from earlier runs could bring back versions that pruning has since removed.
      storeHashes(cut, writer.fence(deadline), HeapBudget::open, deadline);
    }
  }

  /** The same for the owners that lie wholly within stretches of chunks, before the others come. */
  void finishWithin(List<List<ChunkReceipt>> stretches, Deadline deadline) {
    Set<String> inner = new TreeSet<>();
    for (List<ChunkReceipt> stretch : stretches) {
      inner.addAll(
          Sets.difference(cutOwners(stretch), cutOwners(List.of(Stretches.joined(stretch)))));
    }
    // Its caller may hold an account, for which another would wait.
    storeHashes(
        inner,
        writer.settle(inner.stream().map(Keys::header).toList(), deadline),
        HeapBudget::openOverdrawing,
        deadline);
  }

  private static Set<String> cutOwners(Collection<ChunkReceipt> receipts) {
    Set<String> cut = new TreeSet<>();
    for (ChunkReceipt receipt : receipts) {
      Stream.of(receipt.getSpan().getFrom(), receipt.getSpan().getTo())
          .filter(ChunkBounds::cutsOwner)
          .forEach(bound -> cut.add(Keys.entity(bound)));
    }
    return cut;
  }

  private void storeHashes(
      Set<String> cut, long settled, Function<HeapBudget, Account> payer, Deadline deadline) {
    List<VersionTrail.HashStep> steps = new ArrayList<>();
    Parallel.map(
            router.lane(),
            List.copyOf(cut),
            16,
            id -> {
              try (Account account = payer.apply(reader.layers().heap())) {
                return hashSteps(id, settled, account, deadline);
              }
            })
        .forEach(steps::addAll);
    steps.sort(Comparator.comparing(step -> step.last().key(), Spans.ORDER));
    writer.put(hashes(steps), deadline);
  }

  /**
   * Removes what an abandoned run wrote, from every shard, after fencing its writers out. Ends by
   * fencing out this epoch too, or a slower eraser could remove what the new run writes.
   */
  void erase(Deadline deadline) {
    ScanSpec unpublished =
        unpublished(writer.fence(deadline), Long.MAX_VALUE - 1).toBuilder()
            .clearSuperseded()
            .build();
    for (Span span = Spans.all(); span != null; ) {
      try (Account account = reader.layers().heap().open()) {
        Page page = readPage(unpublished, span, deadline.chargedTo(account));
        // The removal may wait for another node's memory.
        account.resign();
        writer.remove(
            Lists.transform(Pages.versions(page), each -> each.toBuilder().clearValue().build()),
            deadline);
        boolean more =
            VersionTrail.of(Pages.versions(page)).stream()
                .map(VersionTrail::versions)
                .anyMatch(LongTrail::isCutShort);
        span = more ? span : Spans.after(span, page);
      }
    }
    new LayerWriter(router, branch.getId(), delivery.getEpoch() + 1).fence(deadline);
  }

  /** A run that has displaced this one may have moved the mirror on. */
  private Failure mismatch(Deadline deadline) {
    Arrival now = Arrival.of(catalog.refresh(deadline), delivery.getOrigin(), run);
    if (!now.isWritable() || now.delivery().getEpoch() != delivery.getEpoch()) {
      return UNAVAILABLE.because("another run has just taken over the mirror; try again");
    }
    return INVALID_ARGUMENT.because(
        ("what this cluster holds for '%s' does not match the source's hashes; run `branchgraph"
                + " check` on both, then delete the mirror and sync again")
            .formatted(Runs.mirrorName(delivery.getOrigin(), run)));
  }

  /** Only its pages are charged: a look-up may serve others too, and must not wait for memory. */
  private List<VersionTrail.HashStep> hashSteps(
      String id, long settled, Account account, Deadline deadline) {
    SortedMap<Long, Sum> amounts = new TreeMap<>();
    for (Span span = Spans.entity(id, Part.HEADER, Part.OUT); span != null; ) {
      Page page =
          readPage(unpublished(settled, Runs.stamp(run)), span, deadline.chargedTo(account));
      List<Version> ofShort = new ArrayList<>();
      for (VersionTrail trail : VersionTrail.of(Pages.versions(page))) {
        if (LongTrail.isCutShort(trail.versions())) {
          addLong(trail, settled, amounts, deadline);
        } else {
          ofShort.addAll(trail.versions());
        }
      }
      hashed(VersionTrail.of(counted(ofShort, deadline)), deadline)
          .forEach(trail -> trail.addTo(amounts, run.getStopsList()));
      span = Spans.after(span, page);
    }
    ByteString key = Keys.ownerHash(Keys.header(id));
    List<Layer> layers = new ArrayList<>(isFounding() ? List.of() : List.of(base.top()));
    layers.addAll(hashedBelow.layers());
    VersionTrail hash =
        new VersionTrail(
            key, lookups.values(new View(layers), List.of(key), deadline).next(), List.of());
    List<VersionTrail.HashStep> steps = new ArrayList<>();
    amounts.forEach((stop, sum) -> steps.add(new VersionTrail.HashStep(hash, stop, sum)));
    return steps;
  }

  /** Adds how far the record moves its owner's hash, holding only a few versions at a time. */
  private void addLong(VersionTrail read, long settled, Map<Long, Sum> amounts, Deadline deadline) {
    List<Version> last =
        read.versions().stream().filter(each -> each.getStamp() <= published).toList();
    LongTrail later =
        new LongTrail(
            published,
            run.getStopsList(),
            (since, until) ->
                versions(
                    read.key(),
                    history(settled, until).setSince(since).setHistoryBytes(LongTrail.BYTES_MAX),
                    deadline));
    while (later.hasNext()) {
      List<Version> some = Stream.concat(last.stream(), later.next().stream()).toList();
      long since = last.isEmpty() ? published : last.getFirst().getStamp();
      withBases(
              VersionTrail.of(counted(some, deadline)), since, hashedBelow, trail -> true, deadline)
          .forEach(trail -> trail.addTo(amounts, run.getStopsList()));
      last = List.of(some.getLast());
    }
  }

  private List<Version> versions(ByteString key, ScanSpec.Builder spec, Deadline deadline) {
    return lookups.versions(spec.build(), List.of(Spans.of(key)), deadline).getFirst();
  }

  /** The last trail of each step's owner must be that of its hash. */
  private static List<Version> hashes(List<VersionTrail.HashStep> steps) {
    List<Version> hashes = new ArrayList<>(steps.size());
    Sum hash = Sum.ZERO;
    for (VersionTrail.HashStep step : steps) {
      ByteString key = step.last().key();
      boolean sameOwner = !hashes.isEmpty() && hashes.getLast().getKey().equals(key);
      hash = (sameOwner ? hash : Sum.parse(step.last().before())).plus(step.amount());
      hashes.add(OwnerHashes.version(key, step.stamp(), hash));
    }
    return hashes;
  }

  /**
   * Puts each owned record's published version, as a digest, before those sent, and adds its
   * owner's hash.
   */
  private Page withPublished(Page sent, Account account, Deadline deadline) {
    List<Span> spans = Lists.transform(OwnerHashes.withHashes(ownedKeys(sent)), Spans::of);
    ScanSpec spec = history(base.top().settledAt(), published).addStops(published).build();
    List<Page> pages =
        paidBy(
            account,
            () ->
                lookups.inTurn(
                    () ->
                        lookups.pages(
                            spec, spans, OwnerHashes::addDigests, deadline.chargedTo(account))));
    PageWriter all = new PageWriter(Math.toIntExact(Pages.bytes(pages) + sent.bytes()));
    PageCursor next = PageCursor.of(sent);
    for (Page page : pages) {
      for (PageCursor old = PageCursor.of(page); old.valid(); old.next()) {
        for (Slice key = Slice.of(old.key());
            next.valid() && next.compareTo(key) < 0;
            next.next()) {
          all.add(next);
        }
        all.add(old);
      }
    }
    for (; next.valid(); next.next()) {
      all.add(next);
    }
    return all.build();
  }

  /**
   * Tells the versions above a stamp from those that they supersede, and looks up the wanted ones
   * below.
   */
  private List<VersionTrail> withBases(
      List<VersionTrail> read,
      long since,
      View below,
      Predicate<VersionTrail> wanted,
      Deadline deadline) {
    List<VersionTrail> trails = new ArrayList<>(read);
    List<Integer> unknown = new ArrayList<>();
    for (int i = 0; i < trails.size(); i++) {
      List<Version> all = trails.get(i).versions();
      if (!all.isEmpty() && all.getFirst().getStamp() <= since) {
        ByteString before = RecordChange.valueOf(all.getFirst());
        trails.set(i, new VersionTrail(trails.get(i).key(), before, all.subList(1, all.size())));
      } else if (!below.layers().isEmpty() && wanted.test(trails.get(i))) {
        unknown.add(i);
      }
    }
    List<ByteString> keys = unknown.stream().map(i -> trails.get(i).key()).toList();
    Iterator<@Nullable ByteString> before = lookups.values(below, keys, deadline);
    for (int i : unknown) {
      trails.set(i, new VersionTrail(trails.get(i).key(), before.next(), trails.get(i).versions()));
    }
    return trails;
  }

  /** Reads the versions above the published stamp, each record's followed by its published one. */
  private ScanSpec unpublished(long settled, long until) {
    return history(settled, until)
        .setSince(published)
        .setSuperseded(true)
        .setHistoryBytes(LongTrail.BYTES_MAX)
        .build();
  }

  private ScanSpec.Builder history(long settled, long until) {
    return new Layer(branch.getId(), until, settled, true).spec(0, false).setHistory(true);
  }

  private Page readPage(ScanSpec spec, Span span, Deadline deadline) {
    return reader.layers().scan(spec, span, deadline);
  }

  private boolean isFounding() {
    return published == 0;
  }

  private static List<ByteString> ownedKeys(Page records) {
    List<ByteString> keys = new ArrayList<>(records.getCount());
    for (PageCursor record = PageCursor.of(records); record.valid(); record.next()) {
      if (record.part().isOwned()) {
        keys.add(record.key());
      }
    }
    return keys;
  }
}
