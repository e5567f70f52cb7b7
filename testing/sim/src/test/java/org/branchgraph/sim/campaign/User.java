package org.branchgraph.sim.campaign;

import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.branchgraph.api.Begin;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.sim.campaign.Recorded.Level;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client of a campaign, about to do one piece of work on one branch. */
record User(
    World world,
    History history,
    int number,
    SimClient client,
    SimBranch branch,
    long retentionMillis,
    Predicate<SimBranch> mayBeDeleted) {
  private static final Logger LOG = LoggerFactory.getLogger(User.class);
  private static final long CLOCK_ERROR_MILLIS = 1000;

  /** Now and then it claims to be a retry, which makes it queue for what it reads. */
  Recorded strong() {
    if (world.chance(0.3)) {
      return steady();
    }
    int retries = world.chance(0.2) ? 1 + world.random().nextInt(3) : 0;
    return record(
        Level.STRONG, branch.begin(Begin.newBuilder().setStrong(true).setRetries(retries)));
  }

  Recorded steady() {
    return record(Level.STEADY, branch.begin(Begin.newBuilder().setStrong(true).setSteady(true)));
  }

  Recorded weak() {
    return record(Level.WEAK, branch.weak());
  }

  /**
   * It names a stamp from the future, which must not take its shards' stamps ahead of the others'.
   */
  Recorded weakAhead() {
    long ahead = client.now() + world.random().nextLong(Stamps.SECOND);
    return record(Level.WEAK, branch.begin(Begin.newBuilder().setOwnLast(ahead)));
  }

  Recorded either() {
    return world.chance(0.5) ? strong() : weak();
  }

  Recorded at(long stamp) {
    return record(Level.PAST, branch.at(stamp));
  }

  /** Leaves time for other users and for faults, in the middle of a transaction. */
  void hesitate() {
    if (world.chance(0.3)) {
      world.sleep(world.random().nextLong(world.chance(0.05) ? 3000 : 30));
    }
  }

  /** Does the work, which may end with an error that a fault or another user can cause. */
  void tolerating(Runnable work) {
    try {
      work.run();
    } catch (ClientError error) {
      LOG.debug("User {} on {}: {}", number, branch, error.getMessage());
      boolean excused =
          switch (error.code()) {
            case CONFLICT, UNAVAILABLE, OUTCOME_UNKNOWN -> true;
            case NOT_FOUND, EXPIRED -> mayBeDeleted.test(branch);
            default -> false;
          };
      if (!excused) {
        throw error;
      }
    }
  }

  /** Works with the stamp of one of the branch's latest commits, which may be past retention. */
  void withPastStamp(LongConsumer work) {
    Recorded commit =
        history.transactions.reversed().stream()
            .filter(tx -> tx.branch.id() == branch.id() && tx.wrote())
            .skip(world.random().nextInt(world.chance(0.5) ? 5 : 100))
            .findFirst()
            .orElse(null);
    if (commit != null) {
      unlessExpired(commit.beganMillis, () -> work.accept(commit.stamp));
    }
  }

  /** Does work on a stamp from that time or later. */
  void unlessExpired(long sinceMillis, Runnable work) {
    try {
      work.run();
    } catch (ClientError error) {
      if (error.code() != ErrorCode.EXPIRED || isWithinRetention(sinceMillis)) {
        throw error;
      }
    }
  }

  boolean isWithinRetention(long sinceMillis) {
    return world.millis() - sinceMillis < retentionMillis - CLOCK_ERROR_MILLIS;
  }

  private Recorded record(Level level, SimTransaction tx) {
    Recorded recorded = new Recorded(world, number, branch, level, tx);
    history.transactions.add(recorded);
    return recorded;
  }
}
