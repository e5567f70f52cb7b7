package org.branchgraph.core.sync.receive;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Suppliers;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Run;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.Layers;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.OldImports;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.compare.Retained;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.sync.ChunkReceipt;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.sync.Delivery;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.HeardHistories;
import org.branchgraph.core.sync.lineage.KeptBases;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.TimelineStamp;
import org.jspecify.annotations.Nullable;

/** The steps of deliveries, within one catalog update. An update does not see its own writes. */
public final class DeliveryTransitions {
  private final Caller caller;
  private final Catalog.Update update;
  private final long now;
  private final Supplier<Iterator<Integer>> freeLayers;
  private final Retained retained;
  private final Supplier<KeptBases> bases;
  private final HeardHistories histories;

  /** Copies and names that a step has changed, so that later ones must wait for the next update. */
  private final Set<Object> touched = new HashSet<>();

  private String preferredNode = "";

  /** The update may take so many new layers. */
  public DeliveryTransitions(
      Rpc rpc, Clock clock, Caller caller, Catalog.Update update, int layers) {
    this.caller = caller;
    this.update = update;
    update.markAsTransfer();
    now = clock.now();
    retained = new Retained(update.unguarded());
    histories = new HeardHistories(update);
    bases = Suppliers.memoize(() -> new KeptBases(update.unguarded()));
    freeLayers =
        Suppliers.memoize(() -> Layers.choose(update, rpc, layers, preferredNode).iterator());
  }

  /** Has new layers go to the node with that client address. It must precede the steps. */
  void prefer(String node) {
    preferredNode = node;
  }

  Arrival arrival(String origin, Run run) {
    return Arrival.of(update, origin, run);
  }

  Arrival current(Arrival seen) {
    return seen.in(update);
  }

  /**
   * Gives the run a layer if it can have one now, and else a spool; nothing if it is not wanted.
   *
   * @param whole the caller has all of it in hand, so it needs no spool unless it has a rival
   */
  void admit(Arrival arrival, boolean whole) {
    arrival.mirror().ifPresent(caller::requireAdmittedBy);
    if (arrival.isWritable()) {
      return;
    }
    RunVerdict verdict = arrival.verdict();
    if (verdict instanceof RunVerdict.Clash(String reason)) {
      throw INVALID_ARGUMENT.because(reason);
    }
    histories.hear(caller, arrival.delivery().getOrigin(), arrival.run());
    boolean free = verdict instanceof RunVerdict.Extend(Copies.Held held) && isClean(held);
    boolean placed = !arrival.isPlaced() && place(arrival, verdict, whole && free);
    if (verdict.isWanted() && !placed && arrival.delivery().getSpool() == 0) {
      int spool = freeLayers.get().next();
      update.put(Branch.newBuilder().setId(spool).setMirror(true));
      put(arrival, arrival.delivery().toBuilder().setSpool(spool));
    }
  }

  /**
   * Whether the run could have its layer now. What a displaced run wrote is erased, and files may
   * never be given again, so those wait in the spool until their set is complete.
   *
   * @param complete it can be finished, so it may displace a run that cannot
   */
  static boolean mayPlace(Arrival arrival, RunVerdict verdict, boolean complete) {
    if (!(verdict instanceof RunVerdict.Extend(Copies.Held held))) {
      return verdict instanceof RunVerdict.Found;
    } else if (!complete
        && !arrival.run().getDirect()
        && !Origins.isRestoring(arrival.delivery().getOrigin())) {
      return false;
    }
    CatalogView catalog = arrival.catalog();
    String writer = held.copy().getWriter();
    Delivery other = writer.isEmpty() ? null : catalog.get(Arrival.DELIVERIES, writer);
    Arrival rival = other == null ? null : new Arrival(catalog, other, writer);
    return writer.isEmpty()
        || (complete && (rival == null || !rival.isPlaced() || !rival.missing().isEmpty()));
  }

  boolean place(Arrival arrival, RunVerdict verdict, boolean complete) {
    if (!mayPlace(arrival, verdict, complete)) {
      return false;
    } else if (verdict instanceof RunVerdict.Found(Copies.Held parent)) {
      found(arrival, parent);
    } else if (verdict instanceof RunVerdict.Extend(Copies.Held held)
        && touched.add(held.layer())) {
      long epoch = Math.max(now, held.branch().getEpoch() + 2);
      update.put(held.branch().toBuilder().setEpoch(epoch));
      Copies.put(update, held.layer(), givenTo(arrival, held.copy().toBuilder()));
      Delivery.Builder placed = arrival.delivery().toBuilder().setLayer(held.layer());
      put(arrival, placed.setEpoch(epoch).setErasing(!isClean(held)));
    } else {
      return false;
    }
    return true;
  }

  /** Whether it has nothing above its last published stamp. */
  private boolean isClean(Copies.Held held) {
    return held.copy().getWriter().isEmpty() && !held.mayHaveUnknownRuns(update);
  }

  private Copy.Builder givenTo(Arrival arrival, Copy.Builder copy) {
    return copy.setWriter(arrival.key()).setPlacedIn(update.version());
  }

  /** Places a run that this cluster makes for itself, if the mirror is still at its base. */
  void takeOver(Arrival seen, int layer) {
    Arrival arrival = current(seen);
    Copies.Held mirror = Copies.at(update, layer);
    if (mirror != null && mirror.last() == seen.run().getBaseStamp() && !arrival.isPlaced()) {
      place(arrival, new RunVerdict.Extend(mirror), true);
    }
  }

  private void found(Arrival arrival, Copies.@Nullable Held parent) {
    deleteIfUnpublished(arrival);
    Run run = arrival.run();
    int layer = freeLayers.get().next();
    Branch.Builder branch = Branch.newBuilder().setId(layer).setMirror(true).setEpoch(now);
    if (parent != null) {
      Published base = Invariants.present(parent.published(run.getBaseStamp()), "the base");
      branch.setParent(parent.layer()).setOwnHashes(true);
      branch.setForkedAt(base.getStamp()).setSettledAt(base.getSettledAt());
    }
    if (run.hasDescent()) {
      branch.setDescent(run.getDescent());
    }
    update.put(branch);
    Copies.add(
        update,
        layer,
        givenTo(arrival, Copy.newBuilder())
            .setOrigin(arrival.delivery().getOrigin())
            .setSource(run.getBranch())
            .addAllPredecessors(run.getPredecessorsList())
            .putAllInheritedUntil(run.getInheritedUntilMap())
            .setTouchedAt(now));
    put(arrival, arrival.delivery().toBuilder().setLayer(layer).setEpoch(now).clearErasing());
  }

  /** The eraser has fenced out its own epoch, so the run writes under the next. */
  void erased(Arrival seen) {
    Arrival arrival = current(seen);
    if (arrival.isPlaced() && arrival.delivery().equals(seen.delivery())) {
      long epoch = arrival.delivery().getEpoch() + 1;
      Branch branch = Snapshots.branch(update, arrival.delivery().getLayer());
      update.put(branch.toBuilder().setEpoch(epoch));
      put(arrival, arrival.delivery().toBuilder().setEpoch(epoch).clearErasing());
    }
  }

  /** The shards have logged the stamp, after the chunks that this update receives. */
  void noteMarks(List<Shard> shards, long stamp) {
    SentMarks.raise(update, shards, stamp);
  }

  /** Notes a chunk, unless the place that it went to is no longer the run's. */
  void receive(Arrival seen, ChunkReceipt receipt) {
    Delivery now = current(seen).delivery();
    Delivery then = seen.delivery();
    if (receipt.getEpoch() == Arrival.SPOOLED
        ? now.getSpool() == then.getSpool()
        : now.getLayer() == then.getLayer() && now.getEpoch() == then.getEpoch()) {
      update.put(
          Arrival.RECEIPTS,
          seen.receiptKey(receipt.getEpoch(), Span.of(receipt.getSpan())),
          receipt.toBuilder().setReceivedAt(this.now).build());
    }
  }

  /** Puts one receipt in place of a stretch, unless another step has taken any of that. */
  void join(Arrival seen, List<ChunkReceipt> stretch, ChunkReceipt joined) {
    List<String> keys =
        stretch.stream()
            .map(each -> seen.receiptKey(each.getEpoch(), Span.of(each.getSpan())))
            .toList();
    if (current(seen).delivery().getSpool() == seen.delivery().getSpool()
        && keys.stream().allMatch(key -> update.get(Arrival.RECEIPTS, key) != null)) {
      String whole = seen.receiptKey(joined.getEpoch(), Span.of(joined.getSpan()));
      keys.stream()
          .filter(key -> !key.equals(whole))
          .forEach(key -> update.remove(Arrival.RECEIPTS, key));
      update.put(Arrival.RECEIPTS, whole, joined.toBuilder().setReceivedAt(now).build());
    }
  }

  /** Makes all the run's stops readable at once, if it still has the layer that it completed. */
  void publish(Arrival seen, long settledAt) {
    Arrival arrival = current(seen);
    Run run = arrival.run();
    Copies.Held held = Copies.at(update, arrival.delivery().getLayer());
    String name = Runs.isNamed(run) ? Runs.mirrorName(seen.delivery().getOrigin(), run) : "";
    if (held == null
        || !arrival.isWritable()
        || arrival.delivery().getEpoch() != seen.delivery().getEpoch()
        || held.layer() != seen.delivery().getLayer()
        || !(name.isEmpty() || touched.add(name))) {
      return;
    }
    arrival.mirror().ifPresent(caller::requireAdmittedBy);
    Branch.Builder branch = held.branch().toBuilder().clearPublished();
    boolean restoring = Origins.isRestoring(held.copy().getOrigin());
    Copy.Builder copy = held.copy().toBuilder().clearWriter().setTouchedAt(now);
    copy.setMirroredAt(Math.max(copy.getMirroredAt(), run.getMirroredAt()));
    if (Runs.isNamed(run)) {
      // A take-over lifts the limits of the run that founded the copy.
      copy.clearInheritedUntil().putAllInheritedUntil(run.getInheritedUntilMap());
      copy.clearBases().addAllBases(run.getBasesList());
      bases.get().add(copy.getOrigin(), run.getBasesList());
      if (ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, update)) {
        BranchLabels.copy(update, held.layer(), run.getLabelsMap());
      }
    }
    for (Published each : held.branch().getPublishedList()) {
      if (restoring
          || isStillNeeded(held.branch(), each)
          || bases.get().include(held.copy(), each.getStamp())) {
        // That a mirror ended at the stamp is all that an old one knows of its plan.
        long plan =
            each.getTimeline() == 0
                ? TimelineStamp.in(held.branch(), each.getStamp()).plannedAt()
                : 0;
        branch.addPublished(each.toBuilder().setPlannedAt(plan));
      } else {
        copy.setDroppedUntil(Math.max(copy.getDroppedUntil(), each.getStamp()));
      }
    }
    addStops(branch, run, settledAt);
    // A copy may be sent chunks of both formats.
    if (run.hasDescent() && !branch.hasDescent()) {
      branch.setDescent(run.getDescent().toBuilder().setMergesUnknownUntil(held.last()));
    } else if (!run.hasDescent() && branch.hasDescent()) {
      branch.getDescentBuilder().setMergesUnknownUntil(Runs.stamp(run));
    } else if (run.getDescent().getOwnCount() > branch.getDescent().getOwnCount()) {
      // The source is a mirror that has followed its branch into a restored cluster.
      branch.getDescentBuilder().clearOwn().addAllOwn(run.getDescent().getOwnList());
    }
    boolean importsKept = run.hasDescent() && run.getImportsKeptFrom() <= Runs.stamp(run);
    branch.setImportsKeptFrom(importsKept ? run.getImportsKeptFrom() : OldImports.NOT_YET);
    if (branch.hasDescent()) {
      long told = run.getDescent().getRemainsSince();
      long known = new Descents(update.unguarded()).of(held.branch()).getRemainsSince();
      if (held.branch().getPublishedCount() > 0
          && run.getDescent().getRemainsKeptAfter() > held.last()) {
        // The source let go of this copy's last stamp, and may have pruned what it collected since.
        known = Math.max(known, run.getStops(0));
      }
      branch
          .getDescentBuilder()
          .setRemainsKeptAfter(run.getDescent().getRemainsKeptAfter())
          .setMarksSince(run.getDescent().getMarksSince())
          .setForgottenUntil(
              Math.max(
                  branch.getDescent().getForgottenUntil(), run.getDescent().getForgottenUntil()))
          .setRemainsSince(Math.max(known, told == 0 ? Runs.stamp(run) : told));
    }
    String owedTo = Copies.isPrunedSince(update, copy.getOrigin(), run) ? "" : name;
    save(branch, held.isHidden() ? copy.setOwedTo(owedTo) : copy);
    remove(arrival);
  }

  private void addStops(Branch.Builder branch, Run run, long settledAt) {

    for (long stop : run.getStopsList()) {
      int before = branch.getPublishedCount() - 1;
      if (before >= 0 && branch.getPublished(before).getStamp() >= Runs.since(run)) {
        branch.getPublishedBuilder(before).setFollowedBy(stop);
      }
      branch
          .addPublishedBuilder()
          .setStamp(stop)
          .setSettledAt(settledAt)
          .setTimeline(run.getTimelineOfOrDefault(stop, 0))
          .setPlannedAt(run.getPlannedAtOrDefault(stop, 0))
          .setDamagedUntil(run.getDamagedUntilOrDefault(stop, 0));
    }
  }

  /** Looks again at a hidden copy whose state is owed to a mirror. */
  void review(Copies.Held seen) {
    Copies.Held held = Copies.at(update, seen.layer());
    if (held != null && touched.add(held.copy().getOwedTo())) {
      save(held.branch().toBuilder(), held.copy().toBuilder());
    }
  }

  /**
   * A hidden copy takes the name that it owes its state to, unless a mirror of the same branch has
   * it: readers know that one by its id, so it is brought up to date in place.
   */
  private void save(Branch.Builder branch, Copy.Builder copy) {
    if (!copy.getOwedTo().isEmpty()) {
      Branch holder = update.branchNamed(copy.getOwedTo());
      Copies.Held mirror = holder == null ? null : Copies.at(update, holder.getId());
      long last = branch.getPublishedList().getLast().getStamp();
      boolean older =
          mirror != null
              && mirror.yieldsTo(copy.getSource(), copy.getPredecessorsList())
              && !mirror.isPast(copy.getSource(), copy.getInheritedUntilMap())
              && mirror.isBefore(copy.getSource(), last, copy.getMirroredAt());
      if (holder != null && !older) {
        copy.clearOwedTo();
        // It has nothing for forks to stand on if the mirror has its only stop.
        boolean spare = branch.getPublishedCount() == 1 && mirror != null && mirror.has(last);
        branch.setDeletedAt(spare ? now : 0);
      } else if (mirror == null || !mirror.follows(copy.getSource())) {
        if (mirror != null) {
          caller.requireAdmittedBy(mirror.branch());
          branch.clearWriters().addAllWriters(mirror.branch().getWritersList());
        }
        if (mirror == null || new Replacement(update, mirror).frees(branch, copy, now)) {
          branch.setName(copy.getOwedTo());
          copy.clearOwedTo();
        }
      }
    }
    update.put(branch);
    Copies.put(update, branch.getId(), copy);
  }

  /** An open transaction may read a stamp until the horizon passes the moment it was superseded. */
  private boolean isStillNeeded(Branch branch, Published published) {
    long supersededAt =
        branch.getPublishedList().stream()
            .mapToLong(Published::getSettledAt)
            .filter(settled -> settled > published.getSettledAt())
            .findFirst()
            .orElse(now);
    return supersededAt >= update.unguarded().horizon()
        || retained.isStored(branch, published.getStamp())
        || Pins.linger(update.unguarded(), branch.getId(), published.getStamp());
  }

  /** Gives the run up. A copy that it was extending stays marked, so the next run erases it. */
  public void drop(Arrival seen) {
    Arrival arrival = current(seen);
    deleteIfUnpublished(arrival);
    remove(arrival);
  }

  private void deleteIfUnpublished(Arrival arrival) {
    int layer = arrival.delivery().getLayer();
    Copies.Held held = layer == 0 ? null : Copies.at(update, layer);
    if (held != null && held.branch().getPublishedCount() == 0) {
      Copies.delete(update, layer, now);
    }
  }

  private void remove(Arrival arrival) {
    Copies.delete(update, arrival.delivery().getSpool(), now);
    update.remove(Arrival.DELIVERIES, arrival.key());
    for (String key : update.rows(Arrival.RECEIPTS, arrival.key() + "/").keySet()) {
      update.remove(Arrival.RECEIPTS, key);
    }
  }

  private void put(Arrival arrival, Delivery.Builder delivery) {
    update.put(Arrival.DELIVERIES, arrival.key(), delivery.setOpenedAt(now).build());
  }
}
