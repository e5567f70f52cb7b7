package org.branchgraph.core.shard.witness;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/** A node's part as a witness. Only the one on the lane of {@link #SLOT} is ever called. */
public final class StampWitness {
  public static final Method<WitnessRequest, WitnessReply> CALL =
      new Method<>("witness.call", WitnessRequest.parser(), WitnessReply.parser());

  /** Not the control lane, whose steps can be long. */
  static final int SLOT = 1;

  /** Most are left from panels that never came about. Forgetting one is always safe. */
  private static final int SEATS_MAX = 16;

  private static final class Seat {
    long mark;
    long askedNanos;
  }

  private final Lane lane;
  private final SequencedMap<Long, Seat> seats = new LinkedHashMap<>();

  private StampWitness(Lane lane) {
    this.lane = lane;
  }

  static void serve(Rpc rpc) {
    StampWitness witness = new StampWitness(rpc.lane());
    rpc.serveSteps(CALL, (slot, request) -> Promise.of(witness.answer(request)));
  }

  private WitnessReply answer(WitnessRequest request) {
    long token = request.getKind() == WitnessRequest.Kind.JOIN ? join() : request.getToken();
    if (request.getKind() == WitnessRequest.Kind.LEAVE) {
      seats.remove(token);
    }
    Seat seat = seats.get(token);
    if (seat == null) {
      return WitnessReply.getDefaultInstance();
    }
    seat.mark = Math.max(seat.mark, request.getStamp());
    if (request.getKind() == WitnessRequest.Kind.ASK) {
      seat.askedNanos = lane.nanos();
    }
    return WitnessReply.newBuilder()
        .setToken(token)
        .setMark(seat.mark)
        .setIdleMillis((lane.nanos() - seat.askedNanos) / 1_000_000)
        .build();
  }

  /** The token is drawn here, so that a late request cannot bring a seat back without its mark. */
  private long join() {
    if (seats.size() == SEATS_MAX) {
      seats.pollFirstEntry();
    }
    long token = lane.random().nextLong() | 1;
    seats.computeIfAbsent(token, unused -> new Seat()).askedNanos = lane.nanos();
    return token;
  }
}
