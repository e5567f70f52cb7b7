package org.branchgraph.pump;

import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.branchgraph.api.AddRowsRequest;
import org.branchgraph.api.BeginLoadRequest;
import org.branchgraph.api.EndLoadRequest;
import org.branchgraph.api.LoadName;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.LoadsGrpc;

/**
 * One load of an empty branch by files, which appears at one stamp or not at all. Any number of
 * processes may take part under the same job, and each step may be repeated.
 */
public final class BulkLoad {
  private final Remote cluster;
  private final LoadName name;

  public BulkLoad(Remote cluster, String branch, String job) {
    this.cluster = new PatientRemote(cluster);
    name = LoadName.newBuilder().setBranch(branch).setJob(job).build();
  }

  /** Returns OPEN, UNSUPPORTED, or how the load has ended. */
  public LoadState begin(String message) {
    return await(
        LoadsGrpc.getBeginLoadMethod(),
        BeginLoadRequest.newBuilder().setName(name).setMessage(message).build());
  }

  /** As {@link #begin}, but starts over if the job was undone. Only for a sole sender. */
  public LoadState beginAnew(String message) {
    var request = BeginLoadRequest.newBuilder().setName(name).setMessage(message).setAnew(true);
    cluster.call(LoadsGrpc.getBeginLoadMethod(), request.build());
    return begin(message);
  }

  /**
   * Returns OPEN if all rows are stored, and else how the load has ended.
   *
   * @param progress is told the bytes of each call
   */
  public LoadState send(LoadSpool rows, Workers workers, LongConsumer progress) {
    var ended = new AtomicBoolean();
    workers.forEach(
        rows.runs(),
        run -> {
          if (!ended.get()) {
            var request = AddRowsRequest.newBuilder().setName(name).setRows(run.get()).build();
            LoadState state = cluster.call(LoadsGrpc.getAddRowsMethod(), request);
            ended.compareAndSet(false, state.getPhase() != Phase.OPEN);
            progress.accept(request.getRows().size());
          }
        });
    return ended.get() ? begin("") : LoadState.newBuilder().setPhase(Phase.OPEN).build();
  }

  /** Call it once all have sent their rows, with the sums of their counts. Returns the ending. */
  public LoadState commit(long entities, long links) {
    return end(EndLoadRequest.newBuilder().setEntities(entities).setLinks(links));
  }

  /** Returns the ending, which may be a commit after all. */
  public LoadState undo() {
    return end(EndLoadRequest.newBuilder().setUndo(true));
  }

  private LoadState end(EndLoadRequest.Builder request) {
    return await(LoadsGrpc.getEndLoadMethod(), request.setName(name).build());
  }

  /** A node waits a while before it answers that the load is between two phases. */
  private <Q> LoadState await(MethodDescriptor<Q, LoadState> method, Q request) {
    List<Phase> passing = List.of(Phase.OPENING, Phase.CHECKING, Phase.COMMITTING, Phase.UNDOING);
    while (true) {
      LoadState state = cluster.call(method, request);
      if (!passing.contains(state.getPhase())) {
        return state;
      }
    }
  }
}
