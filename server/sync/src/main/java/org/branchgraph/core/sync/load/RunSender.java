package org.branchgraph.core.sync.load;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.LoadRun;
import org.branchgraph.core.shard.load.Deposit;
import org.branchgraph.core.shard.load.DepositOffer;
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

  /** How long a majority waits for the others, which must else fetch the rows at the seal. */
  private static final long GRACE_MILLIS = 5000;

  private record Piece(DepositPiece rows, List<String> nodes) {}

  private final Router router;
  private final Lane lane;

  /** Only while their caller waits, whose account pays for them. */
  private final Map<Long, Deposit> offered = new HashMap<>();

  /** The nodes that have missed the grace, and have stored nothing since. Nobody waits for them. */
  private final Set<String> late = new HashSet<>();

  RunSender(Router router) {
    this.router = router;
    lane = router.lane();
  }

  void serve() {
    router.rpc().serve(LoadCalls.FETCH, (_, offer) -> fetch(offer));
  }

  private Deposit fetch(DepositOffer offer) {
    if (offered.get(offer.getId()) instanceof Deposit deposit) {
      return deposit;
    }
    throw UNAVAILABLE.because("the rows are no longer on offer");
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
      for (String node : piece.nodes()) {
        deposits.computeIfAbsent(node, _ -> Deposit.newBuilder()).addPieces(piece.rows());
      }
    }
    Map<String, Promise<DepositReceipt>> calls = new LinkedHashMap<>();
    List<Long> ids = new ArrayList<>();
    try {
      deposits.forEach(
          (node, deposit) -> {
            ids.add(lane.random().nextLong());
            offered.put(
                ids.getLast(), deposit.setLayer(job.getLayer()).setEpoch(job.getEpoch()).build());
            calls.put(node, offer(node, ids.getLast()));
          });
      while (!pieces.stream().allMatch(piece -> hasMajority(piece, calls))) {
        if (deadline.passed() || calls.values().stream().allMatch(Promise::isDone)) {
          // A shard may have split or moved.
          router.replaceOutdated(map, deadline);
          throw whyNot(calls);
        }
        lane.sleep(POLL_MILLIS);
      }
      Deadline grace = deadline.halfWithin(GRACE_MILLIS);
      calls.forEach(
          (node, call) -> {
            if (!late.contains(node) && !call.endsBy(grace)) {
              late.add(node);
            }
          });
    } finally {
      ids.forEach(offered::remove);
    }
  }

  private Promise<DepositReceipt> offer(String node, long id) {
    Rpc rpc = router.rpc();
    DepositOffer offer =
        DepositOffer.newBuilder().setNode(rpc.self()).setSlot(rpc.ownSlot()).setId(id).build();
    Promise<DepositReceipt> call =
        rpc.call(node, LoadCalls.OFFER_SLOT, LoadCalls.OFFER, offer, lane.deadline(DEPOSIT_MILLIS));
    call.onDone(
        done -> {
          if (done.failure() == null) {
            late.remove(node);
          }
        });
    return call;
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
