package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Range;
import org.branchgraph.core.image.BaseLayer.Effort;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the image of one subject is built, repaired, widened, reordered, replaced and given
 * up. Misses pay for all of that, unless a {@link Preparation} asks for it.
 */
final class ImageController {
  private static final Logger LOG = LoggerFactory.getLogger(ImageController.class);
  private static final int MISSES_BEFORE_SAMPLE = 4096;

  /** Copying so many entities costs about as much as asking a shard for one. */
  private static final int ENTITIES_PER_MISS = 32;

  /** Within a period. Forks that are gone after a few edits do not pay for a window. */
  private static final int MISSES_TO_WIDEN_MIN = 2048;

  private static final int MISSES_PER_SHARD_TO_WIDEN = 32;

  /** A window in which over one entity in so many differs is not worth having. */
  private static final int ENTITIES_PER_MARK = 4;

  /** A night's forks get an image of their own if more has changed since the standing one. */
  private static final int ENTITIES_PER_MARK_TO_PREPARE = 64;

  private static final int MARKS_MAX = 2 << 20;
  private static final int WINDOWS_MAX = 256;

  /** With more, a round of a walk would ask nearly as many nodes as it does without an image. */
  private static final int PARTS_OF_LINKS_MAX = 64;

  /** Their packets take about half a core. At twice the rate, the image is cut into more parts. */
  private static final int CALLS_PER_SECOND_PER_PART = 8000;

  private static final int CRAWLS_BEFORE_REORDERING = 1024;

  private static final long RETRY_MILLIS = 5000;
  private static final int RETRY_DOUBLINGS_MAX = 7;
  private static final int REPAIRS_BEFORE_REBUILD = 3;

  /** Parts may have failed for lack of room, so each failure makes the next ones smaller. */
  private static final double SHRINKAGE_PER_FAILURE = 0.1;

  private static final long IDLE_MILLIS = 3_600_000;

  /** An image is judged by what it has served in such a period. */
  private static final long REVIEW_SECONDS = 60;

  private static final long WATCH_MILLIS = 5000;
  private static final long TEND_MILLIS = 1000;

  /** The pause between widenings grows by this much, so that the windows last for an hour. */
  private static final long PAUSE_MILLIS_PER_WINDOW = 120;

  private final Lane lane;
  private final BaseLayer base;
  private final Holders holders;
  private final ImageMemory memory;
  private @Nullable KeptImage image;

  /** Beyond these stamps too much has changed. */
  private Range<Long> reach = Range.all();

  /** As the last sample said. */
  private long entities;

  // Of this period.
  private final Majority missedAt = new Majority();
  private long earliestMissed = Long.MAX_VALUE;
  private long served;
  private long missed;
  private long calls;

  /** Since the last widening too. */
  private long outside;

  private long missedSinceWhole;

  // Of walks, since the last attempt to reorder an image.
  private long rounds;
  private long crawls;

  /** What the calls of the last period needed. */
  private int partsForLoad = 1;

  /** The stamp of an image that is to replace the standing one, or 0. */
  private long rebuildAt;

  private boolean working;
  private int failures;
  private Deadline rested;
  private Deadline review;
  private Deadline idle;
  private Deadline nextReordering;
  private Deadline nextSearch;

  /** Gateways have reported reads shortly before. */
  private Deadline inUseUntil;

  /** Of the last work, if it failed. */
  private String problem = "";

  /** The layer fitted the gateways' caches, and is not sampled again before. */
  private Deadline tooSmallUntil;

  /** The stamp of that sample. */
  private long tooSmallAt;

  ImageController(BaseLayer base, Holders holders, ImageMemory memory) {
    this.base = base;
    this.holders = holders;
    this.memory = memory;
    lane = holders.rpc().lane();
    rested = lane.deadline(0);
    review = rested;
    idle = rested;
    nextReordering = rested;
    nextSearch = rested;
    inUseUntil = rested;
    tooSmallUntil = rested;
  }

  boolean isForgettable() {
    return image == null && !working && idle.passed();
  }

  /** Never waits. */
  ImageLayout note(ImageDemand demand) {
    count(demand);
    if (!working && anyWorkFor(demand) instanceof Runnable work) {
      working = true;
      lane.start(work).onDone(done -> rest(done.failure()));
    }
    // The second try usually mends what one lost node has spoiled.
    boolean isFailing = failures > 1 && !working && !rested.passed();
    return (image == null ? ImageLayout.newBuilder() : image.layout())
        .setBuilding(working)
        .setPreparing(demand.hasPrepare() && preparationFor(demand.getPrepare()) != null)
        .setProblem(isFailing ? problem : "")
        .build();
  }

  private @Nullable Runnable anyWorkFor(ImageDemand demand) {
    if (demand.getOrphaned()) {
      return nextSearch.passed() && isMostlyLost() ? this::takeOverUnlessOutranked : null;
    } else if (demand.hasPrepare()) {
      return rested.passed() || problem.isEmpty() ? preparationFor(demand.getPrepare()) : null;
    }
    // Gateways try a stand-in after one late answer, which is no reason for a second image.
    return rested.passed() && (image != null || isFirstKeeper()) ? workFor(demand) : null;
  }

  private boolean isFirstKeeper() {
    return Placement.keepersOf(base.catalog(), base.subject).indexOf(holders.rpc().self()) == 0;
  }

  private boolean isMostlyLost() {
    return image == null || 2 * image.missingParts() > image.parts();
  }

  /** The next step towards a whole image for these stamps; null if none is left, or possible. */
  private @Nullable Runnable preparationFor(StampWindow stamps) {
    KeptImage standing = image;
    long first = stamps.getFrom();
    Runnable anew = () -> build(first, Effort.ALL_NODES);
    if (!isKept(first)) {
      return null;
    } else if (standing == null) {
      return tooSmallUntil.passed() ? anew : null;
    } else if (Directory.windowOf(standing.shape(), first) < 0) {
      if (canWiden(standing, first)) {
        return () -> widen(standing, first, ENTITIES_PER_MARK_TO_PREPARE);
      }
      return first == tooSmallAt ? null : anew;
    } else if (standing.missingParts() > 0) {
      Effort effort = inUseUntil.passed() ? Effort.ALL_NODES : Effort.GENTLE;
      return canRepair(standing) ? () -> repair(standing, effort) : () -> build(first, effort);
    }
    long last = stamps.getUntil();
    return canWiden(standing, last) ? () -> widen(standing, last, ENTITIES_PER_MARK) : null;
  }

  /** The shards do not know which lists a depth-first part had. */
  private boolean canRepair(KeptImage standing) {
    return !standing.isDepthFirst()
        && failures < REPAIRS_BEFORE_REBUILD
        && isKept(standing.shape().getStamp());
  }

  private boolean canWiden(KeptImage standing, long target) {
    return Directory.windowOf(standing.shape(), target) < 0
        && reach.contains(target)
        && standing.shape().getWindowsCount() < WINDOWS_MAX
        && isKept(target)
        && standing.keptStamp().isPresent();
  }

  /** When a partition ends, its holders' calls reach all keepers at once. */
  private void takeOverUnlessOutranked() {
    if (holders.reachEarlierKeeper(base.catalog(), offer())) {
      nextSearch = lane.deadline(TEND_MILLIS);
    } else {
      takeOver();
    }
  }

  private ImageDemand offer() {
    return ImageDemand.newBuilder().setSubject(base.subject).setOrphaned(true).build();
  }

  /** Adopts the fullest image that holders have left, if any. After a cut that may be its own. */
  private boolean takeOver() {
    Orphan orphan = Orphan.find(base, holders);
    nextSearch = lane.deadline(TEND_MILLIS);
    if (orphan == null) {
      return false;
    } else if (image instanceof KeptImage own && own.shape().getImage() == orphan.image()) {
      own.takeBackReturned();
      return !isMostlyLost();
    }
    KeptImage found = new KeptImage(base, holders, orphan.stamp(), orphan.cut(), memory);
    found.takeOver(orphan);
    entities = orphan.cut().entities();
    failures = 0;
    adopt(found);
    LOG.info(
        "Took over {}, on {} of {} holders",
        found,
        found.parts() - found.missingParts(),
        found.parts());
    found.gatherRoster();
    return true;
  }

  RosterMessage roster() {
    return image == null ? RosterMessage.getDefaultInstance() : image.roster().published();
  }

  RosterMessage rosterPage(RosterPage request) {
    if (image == null || image.shape().getImage() != request.getImage()) {
      throw UNAVAILABLE.because("that image is no longer kept here");
    }
    return image.roster().page(request.getPage());
  }

  private void count(ImageDemand demand) {
    // A stand-in's own offers must not keep its image in use.
    idle = demand.getOrphaned() && image != null ? idle : lane.deadline(IDLE_MILLIS);
    if (demand.getServed() + demand.getMissed() > 0) {
      inUseUntil = lane.deadline(WATCH_MILLIS);
    }
    // What an earlier keeper's image still serves is about to be missed.
    long lacking = demand.getMissed() + (image == null ? demand.getServed() : 0);
    served += demand.getServed();
    missed += lacking;
    missedAt.add(demand.getStamp(), demand.getLead() + lacking - demand.getMissed());
    if (demand.getOutside() > 0) {
      earliestMissed = Math.min(earliestMissed, demand.getOutsideStamps().getFrom());
    }
    missedSinceWhole = image == null || image.missingParts() == 0 ? 0 : missedSinceWhole + lacking;
    calls += demand.getCallsList().stream().mapToLong(each -> each).sum();
    if (image != null) {
      image.laggards().note(demand);
    }
    outside += demand.getOutside();
    rounds += demand.getRounds();
    crawls += demand.getCrawls();
  }

  private @Nullable Runnable workFor(ImageDemand demand) {
    KeptImage standing = image;
    boolean awaited = demand.getAwaited();
    Effort effort = awaited ? Effort.FEW_NODES : Effort.GENTLE;
    if (standing == null
        ? awaited || (isBuildEarned() && tooSmallUntil.passed())
        : rebuildAt != 0 || demand.getOutdated() == standing.shape().getImage()) {
      long stamp = awaited ? demand.getStamp() : standing == null ? firstStamp() : rebuildAt;
      if (isKept(stamp)) {
        return () -> build(stamp, effort);
      }
      rebuildAt = 0;
      missedAt.clear();
    }
    if (standing == null) {
      return null;
    } else if (standing.missingParts() > 0
        && (awaited
            || missedSinceWhole >= standing.missingShare() * entities / ENTITIES_PER_MISS)) {
      if (canRepair(standing)) {
        return () -> repair(standing, effort);
      }
      rebuildAt = demand.getStamp();
    }
    if (standing.isDepthFirst()) {
      rebuildAt = standing.hasSlowHolder() ? demand.getStamp() : rebuildAt;
    } else if (standing.hasLaggards()) {
      return standing::moveLaggards;
    } else if (isReorderingEarned(standing)) {
      return () -> reorder(standing);
    }
    return wideningFor(demand, standing);
  }

  /** Where most links join random entities, no order helps, and ids tell the part for free. */
  private boolean isReorderingEarned(KeptImage standing) {
    return crawls >= Math.max(CRAWLS_BEFORE_REORDERING, entities / ENTITIES_PER_MISS)
        && 2 * crawls > rounds
        && nextReordering.passed()
        && standing.parts() > 1
        && standing.missingParts() == 0;
  }

  /** The standing image serves meanwhile, and stays if this fails. Walks then earn another try. */
  private void reorder(KeptImage standing) {
    long beganNanos = lane.nanos();
    Sample.Cut cut = standing.cut().depthFirst(memory.capacity(false));
    KeptImage copy = new KeptImage(base, holders, standing.shape().getStamp(), cut, memory);
    try {
      if (!copy.place()) {
        throw UNAVAILABLE.because("fewer than " + copy.parts() + " nodes have room for a part");
      }
      copy.fillFrom(standing);
      requireWhole(copy);
      adopt(copy);
      LOG.info(
          "Reordered {} depth-first in {} ms, on {} holders",
          copy,
          (lane.nanos() - beganNanos) / 1_000_000,
          copy.parts());
    } catch (Failure failure) {
      copy.release();
      LOG.warn("Reordering {} failed, so deep walks take longer: {}", copy, failure.getMessage());
      nextReordering = lane.deadline(1000 * REVIEW_SECONDS);
    }
    rounds = 0;
    crawls = 0;
  }

  private @Nullable Runnable wideningFor(ImageDemand demand, KeptImage standing) {
    StampWindow wanted = demand.getOutsideStamps();
    // Earlier stamps go first, since later ones keep coming.
    long target =
        wanted.getFrom() < standing.widest().getFrom() && reach.contains(wanted.getFrom())
            ? wanted.getFrom()
            : wanted.getUntil();
    boolean isDue =
        demand.getOutside() > 0
            && outside >= MISSES_TO_WIDEN_MIN
            && outside >= (long) MISSES_PER_SHARD_TO_WIDEN * base.shards().size()
            && canWiden(standing, target);
    return isDue ? () -> widen(standing, target, ENTITIES_PER_MARK) : null;
  }

  /**
   * Without a common fork point it is the earliest, since a roster extends better to later ones.
   */
  private long firstStamp() {
    return 2 * missedAt.lead() < missed
            && earliestMissed < missedAt.stamp()
            && isKept(earliestMissed)
        ? earliestMissed
        : missedAt.stamp();
  }

  private boolean isBuildEarned() {
    return missed >= Math.max(MISSES_BEFORE_SAMPLE, entities / ENTITIES_PER_MISS);
  }

  private boolean isKept(long stamp) {
    return ImagedLayers.keptStamps(base.catalog(), base.subject).test(stamp);
  }

  private void rest(@Nullable Failure failure) {
    working = false;
    problem = failure == null ? "" : String.valueOf(failure.getMessage());
    if (failure == null) {
      rested =
          lane.deadline(
              image == null ? 0 : PAUSE_MILLIS_PER_WINDOW * (image.shape().getWindowsCount() - 1));
    } else {
      LOG.warn(
          "Work on {} failed, so reads take longer: {}",
          ImagedLayers.describe(base.catalog(), base.subject),
          failure.getMessage());
      rested = lane.deadline(RETRY_MILLIS << failures);
      failures = Math.min(failures + 1, RETRY_DOUBLINGS_MAX);
    }
  }

  /** The standing image serves meanwhile, if there is room for both. */
  private void build(long stamp, Effort effort) {
    if (isMostlyLost() && takeOver()) {
      return;
    }
    boolean awaited = effort == Effort.FEW_NODES;
    long beganNanos = lane.nanos();
    // Forks of a time when the layer was small must not take the image from the others.
    boolean mayDoWithout =
        !awaited
            && (image == null
                || (effort == Effort.ALL_NODES && Directory.windowOf(image.shape(), stamp) < 0));
    Sample sample = base.sample(stamp, mayDoWithout ? memory.cacheBytes() : 0);
    if (mayDoWithout && sample.layerBytes() <= memory.cacheBytes()) {
      // Gateways read such a layer into their own caches, which are faster than any holder.
      tooSmallUntil = lane.deadline(1000 * REVIEW_SECONDS);
      tooSmallAt = stamp;
      missed = image == null ? 0 : missed;
      entities = image == null ? sample.layerEntities() : entities;
      return;
    }
    entities = sample.layerEntities();
    if (effort != Effort.GENTLE || image != null || isBuildEarned()) {
      KeptImage built = new KeptImage(base, holders, stamp, cut(sample), memory);
      try {
        placeAndFill(built, effort);
      } catch (Failure failure) {
        built.release();
        throw failure;
      }
      adopt(built);
      LOG.info(
          "Built {} in {} ms: about {} entities in {} KiB, on {} of {} holders",
          built,
          (lane.nanos() - beganNanos) / 1_000_000,
          entities,
          sample.imageBytes() >> 10,
          built.parts() - built.missingParts(),
          built.parts());
      requireWhole(built);
    }
  }

  private Sample.Cut cut(Sample sample) {
    int nodes = (int) Placement.nodes(base.catalog()).count();
    boolean ofEntities = base.subject.getKind() == ImageKind.ENTITIES;
    long parts =
        sample.partsWithin(
            (long) (memory.capacity(false) * (1 - SHRINKAGE_PER_FAILURE * failures)));
    int partsMax = ofEntities ? nodes : Math.min(nodes, PARTS_OF_LINKS_MAX);
    long partsMin = sample.partsWithin(memory.capacity(false));
    if (partsMin > partsMax) {
      throw UNAVAILABLE.because(
          "its %s KiB would need %s holders".formatted(sample.imageBytes() >> 10, partsMin));
    }
    // A walk asks every part, so more parts would not spread its calls.
    long wanted = Math.min(Math.max(parts, ofEntities ? partsForLoad : 1), partsMax / 2);
    return sample.cut((int) Math.max(partsMin, wanted));
  }

  private void placeAndFill(KeptImage built, Effort effort) {
    if (!built.place()) {
      discard();
      if (!built.place()) {
        throw UNAVAILABLE.because("fewer than " + built.parts() + " nodes have room for a part");
      }
    }
    built.fill(effort);
    if (built.missingParts() == built.parts()) {
      throw UNAVAILABLE.because("no part could be filled");
    }
  }

  private void repair(KeptImage standing, Effort effort) {
    if (isMostlyLost() && takeOver()) {
      return;
    }
    standing.place();
    standing.fill(effort);
    if (standing.equals(image)) {
      requireWhole(standing);
      LOG.info("Replaced the lost parts of {}", standing);
    }
  }

  private void requireWhole(KeptImage filled) {
    if (filled.missingParts() > 0) {
      throw UNAVAILABLE.because(filled.missingParts() + " of its parts are missing");
    }
    failures = 0;
  }

  private void widen(KeptImage standing, long target, int entitiesPerMark) {
    outside = 0;
    if (!standing.widen(target, Math.min(MARKS_MAX, entities / entitiesPerMark))) {
      boolean later = target > standing.shape().getStamp();
      reach = reach.intersection(later ? Range.lessThan(target) : Range.greaterThan(target));
    }
  }

  private void adopt(KeptImage built) {
    discard();
    image = built;
    reach = Range.all();
    rebuildAt = 0;
    beginPeriod();
    lane.start(() -> watch(built));
    lane.start(() -> tend(built));
  }

  /**
   * An image that many forks rely on is repaired without waiting for their misses. Not so one of
   * links that is in use, since that takes a scan of the whole layer.
   */
  private void tend(KeptImage built) {
    for (; built.equals(image); lane.sleep(TEND_MILLIS)) {
      if (!working
          && rested.passed()
          && built.missingParts() > 0
          && (base.subject.getKind() == ImageKind.ENTITIES || inUseUntil.passed())
          && servesManyForks(built)) {
        long stamp = built.keptStamp().orElse(0);
        note(
            ImageDemand.newBuilder()
                .setPrepare(StampWindow.newBuilder().setFrom(stamp).setUntil(stamp))
                .build());
      }
    }
  }

  private boolean servesManyForks(KeptImage built) {
    return new ForkPoints(base.catalog()).hasManyWithin(base.subject.getLayer(), built.widest());
  }

  /** Keeps the image until a keeper that ranks higher has a whole one. That ends any repair. */
  private void handOver(KeptImage built) {
    if (!Placement.isUpgraded(base.catalog())) {
      discard();
    } else if (holders.askKeepers(base.catalog(), offer()) instanceof ImageLayout other
        && other.getImage() != built.shape().getImage()
        && Directory.isWhole(other)
        && built.equals(image)) {
      built.abandon();
      image = null;
    }
  }

  private void watch(KeptImage built) {
    for (; built.equals(image); lane.sleep(WATCH_MILLIS)) {
      built.laggards().endPeriod();
      if (!ImagedLayers.isCurrent(base.catalog(), base.subject)
          || (idle.passed() && !servesManyForks(built))) {
        discard();
        return;
      } else if (review.passed()) {
        review(built);
      }
      if (!isFirstKeeper()) {
        handOver(built);
      }
    }
  }

  private void review(KeptImage built) {
    partsForLoad = (int) Math.ceilDiv(calls, REVIEW_SECONDS * CALLS_PER_SECOND_PER_PART);
    // No other stamp would do better for forks that are spread over the windows.
    boolean isOutdated =
        isBuildEarned()
            && Math.max(outside, missedAt.lead()) > served
            && missedAt.stamp() != built.shape().getStamp();
    boolean isOverrun =
        base.subject.getKind() == ImageKind.ENTITIES
            && Math.min(partsForLoad, Placement.nodes(base.catalog()).count() / 2)
                > 2 * built.parts();
    rebuildAt = isOutdated ? missedAt.stamp() : isOverrun ? built.keptStamp().orElse(0) : 0;
    beginPeriod();
  }

  private void beginPeriod() {
    served = 0;
    missed = 0;
    calls = 0;
    outside = 0;
    missedAt.clear();
    review = lane.deadline(1000 * REVIEW_SECONDS);
  }

  private void discard() {
    if (image != null) {
      image.release();
      image = null;
    }
  }
}
