package org.branchgraph.bench;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;

/**
 * Changes of a set size for a sync, on branches that inherit next to nothing. To mirror the mix's
 * own forks, the partner would first have to take all of {@code main}, which may be many times as
 * much.
 */
final class SyncBatch {
  private static final int FORKS_PER_CALL = 3_000;
  private static final int BRANCHES_AT_ONCE = 4;
  private static final String INHERITED = "inherited/";

  private final Workload workload;
  private final Workload.Batch size;
  private final Database database;
  private final String parent;

  SyncBatch(Workload workload, Workload.Batch size, Database database, String run) {
    this.workload = workload;
    this.size = size;
    this.database = database;
    this.parent = run + "-batch";
  }

  /** Matches the parent and its forks. */
  List<String> branches() {
    return List.of(parent + "*");
  }

  /** To be called before the basin is loaded. */
  void forkParent(Branch main) {
    editInherited(main.fork(parent), (tx, i) -> put(tx, i, parent));
  }

  private void editInherited(Branch branch, ObjIntConsumer<Transaction> edit) {
    if (size.inherited() > 0) {
      Patience.commit(
          branch, tx -> IntStream.range(0, size.inherited()).forEach(i -> edit.accept(tx, i)));
    }
  }

  private static void put(Transaction tx, int number, String writer) {
    tx.put(INHERITED + number, Basin.ENTITY_TYPE, Map.of("writer", writer), ByteString.EMPTY);
    tx.keep(INHERITED + number);
  }

  /** Forks the branches, and loads a basin into each. */
  void write(Team team) {
    List<String> names = names();
    if (team.isFirst()) {
      Branch empty = Patience.get(() -> database.branch(parent));
      Lists.partition(names, FORKS_PER_CALL).forEach(empty::forkMany);
    }
    team.meet("batch-forked");
    Workload.Graph graph = workload.graph().smaller(size.entities(), 0);
    // Neighbours share a lane, so the order jumps about.
    List<Integer> order =
        IntStream.range(0, names.size()).boxed().collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(order, new SplittableRandom(workload.seed()));
    IntSupplier turns = team.counter("batch");
    Tasks.drain(
        () -> {
          int turn = turns.getAsInt();
          return turn < order.size() ? List.of(order.get(turn)) : null;
        },
        BRANCHES_AT_ONCE,
        i -> {
          Branch fork = Patience.get(() -> database.branch(names.get(i)));
          new Loader(graph, workload.seed() + i, fork).load();
          editInherited(
              fork,
              (tx, number) -> {
                if ((i + number) % 2 == 0) {
                  tx.delete(INHERITED + number);
                } else {
                  put(tx, number, names.get(i));
                }
              });
        });
    team.meet("batch-written");
  }

  void delete() {
    Tasks.forEach(names(), Scenarios.WIDTH, name -> Patience.delete(database, name));
    Patience.delete(database, parent);
  }

  private List<String> names() {
    return IntStream.range(0, size.branches()).mapToObj(i -> parent + "-" + i).toList();
  }
}
