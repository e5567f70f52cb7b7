package org.branchgraph.core.query.push;

import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.transaction.Gateway;
import java.util.HashMap;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import java.util.Map;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.shard.Replicas;
import java.util.function.Supplier;
import java.util.concurrent.TimeUnit;
import org.branchgraph.core.compare.Delta;

/** Runs other nodes' fragments on one lane's share of the entities. */
public final class FragmentService {
  static final Method<FragmentRequest, FragmentReply> RUN =
      new Method<>("query.fragment", FragmentRequest.parser(), FragmentReply.parser());

  static final FragmentReply DECLINED =
      FragmentReply.newBuilder().setOutcome(FragmentReply.Outcome.DECLINED).build();

  private static final FragmentReply WORKING =
      FragmentReply.newBuilder().setOutcome(FragmentReply.Outcome.WORKING).build();

  /** Well within a caller's patience for one try. */
  private static final long WAIT_MILLIS = 250;

  private static final long UNUSED_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final Lane lane;
  private final HeapBudget heap;
  private final TableCache cache;
  private final LastWrites lastWrites;
  private final Workers workers;
  private final Tables tables;
  private final Map<FragmentRequest, Job> jobs = new HashMap<>();
  private boolean tidies;

  private FragmentService(Gateway gateway, Replicas replicas, TableCache cache) {
    this.cache = cache;
    lane = gateway.lane();
    heap = gateway.heap();
    lastWrites = new LastWrites(replicas);
    workers = new Workers(lane, replicas);
    ViewScanner scanner =
        new ViewScanner(
            gateway.reader(),
            (spec, span, deadline) -> Delta.read(gateway, spec, span, deadline),
            gateway.catalog());
    tables = new Tables(cache, scanner, workers);
  }

  public static void serve(Gateway gateway, Replicas replicas, TableCache cache) {
    FragmentService service = new FragmentService(gateway, replicas, cache);
    gateway.rpc().serve(RUN, (_, request) -> service.poll(request));
    gateway.rpc().serve(LastWrites.ASK, service::lastWrite);
  }

  private LastWriteReply lastWrite(int shard, LastWriteRequest request) {
    startTidying();
    return lastWrites.answer(shard, request);
  }

  private FragmentReply poll(FragmentRequest request) {
    startTidying();
    Job job = jobs.get(request) instanceof Job known ? known : start(request);
    job.noteAsked();
    if (!job.reply.endsBy(lane.deadline(WAIT_MILLIS))) {
      // The caller may not come back for the answer.
      job.reply.onDone(_ -> lane.schedule(4 * WAIT_MILLIS, () -> jobs.remove(request, job)));
      return WORKING;
    }
    jobs.remove(request, job);
    return job.reply.failure() == null ? job.reply.await() : DECLINED;
  }

  private Job start(FragmentRequest request) {
    Job job = new Job(lane, heap);
    jobs.put(request, job);
    job.reply.follow(lane.spawn(() -> run(request, job)));
    return job;
  }

  private FragmentReply run(FragmentRequest request, Job job) {
    Fragment fragment = FragmentCodec.fragment(request.getFragment(), job.meter);
    HashRange range = new HashRange(request.getTableFrom(), request.getTo());
    Tables.Patched source = tables.ofShards(request.getView(), range, fragment.props(), job.deadline);
    return evaluate(() -> new TableScan(request, fragment, source, job).answer());
  }

  private FragmentReply evaluate(Supplier<FragmentReply> work) {
    return workers.compute(
        () -> {
          try {
            return work.get();
          } catch (QueryError error) {
            return DECLINED;
          }
        });
  }

  /** A node that is never asked has no timer for this. */
  private void startTidying() {
    if (!tidies) {
      tidies = true;
      lane.every(
          UNUSED_MILLIS,
          () -> {
            lastWrites.forgetUnused();
            cache.forgetUnusedSince(lane.nanos() - TimeUnit.MILLISECONDS.toNanos(UNUSED_MILLIS));
          });
    }
  }
}
