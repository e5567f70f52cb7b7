package org.branchgraph.sim.client;

import static org.branchgraph.api.ErrorCode.CONFLICT;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.sim.world.World;

/** A client's handle on a branch. */
public final class SimBranch {
  private static final long PERSISTENCE_MILLIS = 60_000;

  private final SimClient client;
  private final BranchInfo info;

  SimBranch(SimClient client, BranchInfo info) {
    this.client = client;
    this.info = info;
  }

  public BranchInfo info() {
    return info;
  }

  public int id() {
    return info.getId();
  }

  public String name() {
    return info.getName();
  }

  public SimTransaction strong() {
    return begin(Begin.newBuilder().setStrong(true));
  }

  public SimTransaction weak() {
    return begin(Begin.newBuilder());
  }

  public SimTransaction weakAfter(long stamp) {
    return begin(Begin.newBuilder().setAfter(stamp));
  }

  public SimTransaction at(long stamp) {
    return begin(Begin.newBuilder().setAt(stamp));
  }

  public SimTransaction begin(Begin.Builder begin) {
    if (client.hasStampsOnDemand() && begin.getStrong() && !begin.getSteady()) {
      begin.setStampOnDemand(true);
    }
    return new SimTransaction(client, begin.setBranch(id()).setGeneration(info.getGeneration()));
  }

  /** Commits the body in a strong transaction, through conflicts and faults; returns the stamp. */
  public long write(Consumer<SimTransaction> body) {
    World world = client.world();
    long limit = world.millis() + PERSISTENCE_MILLIS;
    for (int retries = 0; ; retries++) {
      SimTransaction tx = begin(Begin.newBuilder().setStrong(true).setRetries(retries));
      try {
        body.accept(tx);
        return tx.commit();
      } catch (ClientError error) {
        tx.rollback();
        long stamp = error.code() == OUTCOME_UNKNOWN ? resolveBy(tx, limit) : 0;
        if (stamp != 0) {
          return stamp;
        }
        boolean passing = List.of(CONFLICT, UNAVAILABLE, OUTCOME_UNKNOWN).contains(error.code());
        if (!passing || world.millis() > limit) {
          throw error;
        }
        world.sleep(1 + client.random().nextLong(2L << Math.min(retries, 6)));
      }
    }
  }

  /** Resolving needs a majority, which faults may deny for longer than one timeout. */
  private long resolveBy(SimTransaction tx, long limit) {
    while (true) {
      try {
        return tx.resolve();
      } catch (ClientError error) {
        if (error.code() != OUTCOME_UNKNOWN || client.world().millis() > limit) {
          throw error;
        }
      }
    }
  }

  /** As {@link #write}, but returns what the body found. */
  public <T> T read(Function<SimTransaction, T> body) {
    List<T> results = new ArrayList<>();
    write(tx -> results.add(body.apply(tx)));
    return results.getLast();
  }

  /** A stamp that holds every commit acknowledged before this call. */
  public long latestStamp() {

    SnapshotsRequest request = SnapshotsRequest.newBuilder().addBranches(name()).build();
    return client
        .call(CompareGrpc.getSnapshotsMethod(), request)
        .getSnapshots(0)
        .getSnapshot()
        .getStamp();
  }

  public SimBranch fork(String name) {
    return forkAt(name, 0);
  }

  public SimBranch forkAt(String name, long stamp) {
    return forkMany(List.of(name), stamp).getFirst();
  }

  /** Of a mirror, whose stamp may be ahead of the clock. */
  public SimBranch forkWithLeap(String name) {
    ForkRequest.Builder request = forkRequest().addNames(name).setAllowClockLeap(true);
    request.setRequestId(client.random().nextLong());
    return new SimBranch(
        client, client.call(BranchesGrpc.getForkMethod(), request.build()).getBranches(0));
  }

  /** The start of a request to fork this branch. */
  public ForkRequest.Builder forkRequest() {
    return ForkRequest.newBuilder().setParent(id()).setParentGeneration(info.getGeneration());
  }

  /** All at one stamp, which is 0 for now. */
  public List<SimBranch> forkMany(List<String> names, long stamp) {
    ForkRequest request =
        forkRequest()
            .addAllNames(names)
            .setAt(stamp)
            .setRequestId(client.random().nextLong())
            .build();
    return client.call(BranchesGrpc.getForkMethod(), request).getBranchesList().stream()
        .map(fork -> new SimBranch(client, fork))
        .toList();
  }

  @Override
  public String toString() {
    return name();
  }
}
