package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.branchgraph.api.AddRowsRequest;
import org.branchgraph.api.BeginLoadRequest;
import org.branchgraph.api.EndLoadRequest;
import org.branchgraph.api.LoadName;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.LoadsGrpc;

/**
 * One load of an empty branch by files, which appears at one stamp or not at all. Any number of
 * processes may take part under the same job, and each step may be repeated. Once it has learned an
 * attempt's stamp, it takes no other attempt's answer for its own.
 */
public final class BulkLoad {
  /** For calls that the load's lease makes up for if they fail. */
  private static final Duration BRIEFLY = Duration.ofSeconds(30);

  private final Remote cluster;
  private final Remote impatient;
  private volatile LoadName name;

  public BulkLoad(Remote cluster, String branch, String job) {
    this.cluster = PatientRemote.of(cluster);
    impatient =
        new Remote() {
          @Override
          public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            return cluster.call(method, request, BRIEFLY);
          }
        };
    name = LoadName.newBuilder().setBranch(branch).setJob(job).build();
  }

  /** Returns OPEN, UNSUPPORTED, or how the load has ended. */
  public LoadState begin(String message) {
    var request = BeginLoadRequest.newBuilder().setName(name).setMessage(message);
    LoadState state = await(cluster, LoadsGrpc.getBeginLoadMethod(), request.build());
    follow(state.getStamp());
    return state;
  }

  /** As {@link #begin}, for the attempt that has this stamp. It never begins another. */
  public LoadState rejoin(long stamp) {
    follow(stamp);
    return begin("");
  }

  /** As {@link #begin}, but starts over if the job has ended. Only for a sole sender. */
  public LoadState beginAnew(String message) {
    return beginAnew(BeginLoadRequest.newBuilder().setMessage(message));
  }

  LoadState beginAnew(BeginLoadRequest.Builder request) {
    follow(0);
    cluster.call(LoadsGrpc.getBeginLoadMethod(), request.setName(name).setAnew(true).build());
    return begin(request.getMessage());
  }

  private void follow(long stamp) {
    name = name.toBuilder().setStamp(stamp).build();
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
              stored = !stopped.get() && add(cluster, run).getPhase() == Phase.OPEN;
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

  /** Renews the load's lease. */
  public void keepOpen() {
    add(impatient, ByteString.EMPTY);
  }

  private LoadState add(Remote via, ByteString rows) {
    var request = AddRowsRequest.newBuilder().setName(name).setRows(rows);
    return ofOwnAttempt(via.call(LoadsGrpc.getAddRowsMethod(), request.build()));
  }

  /** Call it once all have sent their rows, with the sums of their counts. Returns the ending. */
  public LoadState commit(long entities, long links) {
    return end(cluster, EndLoadRequest.newBuilder().setEntities(entities).setLinks(links));
  }

  /** Returns the ending, which may be a commit after all. */
  public LoadState undo() {
    return end(cluster, EndLoadRequest.newBuilder().setUndo(true));
  }

  /** The same for a sender that has waited for the cluster already. */
  LoadState undoPromptly() {
    return end(impatient, EndLoadRequest.newBuilder().setUndo(true));
  }

  private LoadState end(Remote via, EndLoadRequest.Builder request) {
    return await(via, LoadsGrpc.getEndLoadMethod(), request.setName(name).build());
  }

  /** A node of 0.6.0 answers for the job's last attempt, whichever is named. */
  private LoadState ofOwnAttempt(LoadState state) {
    long stamp = name.getStamp();
    if (stamp == 0 || stamp == state.getStamp()) {
      return state;
    }
    var refusal = LoadRefusal.newBuilder().setMessage("it was given up for another load");
    return LoadState.newBuilder()
        .setPhase(Phase.UNDONE)
        .setStamp(stamp)
        .setRefusal(refusal.setInterrupted(true).setGivenUp(true))
        .build();
  }

  /** A node waits a while before it answers that the load is between two phases. */
  private <Q> LoadState await(Remote via, MethodDescriptor<Q, LoadState> method, Q request) {
    List<Phase> passing = List.of(Phase.OPENING, Phase.CHECKING, Phase.COMMITTING, Phase.UNDOING);
    while (true) {
      LoadState state = ofOwnAttempt(via.call(method, request));
      if (!passing.contains(state.getPhase())) {
        return state;
      }
    }
  }
}
