package org.branchgraph.core.transaction.session;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.LaneShares;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.commit.Resolver;
import org.branchgraph.core.transaction.commit.StartQueue;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.usage.Tabs;
import org.branchgraph.core.usage.UsageMeter;

/** The clients' sessions on one lane. */
public final class Sessions {
  private static final long LEASE_CHECK_MILLIS = 5000;

  private final Lane lane;
  private final Clock clock;
  private final Referrals referrals;
  private final TimeChecks timeChecks;
  private final Resolver resolver;
  private final Transactions transactions;
  private final HeapBudget heap;
  private final QueryEngine.Factory queries;
  private final AdmissionControl admission = new AdmissionControl();
  private final StartQueue starts;
  private final Set<Session> open = new LinkedHashSet<>();
  private final Tabs tabs;
  private long drainedNanos;

  public Sessions(
      Lane lane,
      Clock clock,
      Referrals referrals,
      TimeChecks timeChecks,
      Resolver resolver,
      Transactions transactions,
      StartQueue starts,
      HeapBudget heap,
      QueryEngine.Factory queries) {
    this.lane = lane;
    this.clock = clock;
    this.referrals = referrals;
    this.timeChecks = timeChecks;
    this.resolver = resolver;
    this.transactions = transactions;
    this.heap = heap;
    this.queries = queries;
    this.starts = starts;
    tabs =
        new Tabs(
            lane,
            () -> new WallTimes(resolver.catalog().view()).toUnixMillis(clock.now()),
            () -> open.stream().flatMap(Session::tasks));
    lane.every(
        LEASE_CHECK_MILLIS,
        () -> {
          List.copyOf(open).forEach(Session::checkLeases);
          tabs.closePeriod();
        });
  }

  public LaneShares shares() {
    return starts.shares();
  }

  public Tabs tabs() {
    return tabs;
  }

  /** The consumer is called on this lane, first with an empty batch. */
  public Session open(Caller caller, Consumer<ReplyBatch> replies) {
    TimeChecks.Check timeCheck = timeChecks.new Check();
    UsageMeter meter = tabs.of(caller.user());
    Supplier<ClientTransaction> begin =
        () ->
            new ClientTransaction(
                transactions,
                resolver.views(),
                admission.of(caller.user()),
                starts.shares(),
                heap,
                queries,
                caller,
                meter,
                timeCheck,
                lane.nanos());
    Session session =
        new Session(
            lane,
            clock,
            admission.of(caller.user()),
            starts,
            referrals,
            resolver,
            caller,
            meter,
            begin,
            replies,
            open::remove);
    open.add(session);
    session.greet();
    return session;
  }

  /** The branch is 0 if none matters. */
  public Surroundings surroundings(int branch) {
    return referrals.surroundings(branch);
  }

  public List<String> answering() {
    return referrals.answering();
  }

  /** Tells clients to begin their next transactions elsewhere. */
  public void drain() {
    referrals.drain();
    drainedNanos = lane.nanos();
    open.forEach(Session::greet);
  }

  /** Whether no client has a transaction open or a request in flight. */
  public boolean isIdle() {
    return admission.isIdle() && starts.isEmpty() && open.stream().allMatch(Session::isIdle);
  }

  /** Whether a client still has a transaction open that began before {@link #drain}. */
  public boolean hasEarlierTransactions() {
    return open.stream().anyMatch(session -> session.hasOpenFrom(drainedNanos));
  }

  /** While this holds, and until the lane has had enough of them, it asks for transactions. */
  public void askForWorkWhile(BooleanSupplier cold) {
    referrals.askForWorkWhile(cold);
  }
}
