package org.branchgraph.core.sync.carry;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.Carried;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.CutChunk;
import org.branchgraph.api.FetchChunksRequest;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.sync.lineage.Runs;

/** Serves one lane's parts of syncs, backups and restores. */
public final class Carrier {
  private static final int CALLS_AT_ONCE = 16;
  private static final int CALLS_WAITING = 64;
  private static final int CALLS_ADVISED_PER_LANE = 3;

  /** These spend most of their time at the partner, whose size the caller heeds too. */
  private static final int SYNC_CALLS_ADVISED_PER_LANE = 12;

  private static final int OBJECTS_AT_ONCE = 4;
  private static final int FETCHED_CHUNKS_MAX = 1024;
  private static final long FETCHED_BYTES_MAX = 128 << 20;

  /** A firewall that drops packets delays a sync by this much. */
  private static final long REACH_MILLIS = 8000;

  /** Another node has got through, and this one may be loading its client on a busy machine. */
  private static final long LATER_REACH_MILLIS = 20_000;

  private static final Pattern PASS = Pattern.compile("chunks/[0-9a-f]{16}/pass-[0-9a-f]{16}");
  private static final Pattern CHUNK = Pattern.compile("chunks/[0-9a-f]{16}/[0-9a-f-]+\\.chunk");

  private final Api api;
  private final Lane lane;
  private final Catalog catalog;
  private final HeapBudget heap;
  private final Outside outside;
  private final JobGate gate;

  public Carrier(Api api, Lane lane, Catalog catalog, HeapBudget heap, Outside outside) {
    this.api = api;
    this.lane = lane;
    this.catalog = catalog;
    this.heap = heap;
    this.outside = outside;
    gate = new JobGate(lane, heap, CALLS_AT_ONCE, CALLS_WAITING);
  }

  public void register() {
    api.serve(
        CarrierGrpc.getSendChunksMethod(),
        Caller.Role.WRITER,
        (caller, request, deadline) ->
            caller.role() == Caller.Role.ADMIN
                ? gate.pass(
                    List.of(
                        request.getPartner(),
                        request.getPassKey(),
                        Runs.firstBranch(request.getCut())),
                    deadline,
                    () -> send(caller, request, deadline))
                : obstacle("nodes open connections and files only for an admin's token"));
    api.serve(
        CarrierGrpc.getFetchChunksMethod(),
        Caller.Role.ADMIN,
        (caller, request, deadline) ->
            gate.pass(request.getRepository(), deadline, () -> fetch(caller, request, deadline)));
  }

  private Carried send(Caller caller, SendChunksRequest request, Deadline deadline) {
    if (!request.hasPartner() && !PASS.matcher(request.getPassKey()).matches()) {
      throw INVALID_ARGUMENT.because("name a partner, or a repository and the key of a pass");
    }
    int callsPerLane = request.hasPartner() ? SYNC_CALLS_ADVISED_PER_LANE : CALLS_ADVISED_PER_LANE;
    return unlessHindered(
        () -> reach(request, deadline),
        reached ->
            request.hasCut() ? cutAndDeliver(caller, request, deadline) : advice(callsPerLane));
  }

  private Done reach(SendChunksRequest request, Deadline deadline) {
    if (request.hasPartner()) {
      long millis = request.hasCut() ? LATER_REACH_MILLIS : REACH_MILLIS;
      outside.reach(request.getPartner(), deadline.halfWithin(millis));
    } else {
      // The S3 library notices a firewall by its sockets' timeouts, which leave out its loading.
      outside.reach(request.getRepository(), request.getPassKey(), inTimeToAnswer(deadline));
    }
    return Done.DONE;
  }

  private Carried cutAndDeliver(Caller caller, SendChunksRequest request, Deadline deadline) {
    long began = lane.nanos();
    List<CutChunk> cut =
        api.callWithin(SyncSourceGrpc.getCutChunksMethod(), caller, request.getCut(), deadline)
            .getChunksList();
    try (Account account = heap.open()) {
      account.take(2 * cut.stream().mapToLong(CutChunk::getSerializedSize).sum(), deadline);
      Deadline patience = inTimeToAnswer(deadline);
      return request.hasPartner()
          ? toPartner(request, cut, patience, millisSince(began))
          : unlessHindered(
              () -> toRepository(request, cut, patience),
              sent -> Carried.newBuilder().addAllSent(sent).build());
    }
  }

  private Carried toPartner(
      SendChunksRequest request, List<CutChunk> cut, Deadline deadline, int cuttingMillis) {
    ApplyRequest.Builder apply = ApplyRequest.newBuilder().setOrigin(request.getOrigin());
    apply.addAllChunks(Lists.transform(cut, CutChunk::getChunk));
    Carried.Builder carried = Carried.newBuilder().setCuttingMillis(cuttingMillis);
    long began = lane.nanos();
    try {
      ApplyResult applied =
          outside.apply(request.getPartner(), request.getGateway(), apply.build(), deadline);
      carried.setLeader(applied.getLeader()).setApplied(applied.toBuilder().clearChunks());
      cut.forEach(chunk -> carried.addSent(ChunkHead.carried(chunk, "")));
    } catch (Failure failure) {
      carried.setObstacle(failure.getMessage()).setReached(failure.isTransient());
    }
    return carried.setDeliveringMillis(millisSince(began)).build();
  }

  private int millisSince(long nanos) {
    return (int) ((lane.nanos() - nanos) / 1_000_000);
  }

  private List<CarriedChunk> toRepository(
      SendChunksRequest request, List<CutChunk> cut, Deadline deadline) {
    String folder = request.getPassKey().substring(0, request.getPassKey().lastIndexOf('/') + 1);
    return Parallel.map(
        lane,
        cut,
        OBJECTS_AT_ONCE,
        chunk -> {
          String key = folder + ChunkHead.fileName(chunk.getChunk());
          outside.put(request.getRepository(), key, chunk.getChunk(), deadline);
          return ChunkHead.carried(chunk, key);
        });
  }

  private Carried fetch(Caller caller, FetchChunksRequest request, Deadline deadline) {
    List<CarriedChunk> wanted = request.getChunksList();
    long bytes = wanted.stream().mapToLong(each -> Integer.toUnsignedLong(each.getBytes())).sum();
    if (wanted.size() > FETCHED_CHUNKS_MAX || bytes > FETCHED_BYTES_MAX) {
      throw INVALID_ARGUMENT.because("one call may fetch 1,024 chunks and 128 MiB");
    } else if (!wanted.stream().allMatch(each -> CHUNK.matcher(each.getKey()).matches())) {
      throw INVALID_ARGUMENT.because("only a backup's chunks can be fetched");
    }
    try (Account account = heap.open()) {
      account.take(bytes, deadline);
      Deadline patience = inTimeToAnswer(deadline);
      Function<CarriedChunk, ByteString> read =
          each -> read(request.getRepository(), each, patience);
      return unlessHindered(
          () -> Parallel.map(lane, wanted, OBJECTS_AT_ONCE, read),
          chunks -> {
            // Applying draws for the chunks too, and must not wait for what its own call holds.
            account.giveBack(bytes);
            return request.hasApply()
                ? apply(caller, request.getApply(), chunks, deadline)
                : advice(CALLS_ADVISED_PER_LANE);
          });
    }
  }

  private ByteString read(RepositoryAccess repository, CarriedChunk chunk, Deadline deadline) {
    ByteString bytes = outside.get(repository, chunk.getKey(), chunk.getBytes(), deadline);
    if (!ChunkHead.matches(bytes)) {
      throw UNAVAILABLE.because(chunk.getKey() + " is damaged, as this node sees it");
    }
    return bytes;
  }

  private Carried apply(
      Caller caller, ApplyRequest shell, List<ByteString> chunks, Deadline deadline) {
    ApplyRequest request = shell.toBuilder().clearChunks().addAllChunks(chunks).build();
    return Carried.newBuilder()
        .setApplied(
            api.callWithin(SyncTargetGrpc.getApplyChunksMethod(), caller, request, deadline))
        .build();
  }

  private Carried advice(int callsPerLane) {
    int lanes =
        NodeRoster.staying(catalog.view()).stream()
            .mapToInt(node -> Math.max(1, node.getShardLanes()))
            .sum();
    return Carried.newBuilder().setCallsMax(callsPerLane * lanes).build();
  }

  /**
   * A failure outside is no failure of the job: the caller may get through, or learn the reason.
   */
  private static <T> Carried unlessHindered(Supplier<T> step, Function<T, Carried> next) {
    T result;
    try {
      result = step.get();
    } catch (Failure failure) {
      return obstacle(failure.getMessage());
    }
    return next.apply(result);
  }

  private static Carried obstacle(String reason) {
    return Carried.newBuilder().setObstacle(reason).build();
  }

  private static Deadline inTimeToAnswer(Deadline deadline) {
    return deadline.within(deadline.millisLeft() / 2);
  }
}
