package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.Chunks;

/**
 * Stores the parts of one value ahead of the commit that links to it, a few at a time, and keeps
 * the collector from them until it is closed.
 *
 * <p>An open transaction holds what it has read, and all that is made after its snapshot. If its
 * node is lost, another takes over.
 */
final class ChunkUpload implements AutoCloseable {
  static final int UNDER_WAY_MAX = 8;

  private static final int TRIES_MAX = 5;
  private static final long CHECK_MICROS = 1_000_000;

  record Chunk(String id, long size) {}

  private final Branch branch;

  /** For each height in the tree, the chunks that no index links to yet. */
  private final List<List<Chunk>> levels = new CopyOnWriteArrayList<>();

  private final Deque<CompletableFuture<Boolean>> underWay = new ArrayDeque<>();
  private volatile Transaction hold;
  private volatile boolean closed;

  ChunkUpload(Branch branch) {
    this.branch = branch.withMessage("");
    hold = branch.transaction(Isolation.WEAK);
    hold.snapshot();
    watch();
  }

  private void watch() {
    Futures.after(CHECK_MICROS)
        .thenCompose(due -> hold.getManyAsync(List.of(), false))
        .exceptionallyCompose(
            error -> {
              if (!closed) {
                hold = branch.transaction(Isolation.WEAK);
              }
              return hold.getManyAsync(
                  levels.stream().flatMap(List::stream).map(Chunk::id).toList(), false);
            })
        .whenComplete(
            (held, error) -> {
              if (closed) {
                hold.rollback();
              } else {
                watch();
              }
            });
  }

  void add(ByteString part) {
    add(
        0,
        slot -> {
          String id = Chunks.id(slot, part);
          begin(tx -> tx.put(id, Chunks.TYPE, Map.of(), part));
          return new Chunk(id, part.size());
        });
  }

  /** Returns the top chunk, once all are stored. */
  Chunk finish(String slot) {
    for (int height = 0; height + 1 < levels.size(); height++) {
      closeLevel(height);
    }
    return storeIndex(slot, levels.get(levels.size() - 1));
  }

  /** A full level waits until another chunk follows, since its index may be the top one. */
  private void add(int height, Function<String, Chunk> store) {
    if (height == levels.size()) {
      levels.add(new CopyOnWriteArrayList<>());
    } else if (levels.get(height).size() == Chunks.PARTS_PER_INDEX) {
      closeLevel(height);
    }
    List<Chunk> level = levels.get(height);
    level.add(store.apply(Integer.toString(level.size())));
  }

  private void closeLevel(int height) {
    add(height + 1, slot -> storeIndex(slot, levels.get(height)));
    levels.get(height).clear();
  }

  private Chunk storeIndex(String slot, List<Chunk> parts) {
    String id = Chunks.indexId(slot, parts.stream().map(Chunk::id).toList());
    long size = parts.stream().mapToLong(Chunk::size).sum();
    awaitAllBut(0);
    begin(
        tx -> {
          var sizes = Map.of(Chunks.SIZE, size, Chunks.PART_SIZE, parts.get(0).size());
          tx.put(id, Chunks.TYPE, sizes, Chunks.STAND_IN);
          for (int i = 0; i < parts.size(); i++) {
            tx.link(id, Chunks.TYPE, parts.get(i).id(), Integer.toString(i), Map.of());
          }
        });
    awaitAllBut(0);
    return new Chunk(id, size);
  }

  private void begin(Consumer<Transaction> edits) {
    awaitAllBut(UNDER_WAY_MAX - 1);
    underWay.add(commit(edits, 1));
  }

  private void awaitAllBut(int count) {
    while (underWay.size() > count) {
      Futures.await(underWay::remove);
    }
  }

  /** Storing a chunk twice does no harm, so even a commit in doubt is sent again. */
  private CompletableFuture<Boolean> commit(Consumer<Transaction> edits, int tries) {
    Transaction tx = branch.transaction(Isolation.WEAK);
    edits.accept(tx);
    return tx.commitAsync()
        .thenApply(stamp -> true)
        .exceptionallyCompose(
            error -> {
              Throwable cause = Futures.unwrap(error);
              if (!(cause instanceof UnavailableException
                  || cause instanceof OutcomeUnknownException)) {
                return CompletableFuture.failedFuture(cause);
              }
              return tries < TRIES_MAX && !closed
                  ? Futures.backoff(tries).thenCompose(waited -> commit(edits, tries + 1))
                  : CompletableFuture.failedFuture(
                      new UnavailableException(
                          "a chunk could not be stored. Cause: " + cause.getMessage()));
            });
  }

  @Override
  public void close() {
    closed = true;
    hold.rollback();
  }
}
