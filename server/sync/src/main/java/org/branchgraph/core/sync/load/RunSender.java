package org.branchgraph.core.sync.load;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.load.Deposit;
import org.branchgraph.core.shard.load.DepositPiece;
import org.branchgraph.core.shard.load.DepositReceipt;
import org.branchgraph.core.shard.load.LoadCalls;
import org.branchgraph.core.shard.load.RowFrames;
import org.branchgraph.core.shard.load.RowFrames.Row;
import org.branchgraph.core.shard.route.Router;

/**
 * Sends sorted rows to the replicas of their shards, in one call for each node, and has each
 * shard's log name them once a majority has them on disk.
 */
final class RunSender {
  private static final long POLL_MILLIS = 5;
  private static final long DEPOSIT_MILLIS = 30_000;
  private static final int SHARDS_AT_ONCE = 64;

  /** A node with so many calls unanswered is left out where the others are a majority. */
  private static final int TRAILING_MAX = 8;

  private record Piece(DepositPiece rows, List<String> nodes) {}

  private final Router router;
  private final Lane lane;

  /** The calls that a majority has overtaken, by node. */
  private final Multiset<String> trailing = HashMultiset.create();

  RunSender(Router router) {
    this.router = router;
    lane = router.lane();
  }

  void send(LoadJob job, List<Row> rows, Deadline deadline) {
    router.routed(
        deadline,
        map -> {
          List<Piece> pieces =
              router.inBackground(() -> cut(map, rows)).stream().map(this::address).toList();
          deposit(job, pieces, map, deadline);
          Parallel.forEach(lane, pieces, SHARDS_AT_ONCE, each -> name(job, each.rows(), deadline));
          return pieces.size();
        });
  }

  private static List<DepositPiece.Builder> cut(CatalogView map, List<Row> rows) {
    List<DepositPiece.Builder> pieces = new ArrayList<>();
    for (int first = 0, end = 0; first < rows.size(); first = end) {
      Shard shard = map.shardAt(positionOf(rows.get(first)));
      while (end < rows.size() && positionOf(rows.get(end)) < shard.getTo()) {
        end++;
      }
      pieces.add(
          DepositPiece.newBuilder()
              .setShard(shard.getId())
              .setFrom(positionOf(rows.get(first)))
              .setTo(positionOf(rows.get(end - 1)) + 1)
              .setRows(RowFrames.encode(rows.subList(first, end))));
    }
    return pieces;
  }

  private static long positionOf(Row row) {
    return Longs.fromByteArray(row.key());
  }

  private Piece address(DepositPiece.Builder piece) {
    return new Piece(
        piece.addRuns(lane.random().nextLong()).build(),
        router.members(piece.getShard()).stream().distinct().toList());
  }

  private void deposit(LoadJob job, List<Piece> pieces, CatalogView map, Deadline deadline) {
    Map<String, Deposit.Builder> deposits = new LinkedHashMap<>();
    for (Piece piece : pieces) {
      List<String> keepingUp =
          piece.nodes().stream().filter(node -> trailing.count(node) < TRAILING_MAX).toList();
      for (String node : 2 * keepingUp.size() > piece.nodes().size() ? keepingUp : piece.nodes()) {
        deposits.computeIfAbsent(node, _ -> Deposit.newBuilder()).addPieces(piece.rows());
      }
    }
    Map<String, Promise<DepositReceipt>> calls = new LinkedHashMap<>();
    deposits.forEach(
        (node, deposit) -> {
          Deposit request = deposit.setLayer(job.getLayer()).setEpoch(job.getEpoch()).build();
          int slot = request.getPieces(0).getShard();
          Deadline patience = lane.deadline(DEPOSIT_MILLIS);
          calls.put(node, router.rpc().call(node, slot, LoadCalls.DEPOSIT, request, patience));
        });
    try {
      while (!pieces.stream().allMatch(piece -> hasMajority(piece, calls))) {
        if (deadline.passed() || calls.values().stream().allMatch(Promise::isDone)) {
          // A shard may have split or moved.
          router.replaceOutdated(map, deadline);
          throw whyNot(calls);
        }
        lane.sleep(POLL_MILLIS);
      }
    } finally {
      calls.forEach(
          (node, call) -> {
            trailing.add(node);
            call.onDone(_ -> trailing.remove(node));
          });
    }
  }

  /** By the catalog's members. The leader counts the true voters before it seals the load. */
  private static boolean hasMajority(Piece piece, Map<String, Promise<DepositReceipt>> calls) {
    int holders = 0;
    for (String node : piece.nodes()) {
      if (calls.get(node) instanceof Promise<DepositReceipt> call
          && call.isDone()
          && call.failure() == null
          && call.await().getShardsList().contains(piece.rows().getShard())) {
        holders++;
      }
    }
    return 2 * holders > piece.nodes().size();
  }

  private static Failure whyNot(Map<String, Promise<DepositReceipt>> calls) {
    for (var call : calls.entrySet()) {
      if (call.getValue().isDone() && call.getValue().failure() instanceof Failure failure) {
        return UNAVAILABLE.because(
            "node %s has not stored the rows: %s".formatted(call.getKey(), failure.getMessage()));
      }
    }
    return UNAVAILABLE.because("too few replicas have taken the rows; try again");
  }

  private void name(LoadJob job, DepositPiece piece, Deadline deadline) {
    LoadRun.Builder run = LoadRun.newBuilder().setId(piece.getRuns(0)).setLayer(job.getLayer());
    LoadCommand command =
        LoadDriver.command(job, LoadCommand.Step.INGEST)
            .setRun(run.setFrom(piece.getFrom()).setTo(piece.getTo()))
            .build();
    router.slowLeaderCall(piece.getShard(), LoadCalls.STEP, command, deadline);
  }
}
