package org.branchgraph.server.bolt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Query;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Requests;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.branchgraph.core.transaction.session.Session;
import org.branchgraph.core.transaction.session.Surroundings;
import org.branchgraph.core.transaction.snapshot.Fallbacks;
import org.branchgraph.server.Address;
import org.branchgraph.server.lane.Lanes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a driver gets when its snapshot expires, as when a sweep outruns it. */
class ExpiryTest {
  private final Lanes lanes = new Lanes(1, 1);
  private final AtomicInteger expiries = new AtomicInteger(1);

  ExpiryTest() throws IOException {}

  @AfterEach
  void stop() {
    lanes.close();
  }

  @Test
  void aTransactionGetsAnErrorThatDriversRepeat() {
    BoltTransaction transaction = begin(0);
    assertThat(assertThrows(BoltFailure.class, () -> transaction.run(Query.newBuilder())).code)
        .startsWith("Neo.TransientError.");
  }

  @Test
  void aReadOfThePastGetsAFinalOne() {
    BoltTransaction transaction = begin(7);
    assertThat(assertThrows(BoltFailure.class, () -> transaction.runAlone(Query.newBuilder())).code)
        .startsWith("Neo.ClientError.");
  }

  @Test
  void theNodeRepeatsALoneQueryThreeTimes() throws IOException {
    expiries.set(3);
    assertThat(begin(0).runAlone(Query.newBuilder()).columns).containsExactly("level");
  }

  @Test
  void butNotFour() {
    expiries.set(4);
    BoltTransaction transaction = begin(0);
    assertThrows(BoltFailure.class, () -> transaction.runAlone(Query.newBuilder()));
  }

  private BoltTransaction begin(long at) {
    lanes.start();
    Begin begin = Begin.newBuilder().setStrong(true).setAt(at).build();
    var terms =
        new Terms(
            "main",
            BranchInfo.getDefaultInstance(),
            new Bookmarks(Map.of()),
            begin,
            true,
            Optional.empty());
    return new BoltTransaction(
        terms,
        new LaneSession(new Expiring(), "", () -> {}),
        new Routing(
            Address.parse("127.0.0.1:7400"),
            InetAddress.getLoopbackAddress(),
            new DriverSearches()),
        new HeapBudget(1 << 30));
  }

  /** A node whose first queries expire. */
  private final class Expiring implements Frontend, Frontend.Stream {
    private Consumer<ReplyBatch> replies = _ -> {};

    @Override
    public void receive(Requests requests, Runnable started) {
      long id = requests.getRequests(0).getId();
      ReplyDraft page = new ReplyDraft(id);
      page.more().getQueryBuilder().addColumns("level");
      Problem expired = Problem.newBuilder().setCode(ErrorCode.EXPIRED).build();
      ReplyBatch batch = new ReplyBatch();
      batch.add(expiries.getAndDecrement() > 0 ? ReplyDraft.of(id, expired) : page);
      batch.finish(1, Replies.getDefaultInstance());
      replies.accept(batch);
    }

    @Override
    public void receive(byte[] frame, Runnable started) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Lane lane() {
      return lanes.all().getFirst();
    }

    @Override
    public Collection<MethodDescriptor<?, ?>> methods() {
      return List.of();
    }

    @Override
    public Caller authenticate(String token, Deadline deadline) {
      return Caller.SYSTEM;
    }

    @Override
    public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request, Deadline limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Frontend.Stream open(
        String token, Consumer<ReplyBatch> replies, Consumer<Failure> ended) {
      this.replies = replies;
      return this;
    }

    @Override
    public Surroundings surroundings(int branch) {
      return new Surroundings(false, false, List.of(), List.of(), Fallbacks.Cut.NONE, 0);
    }

    @Override
    public List<String> answering() {
      return List.of();
    }

    @Override
    public void meterWith(Session.Meter meter) {}

    @Override
    public void renew() {}

    @Override
    public void close() {}
  }
}
