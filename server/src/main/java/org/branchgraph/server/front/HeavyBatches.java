package org.branchgraph.server.front;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;

/**
 * Keeps a session's batches of large requests in its {@link Intake} until they are answered. Small
 * requests are bounded by their number instead, which costs less.
 */
final class HeavyBatches {
  private static final int BYTES_PER_REQUEST_MIN = 8 << 10;

  private record Batch(long bytes, Set<Long> unanswered) {}

  private final Intake.Share share;
  private final List<Batch> batches = new ArrayList<>();

  HeavyBatches(Intake.Share share) {
    this.share = share;
  }

  void received(Requests requests, Intake.Weight weight) {
    long bytes = weight.known() + weight.guessed();
    if (weight.known() <= (long) BYTES_PER_REQUEST_MIN * requests.getRequestsCount()) {
      share.release(bytes);
      return;
    }
    Set<Long> unanswered = new HashSet<>();
    for (Request request : requests.getRequestsList()) {
      if (!request.hasRollback()) {
        unanswered.add(request.getId());
      }
    }
    batches.add(new Batch(bytes, unanswered));
    releaseAnswered();
  }

  void replied(Replies replies) {
    if (!batches.isEmpty()) {
      for (Reply reply : replies.getRepliesList()) {
        batches.forEach(batch -> batch.unanswered().remove(reply.getId()));
      }
      releaseAnswered();
    }
  }

  private void releaseAnswered() {
    for (var each = batches.iterator(); each.hasNext(); ) {
      Batch batch = each.next();
      if (batch.unanswered().isEmpty()) {
        share.release(batch.bytes());
        each.remove();
      }
    }
  }
}
