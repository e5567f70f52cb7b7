package org.branchgraph.core.merge.base;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.UsersCommits;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.sync.lineage.LostCopies;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/**
 * Reads what a snapshot holds of each branch, on whichever cluster, as one stamp for each. A
 * branch's commits form a line, so that names all of its ancestors: those that it descends from,
 * and those that markers record.
 */
public record Ancestry(
    Catalog catalog,
    Router router,
    Views views,
    ViewReader reader,
    Supplier<Deadline> deadline,
    Supplier<Set<GlobalSnapshot>> lost,
    DamagedMarkers damaged) {
  public Ancestry(
      Catalog catalog, Router router, Views views, ViewReader reader, Supplier<Deadline> deadline) {
    this(
        catalog,
        router,
        views,
        reader,
        deadline,
        Suppliers.memoize(() -> LostCopies.all(catalog.view())),
        new DamagedMarkers(catalog, view -> MergeSide.of(reader, view, deadline)));
  }

  /** What a layer has above a stamp. */
  record Stretch(Branch branch, Layer layer, long since) {}

  View latest(Branch branch) {
    return views.latest(branch, deadline.get());
  }

  Witnesses witnesses(View base, View holder) {
    return new Witnesses(catalog, router, reader, this, base, holder);
  }

  public Descents descents() {
    return new Descents(catalog.view());
  }

  /** The commit at which the side came to hold just this stamp of the branch; else 0. */
  long markedAt(MergeSide side, int branch, long stamp) {
    Descents descents = descents();
    GlobalSnapshot merged = descents.name(branch, stamp);
    return markers(side, List.of(GlobalBranch.of(merged))).stream()
        .filter(marker -> Markers.read(marker, descents).equals(merged))
        .mapToLong(Version::getStamp)
        .findFirst()
        .orElse(0);
  }

  /** What the view, which the side reads, holds of at least these branches and its ancestors. */
  Map<GlobalBranch, Long> held(View view, MergeSide side, Collection<GlobalBranch> branches) {
    Descents descents = descents();
    Map<GlobalBranch, Long> held = descent(view);
    for (Version marker : damaged.trusted(view, markers(side, branches))) {
      GlobalSnapshot merged = Markers.read(marker, descents);
      if (!isOfEarlierBranch(merged)) {
        held.merge(GlobalBranch.of(merged), merged.getStamp(), Math::max);
        if (lost.get().contains(merged)) {
          held.merge(LostCopies.alias(GlobalBranch.of(merged)), merged.getStamp(), Math::max);
        }
      }
    }
    return held;
  }

  /** What the view holds, merges aside. What its branches have lost since counts under an alias. */
  Map<GlobalBranch, Long> descent(View view) {
    Map<GlobalBranch, Long> held = descents().held(view);
    held.putAll(lostPart(view));
    return held;
  }

  Map<GlobalBranch, Long> lostPart(View view) {
    Map<GlobalBranch, Long> lostPart = new LinkedHashMap<>();
    Histories histories = new Histories(catalog.view());
    for (Histories.Placed ancestor : histories.ancestorsOf(view)) {
      if (histories.isLost(ancestor)) {
        GlobalSnapshot name = LostCopies.alias(ancestor.name());
        lostPart.merge(GlobalBranch.of(name), name.getStamp(), Math::max);
      }
    }
    return lostPart;
  }

  public Map<GlobalBranch, Long> held(View view, Collection<GlobalBranch> branches) {
    return held(view, MergeSide.of(reader, view, deadline), branches);
  }

  /** The last stamp that all the views descend from, merges aside; 0 if there is none. */
  public long partedAt(List<View> views) {
    List<Map<GlobalBranch, Long>> lines = views.stream().map(descents()::held).toList();
    return lines.getFirst().keySet().stream()
        .mapToLong(
            branch ->
                lines.stream().mapToLong(line -> line.getOrDefault(branch, 0L)).min().orElse(0))
        .max()
        .orElse(0);
  }

  /** Whether the branch that has the snapshot's id now had no commit of its own by then. */
  boolean isOfEarlierBranch(GlobalSnapshot snapshot) {
    Branch branch = catalog.view().branch(descents().localId(snapshot));
    return branch != null
        && (snapshot.getStamp() <= Math.max(branch.getForkedAt(), branch.getIdFreeSince())
            || (lost.get().contains(snapshot)
                && LostCopies.startedElsewhere(catalog.view(), snapshot, branch)));
  }

  /** The last stamp at which the view may have merged any of the branches; 0 if it never has. */
  long lastMerge(View view, MergeSide side, Collection<GlobalBranch> branches) {
    CatalogView catalogView = catalog.view();
    Descents descents = new Descents(catalogView);
    return LongStream.concat(
            markers(side, branches).stream().mapToLong(Version::getStamp),
            view.layers().stream()
                .mapToLong(
                    layer ->
                        descents
                            .of(Snapshots.branch(catalogView, layer.id()))
                            .getMergesUnknownUntil()))
        .reduce(0, Math::max);
  }

  private static List<Version> markers(MergeSide side, Collection<GlobalBranch> branches) {
    Stream<Span> named = branches.stream().map(branch -> Spans.of(Markers.key(branch)));
    return side.read(Stream.concat(Stream.of(Markers.LOCAL), named).toList()).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** The view's ancestors, and what was merged into them above the stamps that are held. */
  Map<GlobalBranch, Long> beyond(View view, Map<GlobalBranch, Long> held) {
    List<Version> records = new ArrayList<>();
    for (Stretch stretch : Iterables.concat(stretches(view, held), borrowed(view))) {
      MergeSide newer =
          (spans, limit, content) -> {
            ScanSpec spec = stretch.layer().spec(limit, content).setSince(stretch.since()).build();
            return reader.layers().scan(spec, spans, deadline.get());
          };
      newer.forEach(List.of(Markers.ALL), false, records::addAll);
    }
    Descents descents = descents();
    Map<GlobalBranch, Long> ancestors = descent(view);
    Set<GlobalBranch> merged = new LinkedHashSet<>();
    records.stream()
        .filter(record -> record.hasValue() && Markers.isMarker(record.getKey()))
        .forEach(marker -> merged.add(GlobalBranch.of(Markers.read(marker, descents))));
    // A copy may stand on a later stamp of its parent than it was forked at, and undo its markers.
    return merged.isEmpty()
        ? ancestors
        : Maps.filterKeys(
            held(view, merged),
            each ->
                merged.contains(each)
                    || merged.contains(LostCopies.alias(each))
                    || ancestors.containsKey(each));
  }

  /**
   * What a copy stands on beyond the point that its original was forked at. Where the original
   * merged the same snapshots as its parent, the copy's markers lie there.
   */
  List<Stretch> borrowed(View view) {
    CatalogView catalogView = catalog.view();
    Descents descents = new Descents(catalogView);
    List<Stretch> stretches = new ArrayList<>();
    long since = Long.MAX_VALUE;
    for (Layer layer : view.layers()) {
      Branch branch = Snapshots.branch(catalogView, layer.id());
      if (since < layer.stamp()) {
        stretches.add(new Stretch(branch, layer, since));
      }
      since = Math.min(since, descents.of(branch).getOwn(0).getAfter());
    }
    return stretches;
  }

  /** The parts of the view's layers that lie above the stamps that are held. */
  List<Stretch> stretches(View view, Map<GlobalBranch, Long> held) {
    CatalogView catalogView = catalog.view();
    Descents descents = new Descents(catalogView);
    List<Stretch> stretches = new ArrayList<>();
    for (Layer layer : view.layers()) {
      Branch branch = Snapshots.branch(catalogView, layer.id());
      long since = 0;
      for (GlobalSnapshot end : descents.own(branch, layer.stamp())) {
        since =
            Math.max(since, Math.min(end.getStamp(), held.getOrDefault(GlobalBranch.of(end), 0L)));
      }
      if (since < layer.stamp()) {
        stretches.add(new Stretch(branch, layer, since));
      }
      if (since > branch.getForkedAt()) {
        break;
      }
    }
    return stretches;
  }

  /** Whether the view has a commit above the stamps that are held, even one that it undid. */
  public boolean addsCommits(View view, Map<GlobalBranch, Long> held) {
    return unheld(view, held).stream().anyMatch(this::hasCommit);
  }

  /**
   * Where the view has its commits that are not held. Together with its ancestors' they form one
   * line, and keep their stamps in every copy, whichever layers that has put them in.
   */
  List<Stretch> unheld(View view, Map<GlobalBranch, Long> held) {
    CatalogView catalogView = catalog.view();
    Descents descents = new Descents(catalogView);
    Map<GlobalBranch, Long> line = descents.held(view);
    long since = 0;
    long start = 0;
    for (var end : line.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      long reached = Math.min(end.getValue(), held.getOrDefault(end.getKey(), 0L));
      since = reached > start ? reached : since;
      start = end.getValue();
    }
    List<Stretch> stretches = new ArrayList<>();
    for (Layer layer : view.layers()) {
      Branch branch = Snapshots.branch(catalogView, layer.id());
      // A copy may stand on a later stamp of its parent than it was forked at.
      long until = 0;
      for (GlobalSnapshot end : descents.own(branch, layer.stamp())) {
        until =
            Math.max(until, Math.min(end.getStamp(), line.getOrDefault(GlobalBranch.of(end), 0L)));
      }
      if (since < until) {
        stretches.add(
            new Stretch(branch, new Layer(layer.id(), until, layer.settledAt(), true), since));
      }
    }
    return stretches;
  }

  /** Sweeps do not count. Remains name the commit before theirs, so newest versions will do. */
  boolean hasCommit(Stretch stretch) {
    UsersCommits commits = new UsersCommits();
    for (Span span = Spans.all(); span != null; ) {
      ScanSpec.Builder spec = stretch.layer().spec(0, false).setSince(stretch.since());
      Page page = ViewDiff.read(router, reader, spec.build(), span, deadline.get());
      for (Version each : Pages.versions(page)) {
        if (Keys.part(each.getKey()).isMerged() && commits.of(each) > stretch.since()) {
          return true;
        }
      }
      span = Spans.after(span, page);
    }
    return false;
  }
}
