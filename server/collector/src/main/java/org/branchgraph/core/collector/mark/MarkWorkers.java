package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;
import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;

/** Calls the nodes that hold a mark's shares, by one revision of its plan. */
public record MarkWorkers(Rpc rpc, MarkPlan plan) {
  /** A worker that is silent for longer is taken for lost. */
  private static final long ANSWER_MILLIS = 5000;

  /**
   * Those of the ids whose entities, as that layer knows them, nothing reaches. The plan must be
   * one under which the trace has ended.
   */
  public List<String> unmarked(int layer, List<String> ids) {
    SortedMap<Integer, Sightings.Builder> questions = new TreeMap<>();
    for (String id : ids) {
      long entity = Fingerprints.of(id);
      questions
          .computeIfAbsent(
              Fingerprints.worker(entity, plan.getWorkersCount()),
              worker -> Sightings.newBuilder().setMark(share(worker)))
          .addLayers(layer)
          .addEntities(entity);
    }
    List<Promise<Sightings>> answers = new ArrayList<>();
    questions.forEach(
        (worker, asked) -> answers.add(call(worker, MarkCalls.UNMARKED, asked.build())));
    LongSet unmarked = new LongOpenHashSet();
    Promise.awaitAll(answers).forEach(answer -> unmarked.addAll(answer.getEntitiesList()));
    return ids.stream().filter(id -> unmarked.contains(Fingerprints.of(id))).toList();
  }

  ShareId share(int worker) {
    return ShareId.newBuilder()
        .setId(plan.getId())
        .setRevision(plan.getRevision())
        .setWorker(worker)
        .build();
  }

  <Q extends MessageLite, R extends MessageLite> List<Promise<R>> callAll(
      Method<Q, R> method, Function<ShareId, Q> request) {
    return IntStream.range(0, plan.getWorkersCount())
        .mapToObj(worker -> call(worker, method, request.apply(share(worker))))
        .toList();
  }

  <Q extends MessageLite, R extends MessageLite> Promise<R> call(
      int worker, Method<Q, R> method, Q request) {
    Deadline deadline =
        rpc.lane().deadline(plan.getWorkersCount() > 1 ? ANSWER_MILLIS : TIMEOUT_MILLIS);
    return rpc.call(plan.getWorkers(worker), CONTROL_SLOT, method, request, deadline);
  }
}
