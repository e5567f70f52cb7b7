package org.branchgraph.core.shard.witness;

import com.google.protobuf.Int64Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** One lane's calls to a panel. They go to no more witnesses than needed, unless one is late. */
public final class PanelCalls {
  /** One row, which is removed only once the panel has ended. */
  public static final CatalogTable<WitnessPanel> PANEL =
      new CatalogTable<>("witness-panel", WitnessPanel.parser());

  /**
   * By a branch's id: a stamp at or above its commits from before all its shards told the panel. It
   * is 0 until they do.
   */
  public static final CatalogTable<Int64Value> FLOORS =
      new CatalogTable<>("witnessed", Int64Value.parser());

  /** How many witnesses a writer needs. A reader needs all but one. */
  static final int WRITE_QUORUM = 2;

  static final long CALL_MILLIS = 1000;
  private static final long HEDGE_MILLIS = 8;

  /** A witness that was late goes last for so long, which spares most calls the wait for it. */
  private static final long SHUNNED_NANOS = 2_000_000_000;

  private final Rpc rpc;
  private final Lane lane;
  private final Map<String, Long> shunnedUntilNanos = new HashMap<>();

  PanelCalls(Rpc rpc) {
    this.rpc = rpc;
    lane = rpc.lane();
  }

  /** Waits, and says whether enough witnesses have answered. */
  boolean tell(WitnessPanel panel, long stamp, Deadline deadline) {
    WitnessRequest request = WitnessRequest.newBuilder().setStamp(stamp).build();
    return new Poll(request, WRITE_QUORUM).run(panel, deadline).isPresent();
  }

  /** Waits for the highest mark of enough witnesses. */
  OptionalLong ask(WitnessPanel panel, Deadline deadline) {
    WitnessRequest request = WitnessRequest.newBuilder().setKind(WitnessRequest.Kind.ASK).build();
    return new Poll(request, panel.getSeatsCount() - WRITE_QUORUM + 1).run(panel, deadline);
  }

  Promise<WitnessReply> call(WitnessSeat seat, WitnessRequest request) {
    return rpc.relays()
        .call(
            seat.getNode(),
            StampWitness.SLOT,
            StampWitness.CALL,
            request.toBuilder().setToken(seat.getToken()).build(),
            lane.deadline(CALL_MILLIS));
  }

  /** Each node begins at a seat of its own, which spreads the calls. */
  private List<WitnessSeat> bestFirst(WitnessPanel panel) {
    shunnedUntilNanos.values().removeIf(until -> lane.nanos() - until > 0);
    List<WitnessSeat> seats = new ArrayList<>(panel.getSeatsList());
    Collections.rotate(seats, rpc.self().hashCode() % seats.size());
    seats.sort(
        Comparator.comparing((WitnessSeat seat) -> shunnedUntilNanos.containsKey(seat.getNode()))
            .thenComparing(seat -> !seat.getNode().equals(rpc.self())));
    return seats;
  }

  /** One request, until enough witnesses have answered it or too many have failed to. */
  private final class Poll {
    private final WitnessRequest request;
    private final List<String> uncounted = new ArrayList<>();
    private final Promise<Done> endedOrTroubled = new Promise<>();
    private final Promise<Done> ended = new Promise<>();
    private int missing;
    private int spare;
    private long highest;

    Poll(WitnessRequest request, int needed) {
      this.request = request;
      missing = needed;
    }

    OptionalLong run(WitnessPanel panel, Deadline deadline) {
      List<WitnessSeat> seats = bestFirst(panel);
      int needed = missing;
      spare = seats.size() - needed;
      seats.subList(0, needed).forEach(this::send);
      endedOrTroubled.endsBy(deadline.within(HEDGE_MILLIS));
      if (!ended.isDone()) {
        uncounted.forEach(node -> shunnedUntilNanos.put(node, lane.nanos() + SHUNNED_NANOS));
        seats.subList(needed, seats.size()).forEach(this::send);
        ended.endsBy(deadline);
      }
      return missing <= 0 ? OptionalLong.of(highest) : OptionalLong.empty();
    }

    private void send(WitnessSeat seat) {
      uncounted.add(seat.getNode());
      call(seat, request).onDone(reply -> note(seat, reply));
    }

    private void note(WitnessSeat seat, Promise<WitnessReply> reply) {
      boolean counts =
          reply.failure() == null
              && (reply.await().getToken() != 0 || request.getKind() == WitnessRequest.Kind.TELL);
      if (counts) {
        uncounted.remove(seat.getNode());
        highest = Math.max(highest, reply.await().getMark());
        missing--;
      } else {
        spare--;
      }
      if (missing == 0 || spare < 0) {
        ended.complete(Done.DONE);
      }
      if (ended.isDone() || !counts) {
        endedOrTroubled.complete(Done.DONE);
      }
    }
  }
}
