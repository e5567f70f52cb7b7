package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;

/** A keeper's reads of the layer that it has an image of. */
final class BaseLayer {
  /** Reads a page of what a layer has written between two stamps. */
  interface Changes {
    Page read(ScanSpec spec, Span span, Deadline deadline);
  }

  /** How much of the cluster a build may take. */
  enum Effort {
    /** Each leader scans in its share for background work. */
    GENTLE,
    /** At full speed, for a query that waits. */
    FEW_NODES,
    /** Every leader scans its shards at full speed. */
    ALL_NODES
  }

  /** Each scan takes half of a core, so a build takes a few percent of the cluster. */
  private static final int NODES_PER_SCAN = 8;

  private static final int SCANS_MIN = 4;
  private static final long CALL_MILLIS = 20_000;

  final ImageSubject subject;
  private final Lane lane;
  private final Router router;
  private final Catalog catalog;
  private final Changes changes;

  BaseLayer(ImageSubject subject, Router router, Catalog catalog, Changes changes) {
    this.subject = subject;
    this.router = router;
    this.catalog = catalog;
    this.changes = changes;
    lane = router.lane();
  }

  CatalogView catalog() {
    return catalog.view();
  }

  /** The hashes of each of its shards. */
  List<HashRange> shards() {
    int layer = subject.getLayer();
    return catalog().shardsOf(layer).stream()
        .map(shard -> HashRange.ofShard(shard, layer))
        .toList();
  }

  /** Runs as many scans at once as the cluster can bear. */
  <T> void inParallel(List<T> pieces, Consumer<T> scan) {
    int atOnce = Math.max(SCANS_MIN, (int) Placement.nodes(catalog()).count() / NODES_PER_SCAN);
    Parallel.forEach(lane, pieces, atOnce, scan);
  }

  /** Keeps each node at work on its own pieces, with half of its lanes. */
  <T> void onAllNodes(List<T> pieces, Function<T, HashRange> hashes, Consumer<T> scan) {
    CatalogView view = catalog();
    long first = Keys.firstPosition(subject.getLayer());
    Map<String, List<T>> byNode =
        pieces.stream()
            .collect(
                Collectors.groupingBy(
                    piece ->
                        view.shardAt(first + hashes.apply(piece).from()).getMembers(0).getNode(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Parallel.forEach(
        lane,
        List.copyOf(byNode.entrySet()),
        byNode.size(),
        own -> {
          int lanes =
              view.get(CatalogTable.NODES, own.getKey()) instanceof NodeRow row
                  ? row.getShardLanes()
                  : 1;
          int atOnce = Math.max(lanes / 2, Math.ceilDiv(SCANS_MIN, byNode.size()));
          Parallel.forEach(lane, own.getValue(), atOnce, scan);
        });
  }

  String hostOf(String node) {
    return catalog().get(CatalogTable.NODES, node) instanceof NodeRow row ? row.getHost() : "";
  }

  /** See {@link ImagedLayers#requireKept}. */
  void requireKept(long... stamps) {
    ImagedLayers.requireKept(catalog.refresh(lane.deadline(CALL_MILLIS)), subject, stamps);
  }

  /** Ends early once it shows that the layer has at most so many bytes. */
  Sample sample(long stamp, long negligibleBytes) {
    ExtractRequest.Builder nowhere =
        ExtractRequest.newBuilder().setLayout(ImageLayout.newBuilder().setStamp(stamp));
    Sample sample = new Sample(subject.getKind());
    while (!sample.isEnough() && !sample.showsAtMost(negligibleBytes)) {
      sample.add(extract(nowhere, new HashRange(sample.next(), Spans.HASHES)));
    }
    return sample;
  }

  Extract extract(ExtractRequest.Builder shell, HashRange hashes) {
    ExtractRequest request =
        shell.setSubject(subject).setFrom(hashes.from()).setTo(hashes.to()).build();
    long position = Keys.firstPosition(subject.getLayer()) + hashes.from();
    Deadline deadline = lane.deadline(CALL_MILLIS);
    return router.routed(
        deadline,
        map -> {
          if (!ImagedLayers.isCurrent(map, subject)) {
            throw EXPIRED.because("the image's branch was erased or revived");
          }
          int shard = map.shardAt(position).getId();
          return router.slowLeaderCall(shard, ImageCalls.EXTRACT, request, deadline);
        });
  }

  /**
   * Shows the visitor what each entity has had written between the stamps, of the records that the
   * image has. Stops early once the visitor returns false.
   */
  void visitChanged(long since, long until, boolean allVersions, Predicate<Page> visitor) {
    ScanSpec spec =
        new Layer(subject.getLayer(), until, 0, true)
            .spec(0, false)
            .setSince(since)
            .setHistory(allVersions)
            .setUncached(true)
            .build();
    inParallel(
        shards(),
        shard -> {
          for (Span rest = Spans.hashes(shard.from(), shard.to()); rest != null; ) {
            Page page = changes.read(spec, rest, lane.deadline(CALL_MILLIS));
            boolean goesOn =
                Pages.byEntity(Pages.retain(page, record -> isCopied(record.part()))).stream()
                    .allMatch(visitor);
            rest = goesOn ? Spans.after(rest, page) : null;
          }
        });
  }

  private boolean isCopied(Part part) {
    return switch (subject.getKind()) {
      case ENTITIES, UNRECOGNIZED -> part.isOwned();
      case OUTGOING -> part == Part.OUT;
      case INCOMING -> part == Part.IN;
    };
  }
}
