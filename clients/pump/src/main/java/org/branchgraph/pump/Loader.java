package org.branchgraph.pump;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.Carried;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.FetchChunksRequest;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunSize;
import org.jspecify.annotations.Nullable;

/** Brings stored chunks into a cluster. */
final class Loader {
  /** How the nodes can read the chunks themselves, and who is told if they cannot. */
  record Fetching(Supplier<RepositoryAccess> access, Consumer<String> obstacles) {}

  private final Remote cluster;
  private final @Nullable Fetching fetching;
  private final Carriers carriers;
  private final Meter meter;

  /** For a job that will load all these chunks. */
  Loader(
      Remote cluster,
      Workers workers,
      @Nullable Fetching fetching,
      List<StoredChunk> all,
      Meter meter) {
    this.cluster = cluster;
    this.fetching = fetching;
    this.meter = meter;
    meter.expect(bytes(all));
    carriers =
        fetching == null || all.isEmpty()
            ? Carriers.only(workers)
            : new Carriers(workers, fetch(all.subList(0, 1), null), fetching.obstacles());
  }

  /**
   * Returns the chunks' runs.
   *
   * @param names for all chunks or for none, what to call their runs
   */
  List<Run> load(List<StoredChunk> chunks, Map<StoredChunk, String> names, Partner into) {
    Set<Run> runs = Collections.synchronizedSet(new LinkedHashSet<>());
    var byRun = Multimaps.index(StoredChunk.inOrder(chunks), StoredChunk::run);
    List<StoredChunk> firsts = new ArrayList<>();
    List<StoredChunk> others = new ArrayList<>();
    for (List<StoredChunk> ofRun : Multimaps.asMap(byRun).values()) {
      firsts.add(ofRun.get(0));
      others.addAll(ofRun.subList(1, ofRun.size()));
    }

    // A run's first chunk makes its layer, which is then spread while it is nearly empty.
    Workers workers = carriers.workers();
    List<RunSize> sizes = Collections.synchronizedList(new ArrayList<>());
    workers.forEach(
        StoredChunk.batches(firsts),
        batch -> {
          List<AppliedChunk> applied = apply(batch, names, into);
          for (int i = 0; i < batch.size(); i++) {
            runs.add(applied.get(i).getRun());
            sizes.add(rest(byRun.get(batch.get(i).run()), applied.get(i)));
          }
        });
    into.spread(sizes);

    // A worker goes on where it was, which keeps the receipts few, and far from the other workers.
    List<List<StoredChunk>> batches = StoredChunk.batches(others);
    var slices =
        new ArrayList<>(Lists.partition(batches, 1 + batches.size() / Slices.countFor(workers)));
    Collections.shuffle(slices, new Random(0));
    workers.forEach(slices, slice -> slice.forEach(batch -> apply(batch, names, into)));
    return List.copyOf(runs);
  }

  private static RunSize rest(List<StoredChunk> ofRun, AppliedChunk first) {
    return RunSize.newBuilder()
        .setRun(first.getRun())
        .setRecords((ofRun.size() - 1L) * first.getRecords())
        .setBytes(bytes(ofRun.subList(1, ofRun.size())))
        .build();
  }

  private List<AppliedChunk> apply(
      List<StoredChunk> batch, Map<StoredChunk, String> names, Partner into) {
    ApplyRequest.Builder request = ApplyRequest.newBuilder().setOrigin(into.origin());
    batch.forEach(chunk -> request.addLabels(chunk.label()));
    batch.stream().map(names::get).filter(Objects::nonNull).forEach(request::addNames);
    List<AppliedChunk> applied =
        carriers.carry(
            carriers.workers(),
            () -> fetch(batch, request.build()),
            carried -> carried.getApplied().getChunksList(),
            () -> into.send(request.addAllChunks(batch.stream().map(StoredChunk::read).toList())));
    meter.expect(-bytes(batch));
    for (int i = 0; i < applied.size(); i++) {
      meter.count(applied.get(i).getRecords(), (int) batch.get(i).size());
    }
    return applied;
  }

  private Carried fetch(List<StoredChunk> batch, @Nullable ApplyRequest apply) {
    FetchChunksRequest.Builder request = FetchChunksRequest.newBuilder();
    request.setRepository(Objects.requireNonNull(fetching).access().get());
    batch.forEach(
        each -> request.addChunksBuilder().setKey(each.label()).setBytes((int) each.size()));
    if (apply != null) {
      request.setApply(apply);
    }
    return cluster.call(CarrierGrpc.getFetchChunksMethod(), request.build());
  }

  private static long bytes(List<StoredChunk> chunks) {
    return chunks.stream().mapToLong(StoredChunk::size).sum();
  }
}
