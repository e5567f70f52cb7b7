package org.branchgraph.sim.client;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.jspecify.annotations.Nullable;

/** One session stream. Partitions do not touch it; it ends with the node, or when told to. */
final class Connection {
  private static final long RENEWAL_MILLIS = 15_000;

  private final Lane lane;
  private final Lane nodeLane;
  private final boolean patient;
  private final Promise<Frontend.Stream> stream = new Promise<>();
  private final Map<Long, Promise<Reply>> waiting = new LinkedHashMap<>();

  private final boolean onMachine;

  /** Where tasks cost time, one takes all that has gathered, as one read of a socket does. */
  private Requests.@Nullable Builder unread;

  private long lastId;
  private long now;
  private long lastHeard;
  private long heardNanos;
  private boolean open = true;
  private boolean draining;

  Connection(Lane lane, Server.Door door, String token, boolean patient) {
    this.lane = lane;
    this.patient = patient;
    onMachine = door.process().host().machine() != null;
    Frontend frontend = door.frontend();
    nodeLane = frontend.lane();
    Consumer<Failure> ended = unused -> lane.execute(this::close);
    nodeLane.execute(
        () -> stream.follow(nodeLane.spawn(() -> frontend.open(token, this::carryBack, ended))));
    stream.onDone(
        done -> {
          if (done.failure() != null) {
            lane.execute(this::close);
          }
        });
    door.process().ended().onDone(unused -> lane.execute(this::close));
    lane.schedule(RENEWAL_MILLIS, this::renew);
  }

  boolean takesNewWork() {
    return open && !draining;
  }

  /** As if the last reply had taken so long to arrive. */
  void heardLate(long millis) {
    lastHeard -= millis * Stamps.MILLISECOND;
  }

  /** The cluster's clock as last heard, or 0 before the node has spoken. */
  long now() {
    return now;
  }

  /** Fails if the connection ends first. */
  Promise<Reply> send(Request.Builder request) {
    Promise<Reply> reply = new Promise<>();
    if (open) {
      waiting.put(++lastId, reply);
      post(request.setId(lastId));
    } else {
      reply.fail(NO_REPLY.because("the connection has ended"));
    }
    return reply;
  }

  void post(Request.Builder request) {
    transmit(
        Requests.newBuilder()
            .addRequests(request)
            .setPatient(patient)
            .setPipelined(patient)
            .build());
  }

  void close() {
    if (open) {
      open = false;
      onNode(Frontend.Stream::close);
      waiting.values().forEach(reply -> reply.fail(NO_REPLY.because("the connection ended")));
      waiting.clear();
    }
  }

  private void renew() {
    if (open) {
      transmit(Requests.getDefaultInstance());
      lane.schedule(RENEWAL_MILLIS, this::renew);
    }
  }

  private void transmit(Requests requests) {
    long reckoned =
        now == 0 ? 0 : lastHeard + (lane.nanos() - heardNanos) / 1_000_000 * Stamps.MILLISECOND;
    if (unread != null) {
      unread.addAllRequests(requests.getRequestsList());
    } else if (open) {
      Requests.Builder batch = requests.toBuilder().setNow(reckoned);
      unread = onMachine && batch.getRequestsCount() > 0 ? batch : null;
      onNode(
          end -> {
            unread = null;
            end.receive(batch.build(), () -> {});
          });
    }
  }

  private void onNode(Consumer<Frontend.Stream> action) {
    nodeLane.execute(
        () ->
            stream.onDone(
                done -> {
                  if (done.failure() == null) {
                    action.accept(done.await());
                  }
                }));
  }

  private void carryBack(ReplyBatch sent) {
    Replies replies = sent.parse();
    lane.execute(
        () -> {
          now = Math.max(now, replies.getNow());
          lastHeard = replies.getNow();
          heardNanos = lane.nanos();
          draining |= replies.getDraining();
          for (Reply reply : replies.getRepliesList()) {
            Promise<Reply> caller = waiting.remove(reply.getId());
            if (caller != null) {
              caller.complete(reply);
            }
          }
        });
  }
}
