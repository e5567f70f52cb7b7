package org.branchgraph.core.transaction;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Router;

/**
 * Books memory for a very large commit on the nodes that will apply it. A follower cannot refuse an
 * entry, and any number of gateways and leaders may send it one at once.
 */
final class ReplicaRoom {
  private static final Method<RoomRequest, BoolValue> BOOK =
      new Method<>("room.book", RoomRequest.parser(), BoolValue.parser());
  private static final Method<RoomRequest, Empty> RELEASE =
      new Method<>("room.release", RoomRequest.parser(), Empty.parser());
  private static final int BYTES_MIN = 4 << 20;
  private static final int ROOMS_PER_HEAP = 32;

  /** A node answers "not yet" this often, so that waiting differs from being down. */
  private static final long ANSWER_MILLIS = 100;

  private static final long SILENCE_MILLIS = 500;

  /** For as long, a gateway that dies keeps other large commits waiting. */
  private static final long LEASE_MILLIS = 10_000;

  private record Booking(ByteGate.Place place, Deadline lease) {}

  private final Rpc rpc;
  private final Lane lane;
  private final Router router;
  private final ByteGate room = new ByteGate(Runtime.getRuntime().maxMemory() / ROOMS_PER_HEAP);
  private final Map<Long, Booking> bookings = new HashMap<>();

  ReplicaRoom(Rpc rpc, Router router) {
    this.rpc = rpc;
    this.router = router;
    lane = rpc.lane();
    rpc.serve(BOOK, (slot, request) -> BoolValue.of(grant(request)));
    rpc.serve(RELEASE, (slot, request) -> release(request.getTicket()));
  }

  /** Sends the parts once there is room. All book in one order, so none wait for each other. */
  long withRoomFor(Map<Integer, CommitRequest> parts, Deadline deadline, LongSupplier send) {
    long total = 0;
    for (CommitRequest part : parts.values()) {
      total += part.getSerializedSize();
    }
    if (total < BYTES_MIN) {
      return send.getAsLong();
    }
    SortedMap<String, Long> shares = largeShares(parts);
    RoomRequest.Builder request = RoomRequest.newBuilder().setTicket(lane.random().nextLong());
    Deadline patience = LargeEdits.patience(deadline);
    try {
      shares.forEach((node, bytes) -> book(node, request.setBytes(bytes).build(), patience));
      return send.getAsLong();
    } finally {
      for (String node : shares.keySet()) {
        rpc.call(node, CONTROL_SLOT, RELEASE, request.build(), lane.deadline(SILENCE_MILLIS));
      }
    }
  }

  private SortedMap<String, Long> largeShares(Map<Integer, CommitRequest> parts) {
    SortedMap<String, Long> shares = new TreeMap<>();
    parts.forEach(
        (shard, part) -> {
          for (String node : router.members(shard)) {
            shares.merge(node, (long) part.getSerializedSize(), Long::sum);
          }
        });
    shares.values().removeIf(bytes -> bytes < BYTES_MIN);
    return shares;
  }

  /** A node that does not answer is not waited for, since a majority can commit without it. */
  private void book(String node, RoomRequest request, Deadline patience) {
    while (true) {
      Promise<BoolValue> granted =
          rpc.call(node, CONTROL_SLOT, BOOK, request, lane.deadline(SILENCE_MILLIS));
      if (granted.settle() != null || granted.await().getValue()) {
        return;
      } else if (patience.passed()) {
        throw LargeEdits.busy();
      }
    }
  }

  private boolean grant(RoomRequest request) {
    long ticket = request.getTicket();
    Booking earlier = bookings.get(ticket);
    ByteGate.Place place = earlier == null ? room.join(request.getBytes(), lane) : earlier.place();
    Booking booking = new Booking(place, lane.deadline(LEASE_MILLIS));
    bookings.put(ticket, booking);
    lane.schedule(
        LEASE_MILLIS,
        () -> {
          if (booking.equals(bookings.get(ticket))) {
            release(ticket);
          }
        });
    return place.turn().endsBy(lane.deadline(ANSWER_MILLIS));
  }

  private Empty release(long ticket) {
    Booking booking = bookings.remove(ticket);
    if (booking != null) {
      room.leave(booking.place());
    }
    return Empty.getDefaultInstance();
  }
}
