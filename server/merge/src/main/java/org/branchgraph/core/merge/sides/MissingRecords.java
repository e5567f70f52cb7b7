package org.branchgraph.core.merge.sides;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Explains what a side lacks of the base and has no remains of. Nearly always a user removed it.
 * But sweeps of data formats 1 and 2 left no remains, and pruning spares none for a base that only
 * a partner has kept.
 */
public final class MissingRecords {
  private enum Cause {
    USER,
    COLLECTOR,
    UNKNOWN
  }

  /**
   * What is known of the side's past.
   *
   * @param exact whether all that was collected since the base has remains
   * @param upgraded whether the base is older than data format 3
   * @param upgradedAt a later sweep left remains, and nothing can stand in for those
   * @param recordedAfter a later tombstone is a user's, unless it has a {@link Condemned#SWEPT}
   *     record
   * @param copied whether a sync or backup of an earlier format has blurred its stamps
   * @param forgotten the parts of the bases for which pruning may have spared no remains
   */
  public record Trust(
      boolean exact,
      boolean upgraded,
      long upgradedAt,
      long recordedAfter,
      boolean copied,
      List<View> forgotten) {
    public static Trust of(CatalogView catalog, View side, List<View> bases, long now) {
      Descents descents = new Descents(catalog);
      List<Branch> branches =
          Lists.transform(side.layers(), layer -> Snapshots.branch(catalog, layer.id()));
      long upgradedAt =
          side.layers().stream()
              .filter(layer -> !isInAll(bases, layer))
              .map(layer -> Snapshots.branch(catalog, layer.id()))
              .mapToLong(branch -> descents.of(branch).getRemainsSince())
              .map(stamp -> stamp == 0 ? now : stamp)
              .reduce(0, Math::max);
      boolean upgraded =
          bases.stream().anyMatch(base -> !base.layers().isEmpty() && base.stamp() < upgradedAt);
      List<View> forgotten =
          bases.stream()
              .flatMap(base -> base.layers().stream())
              .filter(layer -> isForgotten(catalog, side, layer))
              .map(layer -> Snapshots.view(catalog, Snapshots.of(layer.id(), layer.stamp())))
              .toList();
      return new Trust(
          !upgraded && forgotten.isEmpty(),
          upgraded,
          upgradedAt,
          Math.max(
              upgradedAt - Retention.shortestEver(catalog),
              forgotten.isEmpty() ? 0 : copiedUntil(catalog, side)),
          upgraded
              && branches.stream()
                  .anyMatch(
                      branch ->
                          Descents.isCopied(branch)
                              || descents.of(branch).getMergesUnknownUntil() != 0),
          forgotten);
    }

    /** The side then lacks nothing of the bases on that layer's account. */
    private static boolean isInAll(List<View> bases, Layer layer) {
      return bases.stream()
          .allMatch(
              base ->
                  base.layers().stream()
                      .anyMatch(each -> each.id() == layer.id() && each.stamp() == layer.stamp()));
    }

    /**
     * Pruning turns no remains into a tombstone, but a sync or backup writes one for what its
     * source lacks. A restored branch was pruned by the original's horizon, which this cluster's
     * may be behind.
     */
    private static long copiedUntil(CatalogView catalog, View side) {
      long until = 0;
      for (Layer layer : side.layers()) {
        Branch branch = Snapshots.branch(catalog, layer.id());
        long copied = branch.getMirror() ? layer.stamp() : branch.getRestoredAt();
        until =
            Longs.max(
                until,
                Math.min(copied, catalog.horizon()),
                branch.getRestoredAt() - Retention.shortestEver(catalog));
      }
      return until;
    }

    /** A fork keeps the remains of all that a partner has had. */
    private static boolean wasSent(CatalogView catalog, Branch fork, long stamp) {
      return fork.getParent() != 0
          && (Pins.forgottenUntil(catalog, fork.getId()) >= stamp
              || Maps.filterKeys(Pins.on(catalog, fork.getId()), Pins::isForPartner)
                  .values()
                  .stream()
                  .anyMatch(pin -> pin.getStamp() >= stamp));
    }

    private static boolean isForgotten(CatalogView catalog, View side, Layer layer) {
      Descents descents = new Descents(catalog);
      GlobalSnapshot name = descents.name(layer.id(), layer.stamp());
      int maker = descents.localId(name);
      return (maker != 0
              && catalog.branch(maker) == null
              && !descents.held(side).containsKey(GlobalBranch.of(name)))
          || !forgetters(catalog, side, layer).isEmpty();
    }

    /**
     * The branches that the layer is a copy of, at a past stamp which they do not keep. The side
     * descends from them, or else has their later commits through a merge or a rebase.
     */
    static List<Branch> forgetters(CatalogView catalog, View side, Layer layer) {
      Descents descents = new Descents(catalog);
      GlobalSnapshot name = descents.name(layer.id(), layer.stamp());
      Retained retained = new Retained(catalog);
      // A restored branch is as much its own as the original was.
      IntPredicate hadIt = id -> descents.name(id, layer.stamp()).equals(name);
      List<Layer> line = side.layers().stream().filter(own -> hadIt.test(own.id())).toList();
      Stream<Branch> makers =
          line.isEmpty() && Snapshots.branch(catalog, layer.id()).getMirror()
              ? catalog
                  .branches()
                  .filter(own -> own.getId() == name.getBranch() || Descents.isCopied(own))
                  .filter(own -> hadIt.test(own.getId()) && !wasSent(catalog, own, layer.stamp()))
              : line.stream()
                  .filter(own -> own.stamp() > layer.stamp() && own.id() != layer.id())
                  .map(own -> Snapshots.branch(catalog, own.id()));
      return makers
          .filter(own -> !own.getMirror() && !own.getKeepsRemains())
          .filter(own -> !retained.holds(own, layer.stamp()))
          .toList();
    }
  }

  private final MergeSide uncollected;
  private final MergeSide stored;
  private final MergeSide base;
  private final List<MergeSide> forgotten;
  private final List<UsersDeletions> proofs;
  private final Trust trust;
  private boolean filled;

  /** The side comes twice: without collection, and as it is stored. */
  public MissingRecords(
      MergeSide uncollected,
      MergeSide stored,
      MergeSide base,
      List<MergeSide> forgotten,
      List<UsersDeletions> proofs,
      Trust trust) {
    this.uncollected = uncollected;
    this.stored = stored;
    this.base = base;
    this.forgotten = forgotten;
    this.proofs = proofs;
    this.trust = trust;
  }

  /** Whether the base has had to stand in for any remains. */
  public boolean hasFilled() {
    return filled;
  }

  /** The side, with the base's copy of each entity that it is known to have collected. */
  public MergeSide side() {
    return trust.exact() ? uncollected : this::pages;
  }

  /** The side's changes without those of the collector. */
  public Difference.Slice byUsers(Difference.Slice changes) {
    if (trust.exact()) {
      return changes;
    }
    List<ByteString> removed = new ArrayList<>();
    changes.entities().stream()
        .filter(each -> !each.hasAfter())
        .forEach(each -> removed.add(Keys.header(each.getId())));
    changes.links().stream()
        .filter(each -> each.after() == null)
        .forEach(each -> removed.add(each.key()));
    Set<ByteString> present = side().newest(removed).keySet();
    return new Difference.Slice(
        changes.entities().stream()
            .filter(each -> !present.contains(Keys.header(each.getId())))
            .toList(),
        changes.links().stream().filter(each -> !present.contains(each.key())).toList(),
        changes.resume());
  }

  /** Of entities that the side lacks, those that either a user or the collector has removed. */
  public Set<String> unexplainedEntities(List<String> ids) {
    if (trust.exact()) {
      return Set.of();
    } else if (trust.upgraded()) {
      return withCause(Cause.UNKNOWN, ids);
    }
    // A tombstone is a user's, unless a forgotten snapshot had the entity. With no record at all,
    // the base may have merged the entity from another such snapshot.
    List<ByteString> headers = Lists.transform(ids, Keys::header);
    Set<ByteString> deleted = new HashSet<>(stored.newest(headers).keySet());
    forgotten.forEach(each -> deleted.removeAll(each.newest(headers).keySet()));
    proofs.forEach(proof -> proof.among(ids).forEach(id -> deleted.add(Keys.header(id))));
    return withCause(
        Cause.UNKNOWN, ids.stream().filter(id -> !deleted.contains(Keys.header(id))).toList());
  }

  /** Likewise of links. An old merge left no trace of one that its source had collected. */
  public Set<ByteString> unexplainedLinks(List<ByteString> keys) {
    if (!trust.upgraded()) {
      return Set.of();
    }
    Set<ByteString> unexplained = new HashSet<>(keys);
    unexplained.removeAll(stored.newest(keys).keySet());
    Set<String> withoutOwner =
        new HashSet<>(uncollected.missing(Lists.transform(keys, Keys::entity)));
    unexplained.removeIf(key -> withoutOwner.contains(Keys.entity(key)));
    return unexplained;
  }

  private List<Page> pages(List<Span> spans, int limit, boolean content) {
    List<Page> pages = new ArrayList<>(uncollected.pages(spans, limit, content));
    List<Integer> empty =
        IntStream.range(0, spans.size())
            .filter(i -> pages.get(i).equals(Pages.EMPTY) && isOwned(spans.get(i)))
            .boxed()
            .toList();
    List<String> owners = empty.stream().map(i -> owner(spans.get(i))).distinct().toList();
    Set<String> collected = withCause(Cause.COLLECTOR, uncollected.missing(owners));
    List<Integer> gaps =
        empty.stream().filter(i -> collected.contains(owner(spans.get(i)))).toList();
    if (!gaps.isEmpty()) {
      filled = true;
      List<Page> copies = base.pages(Lists.transform(gaps, spans::get), limit, content);
      Set<ByteString> unlinked = unlinked(copies);
      for (int i = 0; i < gaps.size(); i++) {
        pages.set(gaps.get(i), Pages.retain(copies.get(i), each -> !unlinked.contains(each.key())));
      }
    }
    return pages;
  }

  /** The links whose tombstones are not of the commit that removed their source. */
  private Set<ByteString> unlinked(List<Page> pages) {
    List<ByteString> links =
        pages.stream()
            .flatMap(page -> Pages.versions(page).stream())
            .map(Version::getKey)
            .filter(key -> Keys.part(key) == Part.OUT)
            .toList();
    Map<ByteString, Version> tombstones = stored.newest(links);
    Map<ByteString, Version> sweeps =
        stored.newest(Lists.transform(links, MissingRecords::sweepOf));
    tombstones.values().removeIf(each -> isSweep(sweeps.get(sweepOf(each.getKey())), each));
    return tombstones.keySet();
  }

  private Set<String> withCause(Cause cause, List<String> absent) {
    List<ByteString> headers =
        List.copyOf(base.newest(Lists.transform(absent, Keys::header)).keySet());
    Map<ByteString, Version> tombstones = stored.newest(headers);
    Map<ByteString, Version> sweeps =
        stored.newest(Lists.transform(headers, MissingRecords::sweepOf));
    return headers.stream()
        .filter(key -> cause(tombstones.get(key), sweeps.get(sweepOf(key))) == cause)
        .map(Keys::entity)
        .collect(Collectors.toSet());
  }

  private Cause cause(@Nullable Version tombstone, @Nullable Version sweep) {
    if (trust.copied()) {
      return Cause.UNKNOWN;
    } else if (isSweep(sweep, tombstone)) {
      return Cause.COLLECTOR;
    }
    return tombstone != null && tombstone.getStamp() > trust.recordedAfter()
        ? Cause.USER
        : Cause.UNKNOWN;
  }

  private boolean isSweep(@Nullable Version sweep, @Nullable Version tombstone) {
    return sweep != null
        && sweep.getStamp() <= trust.upgradedAt()
        && sweep.getValue().equals(Condemned.SWEPT)
        && (tombstone == null || tombstone.getStamp() == sweep.getStamp());
  }

  private static ByteString sweepOf(ByteString key) {
    return Keys.condemned(Keys.entity(key));
  }

  private static boolean isOwned(Span span) {
    return span.isWithinEntity() && Keys.part(span.getFrom()).isOwned();
  }

  private static String owner(Span span) {
    return Keys.entity(span.getFrom());
  }
}
