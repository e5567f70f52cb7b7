package org.branchgraph.core.transaction.commit;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.RoomRequest;
import org.branchgraph.core.transaction.commit.Participants.Share;
import org.branchgraph.core.transaction.plan.Weights;

/**
 * Draws the memory for a commit on the nodes that will apply it. A follower cannot refuse an entry,
 * and any number of gateways and leaders may send it one at once.
 */
public final class ReplicaRoom {
  private static final Method<RoomRequest, BoolValue> BOOK =
      new Method<>("room.book", RoomRequest.parser(), BoolValue.parser());
  private static final Method<RoomRequest, Empty> RELEASE =
      new Method<>("room.release", RoomRequest.parser(), Empty.parser());

  /** A lighter commit is not worth a round trip to the other nodes. */
  private static final int WEIGHT_MIN = 8 << 20;

  /** A node answers "not yet" this often, so that waiting differs from being down. */
  private static final long ANSWER_MILLIS = 100;

  private static final long SILENCE_MILLIS = 500;
  private static final int ENCODED_SHARE = 3;

  /** For as long, a gateway that dies keeps other large commits waiting. */
  private static final long LEASE_MILLIS = 10_000;

  private record Booking(Account account, Promise<Boolean> granted, Deadline lease) {}

  private final Rpc rpc;
  private final Lane lane;
  private final Router router;
  private final HeapBudget heap;
  private final Map<Long, Booking> bookings = new HashMap<>();

  public ReplicaRoom(Rpc rpc, Router router, HeapBudget heap) {
    this.heap = heap;
    this.rpc = rpc;
    this.router = router;
    lane = rpc.lane();
    rpc.serve(BOOK, (slot, request) -> BoolValue.of(grant(request)));
    rpc.serve(RELEASE, (slot, request) -> release(request.getTicket()));
  }

  /** Sends the parts once there is room. All book in one order, so none wait for each other. */
  long withRoomFor(List<Share> parts, Deadline deadline, LongSupplier send) {
    long total = 0;
    for (int i = 0; i < parts.size(); i++) {
      total += Weights.onReplica(parts.get(i).request());
    }
    Account own = deadline.account();
    if (total < WEIGHT_MIN) {
      own.cover(total, deadline);
      return send.getAsLong();
    }
    SortedMap<String, Long> shares = largeShares(parts);
    // What is sent to other nodes is encoded here first.
    shares.merge(rpc.self(), total / ENCODED_SHARE, Math::max);
    RoomRequest.Builder request = RoomRequest.newBuilder().setTicket(lane.random().nextLong());
    Deadline patience = Account.patience(deadline);
    long before = own.used();
    own.resign();
    try {
      shares.forEach(
          (node, bytes) -> {
            if (!node.equals(rpc.self()) || !own.isMetered()) {
              book(node, request.setBytes(bytes).build(), patience);
            } else if (!own.takeBy(bytes, patience)) {
              throw heap.shortage();
            }
          });
      return send.getAsLong();
    } finally {
      own.giveBack(own.used() - before);
      for (String node : shares.keySet()) {
        rpc.call(node, CONTROL_SLOT, RELEASE, request.build(), lane.deadline(SILENCE_MILLIS));
      }
    }
  }

  private SortedMap<String, Long> largeShares(List<Share> parts) {
    SortedMap<String, Long> shares = new TreeMap<>();
    for (Share part : parts) {
      for (String node : router.members(part.shard())) {
        shares.merge(node, Weights.onReplica(part.request()), Long::sum);
      }
    }
    shares.values().removeIf(bytes -> bytes < WEIGHT_MIN);
    return shares;
  }

  /** A node that does not answer is not waited for, since a majority can commit without it. */
  private void book(String node, RoomRequest request, Deadline patience) {
    while (true) {
      Promise<BoolValue> granted =
          rpc.call(node, CONTROL_SLOT, BOOK, request, lane.deadline(SILENCE_MILLIS));
      Failure failure = granted.settle();
      if (failure != null && failure.kind() == INVALID_ARGUMENT) {
        throw failure;
      } else if (failure != null || granted.await().getValue()) {
        return;
      } else if (patience.passed()) {
        throw heap.shortage();
      }
    }
  }

  private boolean grant(RoomRequest request) {
    long ticket = request.getTicket();
    Booking earlier = bookings.get(ticket);
    Account account = earlier == null ? heap.open() : earlier.account();
    Deadline lease = lane.deadline(LEASE_MILLIS);
    Promise<Boolean> granted =
        earlier == null || isRefused(earlier.granted())
            ? lane.spawn(() -> account.takeBy(request.getBytes(), lease))
            : earlier.granted();
    Booking booking = new Booking(account, granted, lease);
    bookings.put(ticket, booking);
    lane.schedule(
        LEASE_MILLIS,
        () -> {
          if (booking.equals(bookings.get(ticket))) {
            release(ticket);
          }
        });
    return granted.endsBy(lane.deadline(ANSWER_MILLIS)) && granted.await();
  }

  private static boolean isRefused(Promise<Boolean> granted) {
    return granted.isDone() && !granted.await();
  }

  private Empty release(long ticket) {
    Booking booking = bookings.remove(ticket);
    if (booking != null) {
      booking.account().close();
    }
    return Empty.getDefaultInstance();
  }
}
