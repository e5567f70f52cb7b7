package org.branchgraph.core.cluster.hosting;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.BusiestBranch;
import org.branchgraph.core.cluster.Offer;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.cluster.placement.SplitPoints;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Load;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.route.OfferedLoad;
import org.branchgraph.core.shard.state.Refounding;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** The shards' replicas on one lane, and how busy and large they are. */
public final class ShardSite implements Site {
  private static final long SAMPLE_NANOS = 900_000_000;

  /** The store is asked so seldom for the size of a replica that leads no commits. */
  private static final long SIZE_NANOS = 10_000_000_000L;

  private static final double SMOOTHING_SECONDS = 4;

  /** Of {@code split_load}. A fork's clients may be spread over many lanes. */
  private static final double REPORTED_OFFER_MIN = 0.1;

  /** One replica's rates, sampled when a report asks for them. */
  private static final class Meter {
    long nanos;
    long commits;
    long reads;
    double commitRate;
    double readRate;
    int samples;
    boolean led;
    long rangeEnd;
    long bytes;
    long sizedNanos;
  }

  private final Rpc rpc;
  private final Replicas replicas;
  private final OfferedLoad offered;
  private final Store store;
  private final Clock clock;
  private final Map<Integer, Meter> meters = new HashMap<>();

  public ShardSite(Rpc rpc, Replicas replicas, OfferedLoad offered, Store store, Clock clock) {
    this.offered = offered;
    this.rpc = rpc;
    this.replicas = replicas;
    this.store = store;
    this.clock = clock;
  }

  @Override
  public Rpc rpc() {
    return rpc;
  }

  @Override
  public void open(int group, Function<StateMachine, ReplicatedLog> opener) {
    replicas.open(group, opener::apply);
    meter(group).nanos = lane().nanos();
  }

  @Override
  public ReplicatedLog log(int group) {
    return replicas.get(group).log();
  }

  @Override
  public StateMachine machine(int group) {
    return replicas.get(group);
  }

  @Override
  public void handOver(int group, Member successor) {
    replicas.get(group).handOver(successor);
  }

  @Override
  public void refound(Shard group) {
    Refounding.prepare(store, group);
  }

  @Override
  public void forget(int group) {
    replicas.forget(group);
    meters.remove(group);
  }

  @Override
  public List<Integer> led() {
    return replicas.all().stream().filter(Replica::isLeader).map(Replica::id).toList();
  }

  @Override
  public long requests(int group) {
    Load load = replicas.get(group).load();
    return load.commits() + load.reads();
  }

  @Override
  public @Nullable Shard range(int group) {
    Replica replica = replicas.get(group);
    return replica.hasState() ? replica.shard() : null;
  }

  @Override
  public List<ReplicaReport.Builder> report(Rules rules) {
    return replicas.all().stream().map(replica -> report(replica, rules)).toList();
  }

  @Override
  public List<Offer> offers(Rules rules) {
    List<Offer> offers = new ArrayList<>();
    offered
        .ratesAbove(lane().nanos(), REPORTED_OFFER_MIN * rules.getSplitLoad())
        .forEach(
            (branch, rate) ->
                offers.add(
                    Offer.newBuilder()
                        .setBranch(branch)
                        .setTransactionsPerSecond(rate.floatValue())
                        .build()));
    return offers;
  }

  private ReplicaReport.Builder report(Replica replica, Rules rules) {
    ReplicaReport.Builder report = ReplicaReport.newBuilder().setGroup(replica.id());
    if (!replica.hasState()) {
      return report.setErased(replica.log().isStopped());
    }
    ReplicaStatus status = replica.status(0);
    Meter meter = sample(replica, rules);
    report
        .setServing(replica.isLeader() || !status.getLeader().isEmpty())
        .setLagMillis(Math.max(0, clock.now() - replica.state().closed()) / Stamps.MILLISECOND)
        .setBytes(meter.bytes)
        .setCommitsPerSecond((float) meter.commitRate)
        .setReadsPerSecond((float) meter.readRate);
    if (replica.isLeader()) {
      report.setTerm(status.getTerm()).addAllLagging(replica.log().lagging());
      report.setEra(replica.era()).setEraStart(replica.eraStart());
      report.setInherited(replica.inherited()).setInheritedEra(replica.inheritedEra());
      report.setLastCommit(replica.lastCommit());
      long undecided = clock.now() - replica.state().prepares.below(0);
      report.setUndecidedMillis(Math.max(0, undecided) / Stamps.MILLISECOND);
      double timesSplitLoad = (meter.commitRate + meter.readRate) / rules.getSplitLoad();
      if (timesSplitLoad > 0.5) {
        long[] samples = replica.load().recentPositions();
        long cut = SplitPoints.byLoad(replica.shard(), samples, timesSplitLoad);
        report
            .setLoadSplit(cut)
            .setLoadAboveSplit(SplitPoints.shareAbove(replica.shard(), samples, cut));
        BusiestBranch busiest = SplitPoints.busiestBranch(replica.shard(), samples);
        if (busiest.getShare() * timesSplitLoad > 0.5) {
          report.setBusiestBranch(busiest);
        }
      }
      if (meter.bytes > rules.getSplitBytes()) {
        report.setSizeSplit(SplitPoints.bySize(replica.shard(), this::bytes));
      }
    }
    return report;
  }

  private Meter sample(Replica replica, Rules rules) {
    Meter meter = meter(replica.id());
    long elapsed = lane().nanos() - meter.nanos;
    if (replica.load().commits() != meter.commits
        || meter.rangeEnd != replica.shard().getTo()
        || lane().nanos() - meter.sizedNanos >= SIZE_NANOS) {
      meter.bytes = bytes(replica.shard().getFrom(), replica.shard().getTo());
      meter.sizedNanos = lane().nanos();
    }
    if (elapsed >= SAMPLE_NANOS) {
      double seconds = elapsed / 1e9;
      // After a handover, a split or a leap of the load, the past is not worth averaging in.
      boolean leapt =
          (replica.load().commits() - meter.commits) / seconds
              > Math.max(2 * meter.commitRate, rules.getSplitLoad());
      boolean same =
          !leapt && meter.led == replica.isLeader() && meter.rangeEnd == replica.shard().getTo();
      meter.samples = same ? meter.samples + 1 : 1;
      meter.led = replica.isLeader();
      meter.rangeEnd = replica.shard().getTo();
      double weight = meter.samples > 2 ? Math.min(1, seconds / SMOOTHING_SECONDS) : 1;
      Load load = replica.load();
      meter.commitRate += weight * ((load.commits() - meter.commits) / seconds - meter.commitRate);
      meter.readRate += weight * ((load.reads() - meter.reads) / seconds - meter.readRate);
      meter.commits = load.commits();
      meter.reads = load.reads();
      meter.nanos += elapsed;
    }
    return meter;
  }

  private Meter meter(int group) {
    return meters.computeIfAbsent(group, unused -> new Meter());
  }

  private long bytes(long from, long to) {
    return KeyRange.ofRecords(from, to).stream().mapToLong(store::approximateBytes).sum();
  }
}
