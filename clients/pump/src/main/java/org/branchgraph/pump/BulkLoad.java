package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.Collections;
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
    LoadState state = send(rows, 0, workers, progress);
    for (int slice = 1; slice < rows.slices() && state.getPhase() == Phase.OPEN; slice++) {
      state = send(rows, slice, workers, progress);
    }
    return state;
  }

  /** The same for one of the {@linkplain LoadSpool#slices slices}. */
  public LoadState send(LoadSpool rows, int slice, Workers workers, LongConsumer progress) {
    var stopped = new AtomicBoolean();
    workers.forEach(
        Collections.nCopies(workers.count(), rows.new Runs(slice)),
        runs -> {
          for (ByteString run = runs.take(); !run.isEmpty(); run = runs.take()) {
            boolean stored = false;
            try {
              stored = !stopped.get() && add(run).getPhase() == Phase.OPEN;
            } finally {
              stopped.compareAndSet(false, !stored);
            }
            if (!stored) {
              return;
            }
            progress.accept(run.size());
          }
        });
    return stopped.get() ? begin("") : LoadState.newBuilder().setPhase(Phase.OPEN).build();
  }

  /** A load that hears nothing for 30 minutes is undone. */
  public void keepOpen() {
    add(ByteString.EMPTY);
  }

  private LoadState add(ByteString rows) {
    return cluster.call(
        LoadsGrpc.getAddRowsMethod(),
        AddRowsRequest.newBuilder().setName(name).setRows(rows).build());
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
