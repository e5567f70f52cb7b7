package org.branchgraph.core.sync.receive;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunStatus;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.Delivery;
import org.branchgraph.core.sync.chunk.ChunkBounds;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;

/** A run on its way in, as one version of the catalog has it. */
public record Arrival(CatalogView catalog, Delivery delivery, String key) {
  /** Keyed by {@code origin/run}. */
  static final CatalogTable<Delivery> DELIVERIES =
      new CatalogTable<>("delivery", Delivery.parser());

  /** Keyed by {@code origin/run/epoch/span}. */
  static final CatalogTable<ChunkReceipt> RECEIPTS =
      new CatalogTable<>("chunk", ChunkReceipt.parser());

  /** The epoch of chunks in the spool. */
  static final long SPOOLED = 0;

  /** Its delivery has no layer and no spool if the run is new here. */
  static Arrival of(CatalogView catalog, String origin, Run run) {
    String key = origin + "/" + Runs.fingerprint(run);
    Delivery known = catalog.get(DELIVERIES, key);
    return new Arrival(
        catalog,
        known != null ? known : Delivery.newBuilder().setOrigin(origin).setRun(run).build(),
        key);
  }

  public static List<Arrival> under(CatalogView catalog, String prefix) {
    return catalog.rows(DELIVERIES, prefix).entrySet().stream()
        .map(row -> new Arrival(catalog, row.getValue(), row.getKey()))
        .toList();
  }

  /** The same run in another version. */
  Arrival in(CatalogView other) {
    return of(other, delivery.getOrigin(), run());
  }

  Run run() {
    return delivery.getRun();
  }

  /** What has the name that the run is for. */
  Optional<Branch> mirror() {
    return Optional.of(run())
        .filter(Runs::isNamed)
        .map(run -> catalog.branchNamed(Runs.mirrorName(delivery.getOrigin(), run)));
  }

  RunVerdict verdict() {
    return RunVerdict.on(catalog, delivery.getOrigin(), run());
  }

  /** Whether it has a layer that no other run, deletion or revival has taken from it. */
  boolean isPlaced() {
    Copies.Held held = delivery.getLayer() == 0 ? null : Copies.at(catalog, delivery.getLayer());
    return held != null
        && held.copy().getWriter().equals(key)
        && held.branch().getEpoch() == delivery.getEpoch()
        && !held.mayHaveUnknownRuns(catalog);
  }

  boolean isWritable() {
    return isPlaced() && !delivery.getErasing();
  }

  Collection<ChunkReceipt> written() {
    return isWritable() ? receipts(delivery.getEpoch()) : List.of();
  }

  Collection<ChunkReceipt> spooled() {
    return delivery.getSpool() == 0 ? List.of() : receipts(SPOOLED);
  }

  /** The chunks that are in, written or not. */
  List<ChunkReceipt> received() {
    List<Span> unspooled = gaps(spooled());
    return Stream.concat(
            spooled().stream(),
            written().stream()
                .filter(each -> unspooled.stream().anyMatch(gap -> Stretches.overlaps(each, gap))))
        .toList();
  }

  List<Span> missing() {
    return gaps(received());
  }

  static List<Span> gaps(Collection<ChunkReceipt> receipts) {
    return ChunkBounds.gaps(receipts.stream().map(each -> Span.of(each.getSpan())).toList());
  }

  boolean has(long epoch, Span span) {
    return catalog.get(RECEIPTS, receiptKey(epoch, span)) != null
        || receipts(epoch).stream().anyMatch(each -> Stretches.includes(each, span));
  }

  String receiptKey(long epoch, Span span) {
    return key + "/" + epoch + "/" + Runs.fingerprint(span.toMessage());
  }

  boolean isOutdated() {
    return mirror()
        .filter(holder -> RunVerdict.isOutdated(catalog, delivery.getOrigin(), run(), holder))
        .isPresent();
  }

  RunStatus status() {
    String what =
        Runs.isNamed(run())
            ? "'" + Runs.mirrorName(delivery.getOrigin(), run()) + "'"
            : "a parent of the branches sent";
    return switch (isOutdated() ? new RunVerdict.Published() : verdict()) {
      case RunVerdict.Published() -> RunStatus.getDefaultInstance();
      case RunVerdict.Clash(String reason) -> status(RunStatus.State.REFUSED, reason);
      case RunVerdict.Overtaken(String reason) -> status(RunStatus.State.REFUSED, reason);
      case RunVerdict.Early() ->
          status(
              RunStatus.State.EARLY,
              "%s is waiting for the set that brings stamp %s"
                  .formatted(what, run().getBaseStamp()));
      case RunVerdict.Owed _, RunVerdict.Extend _, RunVerdict.Found _ ->
          status(
              RunStatus.State.INCOMPLETE,
              "%s is waiting for more chunks of stamp %s; %s are in"
                  .formatted(what, Runs.stamp(run()), Stretches.chunks(received())));
    };
  }

  private static RunStatus status(RunStatus.State state, String reason) {
    return RunStatus.newBuilder().setState(state).setReason(reason).build();
  }

  private Collection<ChunkReceipt> receipts(long epoch) {
    return catalog.rows(RECEIPTS, key + "/" + epoch + "/").values();
  }
}
