package org.branchgraph.core.collector.sweep;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;

/** The nodes that share one branch's sweep, by their {@link SweepService}: some of its holders. */
final class Crew {
  /** Enough for the deletions of half a million entities to go side by side. */
  static final int NODES_MAX = 128;

  private static final long WORK_MILLIS_MAX = 180_000;
  private static final long SILENCE_MILLIS = 10_000;

  private final BranchAccess branch;
  private final List<String> nodes;

  private Crew(BranchAccess branch, List<String> nodes) {
    this.branch = branch;
    this.nodes = nodes;
  }

  /** Each of them paces its own part. */
  static Crew of(BranchAccess branch, Fences fences) {
    Fences.Poll poll = fences.poll();
    Set<String> holders =
        branch.shards().stream()
            .flatMap(shard -> shard.getMembersList().stream().map(Member::getNode))
            .collect(Collectors.toSet());
    List<String> all = poll.answered().stream().filter(holders::contains).toList();
    // What a sweep holds outlives the JVM's young collections, and makes their pauses long.
    List<String> spare = all.stream().filter(node -> !poll.servingMany().contains(node)).toList();
    List<String> chosen = 2 * spare.size() >= all.size() ? spare : all;
    return new Crew(branch, chosen.stream().limit(NODES_MAX).toList());
  }

  /** This node does all the work. */
  static Crew alone(BranchAccess branch) {
    return new Crew(branch, List.of());
  }

  boolean isAlone() {
    return nodes.isEmpty();
  }

  int size() {
    return Math.max(1, nodes.size());
  }

  /**
   * Has each request answered, by the node that has the fewest under way. One that fails gets no
   * more of them, and its request goes to another; this node is the last resort.
   */
  <Q extends MessageLite, R extends MessageLite> void share(
      Method<Q, R> method,
      List<Q> requests,
      int perNode,
      Function<Q, R> here,
      BiConsumer<Q, R> answers) {
    List<String> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, branch.lane().random());
    Map<String, Integer> underWay = new LinkedHashMap<>();
    shuffled.forEach(node -> underWay.put(node, 0));
    Gate turnsHere = new Gate(perNode);
    Parallel.forEach(
        branch.lane(),
        requests,
        // Beside clients, more would only wait for their node's pacer.
        (branch.rpc().pacer().hasClients() ? 1 : perNode) * size(),
        request ->
            answers.accept(
                request,
                send(method, request, underWay)
                    .or(() -> send(method, request, underWay))
                    .orElseGet(() -> turnsHere.pass(() -> here.apply(request)))));
  }

  private <Q extends MessageLite, R extends MessageLite> Optional<R> send(
      Method<Q, R> method, Q request, Map<String, Integer> underWay) {
    if (underWay.isEmpty()) {
      return Optional.empty();
    }
    String node = Collections.min(underWay.entrySet(), Map.Entry.comparingByValue()).getKey();
    underWay.merge(node, 1, Integer::sum);
    Deadline deadline = branch.lane().deadline(WORK_MILLIS_MAX);
    Promise<R> reply = branch.rpc().call(node, CONTROL_SLOT, method, request, deadline);
    if (!succeeds(reply, node)) {
      underWay.remove(node);
      return Optional.empty();
    }
    underWay.computeIfPresent(node, (unused, count) -> count - 1);
    return Optional.of(reply.await());
  }

  /** A node that paces its work may take long, so only one that falls silent is given up. */
  private boolean succeeds(Promise<?> reply, String node) {
    while (!reply.endsBy(branch.lane().deadline(SILENCE_MILLIS))) {
      if (branch.rpc().relays().ping(node, SILENCE_MILLIS).settle() != null) {
        break;
      }
    }
    return reply.isDone() && reply.failure() == null;
  }
}
