package org.branchgraph.server.bolt;

import com.google.common.base.Ticker;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Request;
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
import org.jspecify.annotations.Nullable;

/** A node that refuses the requests for which a script has a problem, and serves the others. */
final class ScriptedFrontend implements Frontend, Frontend.Stream {
  private final Lanes lanes = new Lanes(1, 1);
  private final DriverSearches searches = new DriverSearches(Ticker.systemTicker());
  private final Function<Request, @Nullable Problem> script;
  private Consumer<ReplyBatch> replies = _ -> {};

  ScriptedFrontend(Function<Request, @Nullable Problem> script) throws IOException {
    this.script = script;
    lanes.start();
  }

  void stop() {
    lanes.close();
  }

  /** On a new connection. */
  BoltTransaction begin(Begin.Builder begin) {
    return new BoltTransaction(
        terms(begin),
        new LaneSession(this, "", () -> {}),
        routing(searches),
        new HeapBudget(1 << 30));
  }

  static Terms terms(Begin.Builder begin) {
    return new Terms(
        "main",
        BranchInfo.getDefaultInstance(),
        new Bookmarks(Map.of()),
        begin.build(),
        true,
        Optional.empty());
  }

  static Routing routing(DriverSearches searches) {
    return new Routing(Address.parse("127.0.0.1:7400"), InetAddress.getLoopbackAddress(), searches);
  }

  @Override
  public void receive(Requests requests, Runnable started) {
    Request request = requests.getRequests(0);
    ReplyDraft page = new ReplyDraft(request.getId());
    page.more().getQueryBuilder().addColumns("level");
    Problem problem = script.apply(request);
    ReplyBatch batch = new ReplyBatch();
    batch.add(problem == null ? page : ReplyDraft.of(request.getId(), problem));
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
  public Frontend.Stream open(String token, Consumer<ReplyBatch> replies, Consumer<Failure> ended) {
    this.replies = replies;
    return this;
  }

  @Override
  public Surroundings surroundings(int branch) {
    return new Surroundings(false, false, List.of(), List.of(), Fallbacks.Cut.NONE);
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
