package org.branchgraph.core.sync.receive;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.PartnerList;
import org.branchgraph.api.SyncProgress;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.compare.ApiRanges;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.SyncPins;

/** Describes what a partner holds, and what a source keeps for it. */
public final class PartnerReports {
  private PartnerReports() {}

  public static Holdings holdings(CatalogView catalog, String origin) {
    Holdings.Builder holdings =
        Holdings.newBuilder().setCluster(Runs.cluster(catalog)).setOrigin(origin);
    for (Copies.Held held :
        Iterables.filter(Copies.under(catalog, origin), each -> !each.branch().getIncomplete())) {
      List<Long> stamps = Lists.transform(held.branch().getPublishedList(), Published::getStamp);
      HeldBranch.Builder listed =
          holdings
              .addBranchesBuilder()
              .setBranch(held.copy().getSource())
              .setName(
                  held.isHidden() || Replacement.isSetAside(held)
                      ? ""
                      : held.branch().getName().substring(origin.length() + 1))
              .addAllPublished(stamps);
      for (Published each : held.branch().getPublishedList()) {
        listed.putTimelineOf(each.getStamp(), each.getTimeline());
        if (each.getPlannedAt() != 0) {
          listed.putPlannedAt(each.getStamp(), each.getPlannedAt());
        }
      }
    }
    for (Arrival arrival : Arrival.under(catalog, origin + "/")) {
      if (arrival.isPlaced()
          || (arrival.run().getDirect() && arrival.verdict() instanceof RunVerdict.Extend)) {
        holdings
            .addUnfinishedBuilder()
            .setRun(arrival.run())
            .addAllMissing(Lists.transform(arrival.missing(), ApiRanges::of));
      }
    }
    return holdings.addAllBases(bases(catalog, origin)).build();
  }

  /** The snapshots of the origin's mirrors that this cluster's own branches start from or took. */
  private static List<GlobalSnapshot> bases(CatalogView catalog, String origin) {
    Set<Integer> copies = new HashSet<>();
    Set<Pin> used = new LinkedHashSet<>();
    for (Copies.Held held : Copies.withDeleted(catalog, origin)) {
      copies.add(held.layer());
      used.addAll(catalog.rows(CatalogTable.PINS, held.layer() + Pins.MERGE).values());
    }
    catalog
        .branches()
        .filter(branch -> !branch.getMirror() && copies.contains(branch.getParent()))
        .forEach(fork -> used.add(Pins.of(fork.getParent(), fork.getForkedAt())));
    Descents descents = new Descents(catalog);
    return used.stream().map(pin -> descents.name(pin.getBranch(), pin.getStamp())).toList();
  }

  public static PartnerList partners(CatalogView catalog) {
    PartnerList.Builder partners = PartnerList.newBuilder();
    WallTimes times = new WallTimes(catalog);
    SyncPins.byPartner(catalog)
        .forEach((id, pins) -> partners.addPartners(partner(id, Set.copyOf(pins.values()), times)));
    UnfinishedLoads.addTo(partners, catalog);
    return partners.build();
  }

  private static PartnerList.Partner.Builder partner(String id, Set<Pin> pins, WallTimes times) {
    LongSummaryStatistics stamps = pins.stream().mapToLong(Pin::getStamp).summaryStatistics();
    return PartnerList.Partner.newBuilder()
        .setId(id)
        .setBranches((int) pins.stream().mapToInt(Pin::getBranch).distinct().count())
        .setSnapshots(pins.size())
        .setOldestUnixMillis(times.toUnixMillis(stamps.getMin()))
        .setNewestUnixMillis(times.toUnixMillis(stamps.getMax()));
  }

  public static SyncProgress progress(CatalogView catalog, long now) {
    SyncProgress.Builder progress = SyncProgress.newBuilder();
    for (Branch mirror : catalog.branchesAfter("").filter(Branch::getMirror).toList()) {
      Published last = mirror.getPublishedList().getLast();
      progress
          .addMirrorsBuilder()
          .setName(mirror.getName())
          .setStamp(last.getStamp())
          .setSourceUnixMillis(Stamps.toUnixMillis(last.getStamp()))
          .setPublishedUnixMillis(new WallTimes(catalog).toUnixMillis(last.getSettledAt()));
    }
    for (Arrival arrival :
        Iterables.filter(Arrival.under(catalog, ""), each -> !each.isOutdated())) {
      List<ChunkReceipt> received = arrival.received();
      long missing =
          arrival.missing().stream()
              .mapToLong(gap -> Spans.lastHash(gap) + 1 - Keys.hash(gap.getFrom()))
              .sum();
      long last =
          received.stream()
              .mapToLong(ChunkReceipt::getReceivedAt)
              .reduce(arrival.delivery().getOpenedAt(), Math::max);
      progress
          .addIncomingBuilder()
          .setIdleMillis(Math.max(0, now - last) / Stamps.MILLISECOND)
          .setName(Runs.mirrorName(arrival.delivery().getOrigin(), arrival.run()))
          .setStamp(Runs.stamp(arrival.run()))
          .setChunks(Stretches.chunks(received))
          .setRecords(received.stream().mapToLong(ChunkReceipt::getRecords).sum())
          .setShare(Math.max(0, 1 - (double) missing / Spans.HASHES))
          .setStatus(arrival.status());
    }
    return progress.build();
  }
}
